#include "bench/floor/floor.h"

#include <unistd.h>

#include <array>
#include <climits>
#include <memory>

#include "bench/report/narrator.h"
#include "cli/options.h"
#include "cli/subcommands.h"
#include "net/ports.h"
#include "net/stop_signals.h"

namespace varve {
namespace {

struct FloorOptions {
  Address listen{kDefaultHost, kDefaultPort};
  std::string name;
  size_t threads = 1;
};

Task<Status> ServeFloor(FloorOptions options) {
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, Listener::Open(options.listen));
  const Address address = listener->address();
  if (options.name.empty()) {
    std::array<char, HOST_NAME_MAX + 1> host{};
    gethostname(host.data(), HOST_NAME_MAX);
    options.name = Address{host.data(), address.port}.ToString();
  }
  bench::Narrator(stdout).Say(fmt::format("The floor replies on {}", address.ToString()));
  co_await ServeReplies(std::move(listener), options.threads, bench::FloorResponders(options.name));
  co_return kOk;
}

}  // namespace

Action DefineFloor(CLI::App& command) {
  auto options = std::make_shared<FloorOptions>();
  AddAddress(command, "--listen", options->listen, "Where the benchmark's drivers connect");
  command.add_option("--name", options->name, "In the report; the host name and port by default");
  command
      .add_option("--threads", options->threads, "Serving threads: as many as a node would have")
      ->check(CLI::Range(1, 256).description(""))
      ->capture_default_str()
      ->type_name("N");
  return [options] { return RunTask(UntilStopped(ServeFloor(*options), kOk)); };
}

}  // namespace varve
