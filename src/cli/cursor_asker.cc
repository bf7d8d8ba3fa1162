#include "cli/cursor_asker.h"

namespace varve {
namespace {

constexpr Duration kPatience = 2s;

CursorAsker::Answer ParsePosition(std::string_view reply) {
  client::ReplyReader reader(reply);
  std::optional<resp::ScanPosition> position;
  if (reader.Array() != 0) position = {{reader.Integer()}, std::string(reader.Text())};
  RETURN_IF_ERROR(reader.Finish());
  return position;
}

}  // namespace

Future<CursorAsker::Answer> CursorAsker::Ask(std::string address, uint64_t cursor) {
  const Promise<Answer> answer;
  loop_.Post([this, alive = std::weak_ptr(asking_), address = std::move(address), cursor, answer] {
    if (!alive.expired()) asking_->Spawn(AskNow(address, cursor, answer));
  });
  return answer.future();
}

Task<> CursorAsker::AskNow(std::string address, uint64_t cursor, Promise<Answer> answer) {
  client::Credentials login = secrets_.own_login();
  Line& line = lines_[address];
  if (!line.connection || line.accounts != login.accounts()) {
    login.tls = tls_;
    login.advertised = {address};
    line = {login.accounts(), std::make_shared<client::Connection>(address, login)};
  }
  const std::shared_ptr<client::Connection> connection = line.connection;
  const Result<Bytes> reply =
      co_await connection->Call({"SCANPOSITION", std::to_string(cursor)}, kPatience);
  answer.Set(reply.ok() ? ParsePosition(reply->view()) : reply.error());
}

}  // namespace varve
