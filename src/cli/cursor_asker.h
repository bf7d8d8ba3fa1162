#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/secrets.h"
#include "client/connection.h"
#include "server/scan_table.h"

namespace varve {

// Asks other nodes, at their client ports, what their SCAN cursors stand for. It keeps a connection
// to each, on the loop that made it.
class CursorAsker {
 public:
  using Answer = Result<std::optional<resp::ScanPosition>>;

  CursorAsker(const Secrets& secrets, TlsContextPtr tls)
      : secrets_(secrets), tls_(std::move(tls)) {}

  // Any thread may call. Nothing, if that node does not know the cursor.
  Future<Answer> Ask(std::string address, uint64_t cursor);

 private:
  struct Line {
    std::vector<client::Account> accounts;
    std::shared_ptr<client::Connection> connection;
  };

  Task<> AskNow(std::string address, uint64_t cursor, Promise<Answer> answer);

  const Secrets& secrets_;
  const TlsContextPtr tls_;
  Executor& loop_ = Executor::Current();
  std::map<std::string, Line> lines_;
  // What is posted to the loop may run after this is gone.
  const std::shared_ptr<TaskScope> asking_ = std::make_shared<TaskScope>();
};

}  // namespace varve
