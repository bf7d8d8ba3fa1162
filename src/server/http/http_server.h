#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "base/task.h"
#include "net/listener.h"
#include "net/tls.h"
#include "server/access/accounts.h"

namespace varve {

struct HttpReply {
  unsigned status = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

// What a path answers.
struct HttpRoute {
  std::function<Task<HttpReply>()> answer;
  // Otherwise, on a node with users, it takes the name and password of one that has no prefixes.
  bool is_public = false;
};

using HttpRoutes = std::map<std::string, HttpRoute, std::less<>>;

// Answers one GET or HEAD on each connection. Create and use it on one loop.
class HttpServer {
 public:
  // With more connections than this, the oldest is closed.
  static constexpr size_t kMaxConnections = 128;

  HttpServer(std::unique_ptr<Listener> listener, HttpRoutes routes,
             std::shared_ptr<const Accounts> accounts, TlsContextPtr tls);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  ~HttpServer();

 private:
  class Exchange;

  const HttpRoutes routes_;
  const std::shared_ptr<const Accounts> accounts_;
  const TlsContextPtr tls_;
  std::list<Exchange> exchanges_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace varve
