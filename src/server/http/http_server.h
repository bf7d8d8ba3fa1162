#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "base/task.h"
#include "net/listener.h"

namespace varve {

struct HttpReply {
  unsigned status = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

// What each path answers.
using HttpRoutes = std::map<std::string, std::function<Task<HttpReply>()>, std::less<>>;

// Answers one GET or HEAD on each connection. Create and use it on one loop.
class HttpServer {
 public:
  // With more connections than this, the oldest is closed.
  static constexpr size_t kMaxConnections = 128;

  HttpServer(std::unique_ptr<Listener> listener, HttpRoutes routes);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  ~HttpServer();

 private:
  class Exchange;

  const HttpRoutes routes_;
  std::list<Exchange> exchanges_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace varve
