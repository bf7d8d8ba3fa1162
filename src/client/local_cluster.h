#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "client/child_process.h"
#include "net/address.h"
#include "net/ports.h"
#include "net/tls.h"

namespace varve {

struct LocalClusterOptions {
  // Holds store/, and cache/ and node.log in a folder for each node. It is made if missing.
  std::filesystem::path directory;
  size_t nodes = 3;
  // Node i takes this port + i. Zero picks free ports.
  uint16_t port = 0;
  std::string host = kDefaultHost;
  // Empty for store/ in the directory.
  std::string store_url;
  // More for `varve init` and `varve serve`, such as "--lease=500ms" and "--cache-disk=0".
  std::vector<std::string> init_arguments;
  std::vector<std::string> serve_arguments;
  // Variables for both, each as NAME=value.
  std::vector<std::string> environment;
  // How to reach nodes that `serve_arguments` gave a password or a certificate.
  std::string password;
  TlsContextPtr tls;
  // Gives each node a --log-dir in its folder.
  bool with_log_directories = false;
  // Runs `varve floor` in place of `varve serve`, with no store.
  bool floor = false;
  std::filesystem::path program = "/proc/self/exe";
};

// A cluster on this machine, with a process for each node. Node i is called "node<i>". Destroying
// the cluster stops the nodes and leaves the directory. They die with the thread that started them.
class LocalCluster {
 public:
  // Runs `init` if the store is empty, starts the nodes, and waits until a write succeeds on each.
  // If a node exits instead, the error quotes its log.
  static Task<Result<std::unique_ptr<LocalCluster>>> Start(LocalClusterOptions options);

  explicit LocalCluster(LocalClusterOptions options);
  ~LocalCluster();

  const std::string& store_url() const { return options_.store_url; }
  // Where clients connect, by node.
  const std::vector<Address>& addresses() const { return addresses_; }
  static std::string name(size_t node);
  std::filesystem::path log_file(size_t node) const;
  // Zero after Kill.
  pid_t pid(size_t node) const;

  // With SIGKILL. Returns once the process is gone.
  void Kill(size_t node);
  // Starts a killed node again, at the same address, and waits until a write succeeds on it.
  Task<Status> Restart(size_t node);
  // Fails, quoting its log, if the node has exited other than by Kill.
  Status CheckAlive(size_t node);

 private:
  Status Init() const;
  Status Launch(size_t node);
  Task<Status> AwaitWrite(size_t node);

  LocalClusterOptions options_;
  std::vector<Address> addresses_;
  std::vector<std::unique_ptr<ChildProcess>> processes_;
};

}  // namespace varve
