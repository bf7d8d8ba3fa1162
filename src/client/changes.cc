#include "client/changes.h"

#include "client/resp.h"

namespace varve::client {

Result<Changes> ParseChanges(Bytes reply, bool with_old) {
  Changes page{.reply = std::move(reply)};
  ReplyReader reader(page.reply.view());
  reader.ExpectArray(2);
  page.until = {reader.Integer()};
  page.changes.resize(reader.Array());
  for (Change& change : page.changes) {
    reader.ExpectArray(with_old ? 4 : 3);
    change = {reader.Text(), reader.TextOrNil(), {reader.Integer()}};
    if (with_old) change.old = reader.TextOrNil();
  }
  RETURN_IF_ERROR(reader.Finish());
  return page;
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
