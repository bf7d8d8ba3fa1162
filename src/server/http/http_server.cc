#include "server/http/http_server.h"

#include <sstream>

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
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
  if (response.status == 401) {
    message.set(http::field::www_authenticate, R"(Basic realm="Varve", charset="UTF-8")");
  }
  message.set("X-Content-Type-Options", "nosniff");
  message.set("Content-Security-Policy",
              "default-src 'none'; connect-src 'self'; img-src data:; "
              "script-src 'unsafe-inline'; style-src 'unsafe-inline'");
  message.content_length(response.body.size());
  std::ostringstream out;
  out << message.base() << (with_body ? response.body : "");
  return std::move(out).str();
}

// Nothing, if the request's Authorization header lets it in.
std::optional<HttpReply> RefusalOf(const Accounts& accounts, std::string_view authorization) {
  constexpr std::string_view kScheme = "Basic ";
  if (accounts.open()) return std::nullopt;
  std::string pair;
  if (!absl::StartsWithIgnoreCase(std::string(authorization), std::string(kScheme)) ||
      !absl::Base64Unescape(std::string(authorization.substr(kScheme.size())), &pair) ||
      pair.find(':') == std::string::npos) {
    return HttpReply{401, "give a user and a password\n"};
  }
  const std::string name = pair.substr(0, pair.find(':'));
  const auto grant =
      accounts.CheckPassword(name.empty() ? kDefaultUser : name, pair.substr(name.size() + 1));
  if (!grant) return HttpReply{401, "wrong user or password\n"};
  const Status allowed = grant->user->CheckAllKeys("this page");
  if (allowed.ok()) return std::nullopt;
  return HttpReply{403, allowed.error().message + "\n"};
}

}  // namespace

class HttpServer::Exchange : private Stream::Handler {
 public:
  Exchange(HttpServer& server, Descriptor socket)
      : server_(server), stream_(*this, std::move(socket), server.tls_) {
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
    if (!route->second.is_public) {
      auto refusal = RefusalOf(*server_.accounts_, parser_.get()[http::field::authorization]);
      if (refusal) co_return Reply(*std::move(refusal));
    }
    Reply(co_await route->second.answer());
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

HttpServer::HttpServer(std::unique_ptr<Listener> listener, HttpRoutes routes,
                       std::shared_ptr<const Accounts> accounts, TlsContextPtr tls)
    : routes_(std::move(routes)),
      accounts_(std::move(accounts)),
      tls_(std::move(tls)),
      listener_(std::move(listener)) {
  listener_->Start([this](Descriptor socket) {
    if (exchanges_.size() >= FitStrangers(kMaxConnections)) exchanges_.pop_front();
    exchanges_.emplace_back(*this, std::move(socket));
  });
}

HttpServer::~HttpServer() = default;

}  // namespace varve
