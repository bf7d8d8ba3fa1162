#include "client/changes.h"

#include <algorithm>

#include "client/resp.h"

namespace varve::client {

Result<Changes> ParseChanges(Bytes reply, bool with_old, bool with_expiries) {
  Changes page{.reply = std::move(reply)};
  ReplyReader reader(page.reply.view());
  reader.ExpectArray(2);
  page.until = {reader.Integer()};
  page.changes.resize(reader.Array());
  for (Change& change : page.changes) {
    reader.ExpectArray(2 + (with_old ? 2 : 1) * (with_expiries ? 2 : 1));
    change = {reader.Text(), reader.TextOrNil(), {reader.Integer()}};
    if (with_old) change.old = reader.TextOrNil();
    if (with_expiries) change.expires_ts = {reader.Integer()};
    if (with_expiries && with_old) change.old_expires_ts = {reader.Integer()};
  }
  RETURN_IF_ERROR(reader.Finish());
  return page;
}

Task<Result<Changes>> Feed::Next() {
  Request request{"CHANGES", fmt::to_string(position_.value), "LIMIT", "16000", "WITHEXPIRES"};
  if (!options_.prefix.empty()) request.insert(request.end(), {"PREFIX", options_.prefix});
  if (!options_.from.empty()) request.insert(request.end(), {"FROM", options_.from});
  if (!options_.before.empty()) request.insert(request.end(), {"BEFORE", options_.before});
  if (options_.keys_only) request.emplace_back("KEYSONLY");
  if (options_.with_old) request.emplace_back("WITHOLD");
  CO_ASSIGN_OR_RETURN(Bytes reply, co_await client_.Call(std::move(request)));
  CO_ASSIGN_OR_RETURN(Changes page,
                      ParseChanges(std::move(reply), options_.with_old, /*with_expiries=*/true));
  position_ = page.until = std::min(page.until, until_);
  std::erase_if(page.changes, [this](const Change& change) { return change.version > until_; });
  co_return page;
}

std::string OwnCursorName(const Client& client, std::string_view stem) {
  const std::string& user = client.credentials().user;
  return fmt::format("{}:{}", stem, user.empty() ? "default" : user);
}

Task<Status> SetCursor(Client& client, std::string name, Timestamp ts) {
  CO_RETURN_IF_ERROR(
      co_await client.Call({"CURSOR", "SET", std::move(name), fmt::to_string(ts.value)}));
  co_return kOk;
}

Result<std::vector<CursorPlace>> ParseCursors(std::string_view reply) {
  ReplyReader reader(reply);
  std::vector<CursorPlace> cursors(reader.Array());
  for (CursorPlace& cursor : cursors) {
    reader.ExpectArray(2);
    cursor = {std::string(reader.Text()), {reader.Integer()}};
  }
  RETURN_IF_ERROR(reader.Finish());
  return cursors;
}

}  // namespace varve::client
