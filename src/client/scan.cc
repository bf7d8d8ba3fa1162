#include "client/scan.h"

#include "base/async.h"

namespace varve::client {

Result<Page> ParsePage(Bytes reply) {
  Page page{.reply = std::move(reply)};
  ReplyReader reader(page.reply.view());
  reader.ExpectArray(3);
  page.ts = {reader.Integer()};
  page.next = reader.TextOrNil();
  page.rows.resize(reader.Array());
  for (Row& row : page.rows) {
    reader.ExpectArray(3);
    row.key = reader.Text();
    row.value = reader.TextOrNil().value_or("");
    row.version = {reader.Integer()};
  }
  RETURN_IF_ERROR(reader.Finish());
  return page;
}

Future<Result<Bytes>> Scan::Ask() {
  Request request{"RANGE", fmt::to_string(ts_.value)};
  const auto add_bound = [&](const char* word, const std::string& key) {
    if (!key.empty()) request.insert(request.end(), {word, key});
  };
  add_bound("FROM", options_.from);
  add_bound("AFTER", options_.after);
  add_bound("TO", options_.to);
  add_bound("BEFORE", options_.before);
  add_bound("PREFIX", options_.prefix);
  if (options_.reverse) request.emplace_back("REV");
  request.insert(request.end(), {"LIMIT", fmt::to_string(options_.page_rows)});
  if (options_.keys_only) request.emplace_back("KEYSONLY");
  return Start(scope_, client_.Call(std::move(request)));
}

Task<Result<Page>> Scan::Next() {
  const Future<Result<Bytes>> asked = asked_ ? *std::exchange(asked_, std::nullopt) : Ask();
  CO_ASSIGN_OR_RETURN(Bytes reply, co_await asked);
  CO_ASSIGN_OR_RETURN(Page page, ParsePage(std::move(reply)));
  done_ = !page.next;
  if (page.next) {
    (options_.reverse ? options_.to : options_.from).clear();
    (options_.reverse ? options_.before : options_.after) = *page.next;
    asked_ = Ask();
    co_await Yield();  // Lets the request leave before the caller takes the thread.
  }
  co_return page;
}

}  // namespace varve::client
