#include <cstdio>
#include <memory>

#include "base/async.h"
#include "base/logging.h"
#include "cli/options.h"
#include "cli/serve_options.h"
#include "cli/subcommands.h"
#include "client/local_cluster.h"
#include "net/stop_signals.h"

namespace varve {
namespace {

struct UpOptions {
  LocalClusterOptions cluster{.port = kDefaultPort};
  // Parsed here only so that a mistake is reported before anything starts.
  Settings settings;
  ServeOptions serve;
};

// The group's options that have a value, as arguments for another process.
std::vector<std::string> PassedOn(const CLI::App& group) {
  std::vector<std::string> arguments;
  for (const CLI::Option* option : group.get_options()) {
    if (option->count() > 0) {
      arguments.push_back(option->get_name() + "=" + option->results().back());
    }
  }
  return arguments;
}

void Announce(const LocalCluster& cluster, const LocalClusterOptions& options) {
  std::string text = fmt::format("The cluster in {} is up.\n\n", cluster.store_url());
  for (size_t node = 0; node < options.nodes; ++node) {
    text +=
        fmt::format("  {}  {}\n", LocalCluster::name(node), cluster.addresses()[node].ToString());
  }
  const Address& first = cluster.addresses().front();
  text += fmt::format("\nConnect:      redis-cli -p {}{}{}\n", first.port,
                      options.tls ? " --tls" : "", options.password.empty() ? "" : " --askpass");
  text += fmt::format("Status page:  http://{}:{}/\n", first.host, first.port + kHttpPortOffset);
  text += fmt::format("Logs:         {}\n", (options.directory / "node*" / "node.log").native());
  PrintLine(stdout, text + "Press Ctrl-C to stop.");
}

// The other nodes go on when one exits, so that a user can kill the leader and watch.
Task<Status> Run(LocalClusterOptions options) {
  CO_ASSIGN_OR_RETURN(const auto cluster, co_await LocalCluster::Start(options));
  Announce(*cluster, options);
  for (size_t running = options.nodes; running > 0;) {
    co_await Sleep(200ms);
    for (size_t node = 0; node < options.nodes; ++node) {
      const Status alive = cluster->CheckAlive(node);
      if (alive.ok()) continue;
      PrintLine(stderr, alive.error().message);
      cluster->Kill(node);
      --running;
    }
  }
  co_return Error{ErrorCode::kUnavailable, "every node has exited"};
}

Task<Status> Up(UpOptions options) {
  options.cluster.password = options.serve.secrets.password.text;
  if (!options.serve.tls.certificate_file.empty()) {
    CO_ASSIGN_OR_RETURN(options.cluster.tls, TlsContext::Load(options.serve.tls));
  }
  co_return co_await UntilStopped(Run(options.cluster), kOk);
}

}  // namespace

Action DefineUp(CLI::App& command) {
  auto options = std::make_shared<UpOptions>();
  LocalClusterOptions& cluster = options->cluster;
  command.add_option("--dir", cluster.directory, "Holds the store, the caches and the logs")
      ->required()
      ->type_name("DIR");
  command.add_option("--nodes", cluster.nodes, "How many nodes to start")
      ->check(CLI::Range(1, 64).description(""))
      ->capture_default_str()
      ->type_name("N");
  command.add_option("--port", cluster.port, "Node i takes this port + i; 0 picks free ports")
      ->capture_default_str()
      ->type_name("PORT");
  AddStoreOption(command, cluster.store_url);
  CLI::App* init = command.add_option_group("For a new cluster");
  AddSettingOptions(*init, options->settings);
  CLI::App* serve = command.add_option_group("For each node");
  AddCommonServeOptions(*serve, options->serve);

  return [options, init, serve] {
    LocalClusterOptions& cluster = options->cluster;
    cluster.init_arguments = PassedOn(*init);
    cluster.serve_arguments = PassedOn(*serve);
    if (serve->count("--threads") == 0) {
      const size_t share =
          std::clamp<size_t>(UsableCores() / cluster.nodes, 1, options->serve.threads);
      cluster.serve_arguments.push_back(fmt::format("--threads={}", share));
    }
    return RunTask(Up(*options));
  };
}

}  // namespace varve
