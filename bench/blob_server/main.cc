// An S3 server for benchmarks, which keeps its objects in memory and leaves out their runs of
// zeros. So it holds 3 TB of `varve bench harrowgate --sparse-documents` in a few GB. Anyone who
// can reach it may do anything, and all is lost when it ends.
#include <sys/resource.h>

#include <thread>

#include <CLI/CLI.hpp>
#include <boost/asio/io_context.hpp>

#include "bench/blob_server/connection.h"

namespace varve::blob_server {
namespace {

using Tcp = boost::asio::ip::tcp;

int Run(int argc, char** argv) {
  Conditions conditions;
  std::string host = "127.0.0.1";
  uint16_t port = 0;
  CLI::App command("An S3 server in memory, for benchmarks. It prints its address.");
  command.add_option("--host", host)->capture_default_str();
  command.add_option("--port", port, "A free one by default");
  const nlohmann::json settings = Settings{};
  for (const auto& setting : settings.items()) {
    const auto set = [&conditions, name = setting.key()](const std::string& value) {
      const Status status = conditions.Set(name, value);
      if (!status.ok()) throw CLI::ValidationError(status.error().message);
    };
    command.add_option_function<std::string>(
        "--" + CLI::detail::find_and_replace(setting.key(), "_", "-"), set, "See conditions.h");
  }
  CLI11_PARSE(command, argc, argv);

  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  boost::asio::io_context context;
  Tcp::acceptor acceptor(context, {boost::asio::ip::make_address(host), port});
  fmt::print("http://{}:{}\n", host, acceptor.local_endpoint().port());
  std::ignore = std::fflush(stdout);
  Bucket bucket;
  while (true) {
    boost::system::error_code failed;
    Tcp::socket socket = acceptor.accept(failed);
    if (failed) continue;
    std::thread(Serve, std::move(socket), std::ref(bucket), std::ref(conditions)).detach();
  }
}

}  // namespace
}  // namespace varve::blob_server

int main(int argc, char** argv) {
  try {
    return varve::blob_server::Run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "blob_server: %s\n", error.what());
    return 1;
  }
}
