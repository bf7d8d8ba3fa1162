#include "tests/store/s3_servers.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <list>

#include <absl/strings/ascii.h>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

// NOLINTBEGIN(concurrency-mt-unsafe, cert-env33-c): only the test's own thread starts programs, or
// changes the environment.

namespace varve {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;

tcp::acceptor Listen(asio::io_context& context, const char* address = "127.0.0.1",
                     uint16_t port = 0) {
  return {context, {asio::ip::make_address(address), port}};
}

bool Shell(const std::string& command) { return std::system(command.c_str()) == 0; }

}  // namespace

Variable::Variable(std::string name, const std::string& value) : name_(std::move(name)) {
  if (const char* previous = std::getenv(name_.c_str())) previous_ = previous;
  setenv(name_.c_str(), value.c_str(), 1);
}

Variable::~Variable() {
  previous_ ? setenv(name_.c_str(), previous_->c_str(), 1) : unsetenv(name_.c_str());
}

void Minio::Require() {
  if (Shell("command -v minio >/dev/null")) return;
  const char* ci = std::getenv("CI");
  ASSERT_STRNE(ci, "true") << "CI must have minio on PATH";
  GTEST_SKIP() << "minio is not on PATH: install conda-forge's minio-server";
}

Minio::Minio(bool https) {
  std::filesystem::create_directories(directory_ / "data/bucket");
  std::filesystem::create_directories(directory_ / "certs");
  INVARIANT(!https || Shell(fmt::format("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=varve "
                                        "-addext subjectAltName=IP:127.0.0.1 -keyout {} -out {} "
                                        "2>/dev/null",
                                        directory_ / "certs/private.key",
                                        directory_ / "certs/public.crt")),
            "openssl makes a certificate");
  // Another test may take the port before MinIO does.
  for (int attempt = 0; attempt < 3; ++attempt) {
    asio::io_context context;
    const std::string address =
        fmt::format("127.0.0.1:{}", Listen(context).local_endpoint().port());
    variables_.emplace(fmt::format("{}://{}", https ? "https" : "http", address));
    if (Start(address)) return;
  }
  INVARIANT(false, "MinIO starts");
}

bool Minio::Start(const std::string& address) {
  const std::string command = fmt::format(
      "cd {} && MINIO_ROOT_USER={} MINIO_ROOT_PASSWORD={} MINIO_UPDATE=off MINIO_BROWSER=off "
      "MINIO_CALLHOME_ENABLE=off exec minio server --certs-dir certs --address {} data >log 2>&1",
      directory_.path(), S3Variables::kAccessKey, S3Variables::kSecretKey, address);
  pid_ = fork();
  if (pid_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
    _exit(1);
  }
  // It says that it is up before anything is sent to the port, which may be another's.
  const std::string announced = fmt::format("grep -qs '^API: ' {}", directory_ / "log");
  bool exited = false;
  Eventually(
      [&] { return (exited = waitpid(pid_, nullptr, WNOHANG) == pid_) || Shell(announced); });
  if (exited) return false;
  BlockingStore store({.url = "s3://bucket"});
  if (Eventually([&] { return store.List("").ok(); })) return true;
  Stop();
  return false;
}

void Minio::Stop() const {
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

Minio::~Minio() { Stop(); }

struct MockS3::Server {
  Server(Handler handler, const char* address, uint16_t port)
      : handler(std::move(handler)), acceptor(Listen(context, address, port)) {}

  void Accept() {
    boost::system::error_code error;
    while (true) {
      tcp::socket socket = acceptor.accept(error);
      if (error) return;
      const std::lock_guard lock(mutex);
      threads.emplace_back(&Server::Serve, this, std::ref(sockets.emplace_back(std::move(socket))));
    }
  }

  void Serve(tcp::socket& socket) {
    boost::beast::flat_buffer buffer;
    boost::system::error_code error;
    for (http::request<http::string_body> in; http::read(socket, buffer, in, error), !error;
         in = {}) {
      const Response response = Answer(in);
      if (response.after.valid()) response.after.wait();
      if (response.status == Response::kStall) return;
      if (response.status == Response::kHangUp) break;
      http::response<http::string_body> out;
      out.result(response.status);
      out.body() = response.body;
      if (!response.date.empty()) out.set(http::field::date, response.date);
      if (!response.server.empty()) out.set(http::field::server, response.server);
      for (const auto& [name, value] : response.headers) out.set(name, value);
      out.prepare_payload();
      if (in.method() == http::verb::head) out.body().clear();
      http::write(socket, out, error);
    }
    shutdown(socket.native_handle(), SHUT_RDWR);
  }

  Response Answer(const http::request<http::string_body>& in) {
    Request request{in.method_string(), in.target(), {}, in.body()};
    for (const auto& header : in) {
      request.headers[absl::AsciiStrToLower(std::string(header.name_string()))] = header.value();
    }
    const std::lock_guard lock(mutex);
    return handler(requests.emplace_back(std::move(request)));
  }

  Handler handler;
  asio::io_context context;
  tcp::acceptor acceptor;
  std::mutex mutex;
  std::vector<Request> requests;
  std::list<tcp::socket> sockets;
  std::vector<std::jthread> threads;
  std::jthread accepting{&Server::Accept, this};
};

MockS3::Response MockS3::Response::Failure(int status, std::string_view code) {
  return {status, fmt::format("<Error><Code>{}</Code><Message>Sorry.</Message></Error>", code)};
}

MockS3::MockS3(Handler handler, const char* address, uint16_t port)
    : server_(std::make_unique<Server>(std::move(handler), address, port)),
      variables_(fmt::format("http://{}:{}", address, this->port())) {}

MockS3::MockS3(std::vector<Response> script)
    : MockS3([script = std::move(script), next = size_t{0}](const Request&) mutable {
        return script[std::min(next++, script.size() - 1)];
      }) {}

MockS3::~MockS3() {
  shutdown(server_->acceptor.native_handle(), SHUT_RDWR);
  server_->accepting.join();
  for (tcp::socket& socket : server_->sockets) shutdown(socket.native_handle(), SHUT_RDWR);
}

uint16_t MockS3::port() const { return server_->acceptor.local_endpoint().port(); }

std::vector<MockS3::Request> MockS3::requests() const {
  const std::lock_guard lock(server_->mutex);
  return server_->requests;
}

size_t MockS3::connections() const {
  const std::lock_guard lock(server_->mutex);
  return server_->sockets.size();
}

}  // namespace varve

// NOLINTEND(concurrency-mt-unsafe, cert-env33-c)
