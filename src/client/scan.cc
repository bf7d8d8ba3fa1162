#include "client/scan.h"

#include <algorithm>

#include "base/async.h"

namespace varve::client {
namespace {

// A node reads and sends this many rows in about one turn.
constexpr size_t kLeastPageRows = 250;

// Reads a page as far as its rows.
void ReadHead(ReplyReader& reader, Page& page) {
  reader.ExpectArray(3);
  page.ts = {reader.Integer()};
  page.next = reader.TextOrNil();
}

}  // namespace

Result<Page> ParsePage(Bytes reply, bool with_expiries) {
  Page page{.reply = std::move(reply)};
  ReplyReader reader(page.reply.view());
  ReadHead(reader, page);
  page.rows.resize(reader.Array());
  for (Row& row : page.rows) {
    reader.ExpectArray(with_expiries ? 4 : 3);
    row.key = reader.Text();
    row.value = reader.TextOrNil().value_or("");
    row.version = {reader.Integer()};
    if (with_expiries) row.expires_ts = {reader.Integer()};
  }
  RETURN_IF_ERROR(reader.Finish());
  return page;
}

Scan::Asked::Asked(Client& client, Request request, Client::Shrink shrink,
                   std::optional<std::string> from)
    : past(std::move(from)),
      reply(Start(scope, client.CallWithPreview(std::move(request), head, std::move(shrink),
                                                past.value_or("")))) {}

Request Scan::MakeRequest(const std::optional<std::string>& past, size_t rows) const {
  ScanOptions rest = options_;
  if (past) {
    (rest.reverse ? rest.to : rest.from).clear();
    (rest.reverse ? rest.before : rest.after) = *past;
  }
  Request request{"RANGE", fmt::to_string(ts_.value)};
  const auto add_bound = [&](const char* word, const std::string& key) {
    if (!key.empty()) request.insert(request.end(), {word, key});
  };
  add_bound("FROM", rest.from);
  add_bound("AFTER", rest.after);
  add_bound("TO", rest.to);
  add_bound("BEFORE", rest.before);
  add_bound("PREFIX", rest.prefix);
  if (rest.reverse) request.emplace_back("REV");
  request.insert(request.end(), {"LIMIT", fmt::to_string(rows)});
  if (rest.keys_only) request.emplace_back("KEYSONLY");
  request.insert(request.end(), rest.filter.begin(), rest.filter.end());
  if (rest.with_expiries) request.emplace_back(rest.with_expired ? "WITHEXPIRED" : "WITHEXPIRES");
  return request;
}

std::unique_ptr<Scan::Asked> Scan::Ask(const std::optional<std::string>& past) {
  const size_t rows = std::min({page_rows_, options_.page_rows, fitting_rows_});
  fitting_rows_ = std::min(fitting_rows_ + (fitting_rows_ / 64) + 1, kMaxPageRows);
  const auto halve = [this, past, rows = rows](Request& request) mutable {
    fitting_rows_ = rows = (rows + 1) / 2;
    request = MakeRequest(past, rows);
  };
  return std::make_unique<Asked>(client_, MakeRequest(past, rows), halve, past);
}

Task<Result<Page>> Scan::Next() {
  const std::unique_ptr<Asked> asked =
      asked_ && asked_->past == past_ ? std::move(asked_) : Ask(past_);
  page_rows_ = asked->reply.ready() ? std::max(page_rows_ - (page_rows_ / 16), kLeastPageRows)
                                    : std::min(2 * page_rows_, options_.page_rows);

  // If the reply breaks off, another node's may end at another key. This request is then dropped.
  Page head{.reply = co_await asked->head.future()};
  ReplyReader reader(head.reply.view());
  ReadHead(reader, head);
  asked_ = head.next && !head.next->empty() ? Ask(std::string(*head.next)) : nullptr;
  if (asked_) co_await Yield();  // Lets the request leave before the page takes the thread.

  CO_ASSIGN_OR_RETURN(Bytes reply, co_await asked->reply);
  CO_ASSIGN_OR_RETURN(Page page, ParsePage(std::move(reply), options_.with_expiries));
  done_ = !page.next;
  if (page.next) past_ = *page.next;
  co_return page;
}

}  // namespace varve::client
