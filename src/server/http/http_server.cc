#include "server/http/http_server.h"

#include <sstream>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include "base/async.h"
#include "net/resources.h"
#include "net/stream.h"

namespace varve {
namespace {

namespace http = boost::beast::http;

constexpr uint32_t kMaxRequestBytes = 16 * kKiB;
constexpr Duration kExchangeTimeout = 30s;

std::string Serialize(HttpReply response, bool with_body) {
  http::response<http::string_body> message;
  message.result(response.status);
  message.keep_alive(false);
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::cache_control, "no-store");
  message.set(http::field::allow, "GET, HEAD, OPTIONS");
  message.set("X-Content-Type-Options", "nosniff");
  message.set("Content-Security-Policy",
              "default-src 'none'; connect-src 'self'; img-src data:; "
              "script-src 'unsafe-inline'; style-src 'unsafe-inline'");
  message.content_length(response.body.size());
  std::ostringstream out;
  out << message.base() << (with_body ? response.body : "");
  return std::move(out).str();
}

}  // namespace

class HttpServer::Exchange : private Stream::Handler {
 public:
  Exchange(HttpServer& server, Descriptor socket)
      : server_(server), stream_(*this, std::move(socket)) {
    parser_.header_limit(kMaxRequestBytes);
    tasks_.Spawn(Expire());
  }

 private:
  void OnData(std::string_view bytes) override {
    // The parser's own limit is only for each piece.
    bytes = bytes.substr(0, room_);
    room_ -= bytes.size();
    received_.append(bytes);
    boost::beast::error_code error;
    received_.erase(0, parser_.put(boost::asio::buffer(received_), error));
    if (error == http::error::need_more) {
      if (room_ > 0) return;
      error = http::error::header_limit;
    }
    stream_.PauseReading();
    if (error) return Reply({400, error.message() + "\n"});
    tasks_.Spawn(Answer());
  }

  void OnClose(const Error& /*reason*/) override {
    server_.exchanges_.remove_if([this](const Exchange& other) { return &other == this; });
  }

  Task<> Answer() {
    const http::verb method = parser_.get().method();
    // HAProxy checks with OPTIONS by default, and needs the status that GET would give.
    if (method != http::verb::get && method != http::verb::head && method != http::verb::options) {
      co_return Reply({405, "only GET, HEAD and OPTIONS are allowed\n"});
    }
    const std::string_view target = parser_.get().target();
    const auto route = server_.routes_.find(target.substr(0, target.find('?')));
    if (route == server_.routes_.end()) co_return Reply({404, "no such page\n"});
    Reply(co_await route->second());
  }

  void Reply(HttpReply response) {
    stream_.Write(Serialize(std::move(response), parser_.get().method() != http::verb::head));
    stream_.Close();
  }

  Task<> Expire() {
    co_await Sleep(kExchangeTimeout);
    stream_.Close();
  }

  HttpServer& server_;
  size_t room_ = kMaxRequestBytes;
  std::string received_;
  http::request_parser<http::empty_body> parser_;
  Stream stream_;
  TaskScope tasks_;
};

HttpServer::HttpServer(std::unique_ptr<Listener> listener, HttpRoutes routes)
    : routes_(std::move(routes)), listener_(std::move(listener)) {
  listener_->Start([this](Descriptor socket) {
    if (exchanges_.size() >= FitStrangers(kMaxConnections)) exchanges_.pop_front();
    exchanges_.emplace_back(*this, std::move(socket));
  });
}

HttpServer::~HttpServer() = default;

}  // namespace varve
