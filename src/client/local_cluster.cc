#include "client/local_cluster.h"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/async.h"
#include "client/connection.h"
#include "net/listener.h"

namespace varve {
namespace {

constexpr Duration kStartPatience = 2min;
constexpr Duration kStopPatience = 5s;
constexpr Duration kPollInterval = 10ms;

bool PortsAreFree(const Address& first, size_t nodes) {
  for (size_t node = 0; node < nodes; ++node) {
    for (const int offset : {0, kPeerPortOffset, kHttpPortOffset}) {
      const auto port = static_cast<uint16_t>(first.port + node + offset);
      if (!Listener::Open({first.host, port}).ok()) return false;
    }
  }
  return true;
}

// Looks below the ports that the kernel gives to outgoing connections.
Result<uint16_t> FindFreePorts(const std::string& host, size_t nodes) {
  for (int attempt = 0; attempt < 100; ++attempt) {
    const auto port = static_cast<uint16_t>(10'000 + Executor::Current().Random() % 8'000);
    if (PortsAreFree({host, port}, nodes)) return port;
  }
  return MakeError(ErrorCode::kInvalid, "found no free ports on {}", host);
}

std::string LastLine(const std::filesystem::path& log_file) {
  std::ifstream log(log_file);
  std::string last;
  for (std::string line; std::getline(log, line);) {
    // CLI11 follows a complaint with a hint.
    if (!line.empty() && !line.starts_with("Run with --help")) last = line;
  }
  return last;
}

std::string CacheOption(const LocalClusterOptions& options, size_t node) {
  return "--cache-dir=" + (options.directory / LocalCluster::name(node) / "cache").native();
}

}  // namespace

Task<Result<std::unique_ptr<LocalCluster>>> LocalCluster::Start(LocalClusterOptions options) {
  if (options.store_url.empty()) options.store_url = options.directory / "store";
  if (options.port == 0) {
    CO_ASSIGN_OR_RETURN(options.port, FindFreePorts(options.host, options.nodes));
  }
  const size_t nodes = options.nodes;
  if (options.port + nodes - 1 + kHttpPortOffset > UINT16_MAX) {
    co_return MakeError(ErrorCode::kInvalid, "port {} leaves no room for HTTP at + {}",
                        options.port, kHttpPortOffset);
  }
  auto cluster = std::make_unique<LocalCluster>(std::move(options));
  CO_RETURN_IF_ERROR(cluster->Init());
  for (size_t node = 0; node < nodes; ++node) CO_RETURN_IF_ERROR(cluster->Launch(node));
  for (size_t node = 0; node < nodes; ++node) {
    CO_RETURN_IF_ERROR(co_await cluster->AwaitWrite(node));
  }
  co_return cluster;
}

LocalCluster::LocalCluster(LocalClusterOptions options)
    : options_(std::move(options)), processes_(options_.nodes) {
  for (size_t node = 0; node < options_.nodes; ++node) {
    addresses_.push_back({options_.host, static_cast<uint16_t>(options_.port + node)});
  }
}

LocalCluster::~LocalCluster() {
  std::erase(processes_, nullptr);
  // The log then ends with a handover, so the next start need not wait for a lease.
  for (const auto& process : processes_) process->Signal(SIGTERM);
  const auto exited = [](const auto& process) { return process->Poll().has_value(); };
  for (Duration left = kStopPatience; left > 0s && !std::ranges::all_of(processes_, exited);
       left -= kPollInterval) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

std::string LocalCluster::name(size_t node) { return fmt::format("node{}", node); }

std::filesystem::path LocalCluster::log_file(size_t node) const {
  return options_.directory / name(node) / "node.log";
}

pid_t LocalCluster::pid(size_t node) const {
  return processes_.at(node) ? processes_[node]->pid() : 0;
}

void LocalCluster::Kill(size_t node) { processes_.at(node).reset(); }

Task<Status> LocalCluster::Restart(size_t node) {
  Kill(node);
  CO_RETURN_IF_ERROR(Launch(node));
  co_return co_await AwaitWrite(node);
}

Status LocalCluster::CheckAlive(size_t node) {
  const std::optional<int> code = processes_.at(node) ? processes_[node]->Poll() : std::nullopt;
  if (!code) return kOk;
  return MakeError(ErrorCode::kInvalid, "{} exited with code {}. {} ends with:\n  {}", name(node),
                   *code, log_file(node).native(), LastLine(log_file(node)));
}

Status LocalCluster::Init() const {
  for (size_t node = 0; node < options_.nodes; ++node) {
    std::error_code error;
    std::filesystem::create_directories(options_.directory / name(node), error);
    if (error) {
      return MakeError(ErrorCode::kInvalid, "cannot make the directory {}: {}",
                       Quoted((options_.directory / name(node)).native()), error.message());
    }
  }
  if (options_.floor) return kOk;
  std::vector<std::string> arguments = {"init", "--if-needed", "--for-trial",
                                        "--store=" + store_url(), CacheOption(options_, 0)};
  std::ranges::copy(options_.init_arguments, std::back_inserter(arguments));
  const std::filesystem::path log = options_.directory / "init.log";
  ASSIGN_OR_RETURN(const auto init,
                   ChildProcess::Start(options_.program, arguments, log, options_.environment));
  if (init->Wait() != 0) return Error{ErrorCode::kInvalid, LastLine(log)};
  return kOk;
}

Status LocalCluster::Launch(size_t node) {
  // Otherwise another cluster on this port could answer for a node that is about to fail.
  RETURN_IF_ERROR(Listener::Open(addresses_[node]));
  std::vector<std::string> arguments = {options_.floor ? "floor" : "serve", "--name=" + name(node),
                                        "--listen=" + addresses_[node].ToString()};
  if (!options_.floor) {
    arguments.push_back("--store=" + store_url());
    arguments.push_back(CacheOption(options_, node));
    if (options_.with_log_directories) {
      arguments.push_back("--log-dir=" + (options_.directory / name(node) / "log").native());
    }
  }
  std::ranges::copy(options_.serve_arguments, std::back_inserter(arguments));
  ASSIGN_OR_RETURN(processes_[node], ChildProcess::Start(options_.program, arguments,
                                                         log_file(node), options_.environment));
  return kOk;
}

Task<Status> LocalCluster::AwaitWrite(size_t node) {
  client::Connection connection(addresses_[node].ToString(), {options_.password, options_.tls});
  const Instant deadline = Now() + kStartPatience;
  while (true) {
    // No pin has this id, so the write goes through the log and changes nothing.
    const Result<Bytes> reply = co_await connection.Call({"UNPIN", "0"});
    for (size_t any = 0; any < processes_.size(); ++any) CO_RETURN_IF_ERROR(CheckAlive(any));
    if (reply.ok()) co_return kOk;
    if (reply.Is(ErrorCode::kInvalid) || Now() > deadline) {
      co_return MakeError(reply.error().code, "{} takes no writes: {}. See {}", name(node),
                          reply.error().message, log_file(node).native());
    }
    co_await Sleep(kPollInterval);
  }
}

}  // namespace varve
