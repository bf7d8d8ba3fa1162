#include <csignal>
#include <memory>

#include <spdlog/spdlog.h>

#include "cli/certificate.h"
#include "cli/cursor_asker.h"
#include "cli/exit.h"
#include "cli/node_process.h"
#include "cli/options.h"
#include "cli/status_port.h"
#include "cli/subcommands.h"
#include "net/stop_signals.h"

namespace varve {
namespace {

// Clients must never take the descriptors that the log, the caches and the peers need. The store
// and the disk cache may each keep an eighth of the limit open, and strangers another. A limit
// that is too small for all that still admits a few clients.
size_t FitConnections(size_t wanted, size_t threads) {
  const size_t limit = RaiseOpenFileLimit();
  const size_t own = 192 + 7 * threads;  // Loops, links and the store's requests.
  const size_t kept = std::min(std::max(limit / 2, own + limit * 3 / 8), 2048 + limit / 4);
  const size_t room = limit - std::min(kept, limit - limit / 16);
  if (room >= wanted) return wanted;
  spdlog::warn("the limit of {} open files leaves room for {} clients, not {}", limit, room,
               wanted);
  return room;
}

// The status page asks its own node as a client does, so it must trust a lone node's certificate,
// whoever signed it. Links between nodes do not use this context.
TlsContextPtr TlsForStatusPage(const TlsContextPtr& tls, const std::string& host) {
  return !tls || tls->CheckOwnCertificate(host).ok() ? tls : tls->TrustingOnlyItself();
}

std::vector<Address> PeersOf(const NodeProcess& process, const std::string& own_name) {
  std::vector<Address> peers;
  for (const Member& member : process.Members()) {
    const Result<Address> address = ParseAddress(member.peer_address);
    if (address.ok() && member.name != own_name) peers.push_back(*address);
  }
  return peers;
}

Task<> StartOrEnd(NodeProcess& process, NodePorts ports, Promise<Status> end) {
  Status started = co_await process.Start(std::move(ports));
  if (started.ok()) started = co_await process.KeepTryingStore();
  if (!started.ok()) end.Set(started);
}

Task<> EndOnFailure(NodeProcess& process, Promise<Status> end) {
  end.Set(co_await process.Failure());
}

Task<> DrainAndEnd(NodeProcess& process, Promise<Status> end) {
  co_await process.Drain();
  end.Set(kOk);
}

// SIGHUP stops nothing. The TLS files need none, since they are watched.
Task<int> NextStop(StopSignals& signals, Secrets& secrets) {
  while (true) {
    const int signal = co_await signals.Next();
    if (signal != SIGHUP) co_return signal;
    if (!secrets.Reload()) {
      spdlog::info(
          "ignoring SIGHUP: no file of users or secrets can be read again. SIGTERM stops a node");
    }
  }
}

// SIGTERM drains first. SIGINT, or a second signal, stops at once.
Task<> EndOnSignal(StopSignals& signals, Secrets& secrets, NodeProcess& process,
                   Promise<Status> end) {
  TaskScope draining;
  if (co_await NextStop(signals, secrets) == SIGTERM) {
    spdlog::info("draining");
    draining.Spawn(DrainAndEnd(process, end));
    co_await NextStop(signals, secrets);
  }
  end.Set(kOk);
}

Task<Status> Serve(ServeOptions options) {
  spdlog::set_level(spdlog::level::from_str(options.log_level));
  CO_RETURN_IF_ERROR(ValidateNodeName(options.name));
  CO_RETURN_IF_ERROR(ValidateZone(options.zone));
  if (options.cache.disk_bytes > 0 && options.cache.directory.empty()) {
    co_return Error{ErrorCode::kInvalid, "--cache-dir is required, unless --cache-disk is 0"};
  }
  if (options.http_tls && options.tls.certificate_file.empty()) {
    co_return Error{ErrorCode::kInvalid, "--http-tls needs --tls-cert"};
  }
  CO_ASSIGN_OR_RETURN(const auto secrets, Secrets::Load(options.secrets));
  options.server.accounts = secrets->accounts();
  const std::string tls_stamp = StampOf(options.tls);
  if (!options.tls.certificate_file.empty()) {
    CO_ASSIGN_OR_RETURN(options.server.tls, TlsContext::Load(options.tls));
  }
  CO_ASSIGN_OR_RETURN(NodePorts ports, NodePorts::Open(options));
  CO_ASSIGN_OR_RETURN(const Address advertised, ParseAddress(ports.self.peer_address));
  const TlsContextPtr& tls = options.server.tls;
  if (tls) CO_RETURN_IF_ERROR(CheckCertificate(*tls, options.tls, advertised.host));
  const TlsContextPtr page_tls = TlsForStatusPage(tls, advertised.host);
  options.server.max_connections = FitConnections(options.server.max_connections, options.threads);

  StopSignals signals(/*hears_ignored_hang_up=*/true);
  const SignalDeadline signal_deadline;
  std::optional<ExitDeadline> deadline;
  CursorAsker asker(*secrets, page_tls);
  options.server.ask_about_cursor = std::bind_front(&CursorAsker::Ask, &asker);
  NodeProcess process(options, *secrets);
  const StatusPort status_port(process, std::move(ports.http), *secrets,
                               {.served = options.http_tls ? tls : nullptr, .dialled = page_tls});
  const Promise<Status> end;
  TaskScope running;
  running.Spawn(StartOrEnd(process, std::move(ports), end));
  running.Spawn(EndOnFailure(process, end));
  running.Spawn(EndOnSignal(signals, *secrets, process, end));
  const auto peers = [&] { return PeersOf(process, options.name); };
  if (tls) running.Spawn(KeepRenewed(tls, options.tls, tls_stamp, advertised.host, peers));
  const Status outcome = co_await end.future();
  deadline.emplace(outcome);
  running.Cancel();
  co_await process.Stop();
  if (outcome.ok()) spdlog::info("stopped");
  co_return outcome;
}

}  // namespace

Action DefineServe(CLI::App& command) {
  auto options = std::make_shared<ServeOptions>();
  AddStoreOption(command, options->store.url)->required();
  FromEnvironment(command.add_option("--name", options->name, "This node's name in the cluster"))
      ->required()
      ->type_name("NAME");
  FromEnvironment(
      command.add_option("--zone", options->zone,
                         "Its zone or rack. Deputies are spread over as many as they can be"))
      ->type_name("NAME");
  FromEnvironment(command.add_option("--cache-dir", options->cache.directory,
                                     "This node's own directory, for its disk cache"))
      ->type_name("DIR");
  FromEnvironment(command.add_option("--log-dir", options->log_directory,
                                     "Its own directory on a lasting disk, for the log's tail"))
      ->type_name("DIR");
  FromEnvironment(AddAddress(command, "--listen", options->listen, "Where clients connect"));
  FromEnvironment(AddAddress(command, "--peer-listen", options->peer_listen,
                             "Where other nodes connect; by default --listen's port + 1000"));
  FromEnvironment(AddAddress(command, "--http-listen", options->http_listen,
                             "The status page and metrics; by default --listen's port + 2000"));
  FromEnvironment(command.add_flag("--never-lead", options->never_lead, "Stand in no election"));
  AddCommonServeOptions(command, *options);
  FromEnvironment(command.add_option("--users-file", options->secrets.users_path,
                                     "A TOML file of users, with their roles and prefixes"))
      ->type_name("FILE");
  AddSecretOption(command, "--peer-secret-file", options->secrets.peer_secret,
                  "A file that holds what nodes prove to each other, in the password's place");
  FromEnvironment(
      command.add_flag("--http-tls", options->http_tls, "Use --tls-cert on the HTTP port too"));
  return [options] { return RunTask(Serve(*options)); };
}

}  // namespace varve
