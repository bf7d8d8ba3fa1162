#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace varve {

// A running program. It is killed when this object is destroyed, or when the thread that started it
// ends, however that happens. It has its own process group, so Ctrl-C reaches only the parent.
class ChildProcess {
 public:
  // Appends all of the program's output to `log_file`. Of the VARVE_ variables, it inherits only
  // those about stores: the others are meant for a node or a cluster that it is not. `settings`,
  // each as NAME=value, override what it inherits.
  static Result<std::unique_ptr<ChildProcess>> Start(const std::filesystem::path& program,
                                                     std::vector<std::string> arguments,
                                                     const std::filesystem::path& log_file,
                                                     std::vector<std::string> settings);

  explicit ChildProcess(pid_t pid) : pid_(pid) {}
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t pid() const { return pid_; }
  void Signal(int signal) const;

  // The exit code as a shell gives it, with 128 + n for signal n. Poll gives none while it runs.
  std::optional<int> Poll();
  int Wait();

 private:
  void Reap(int options);

  pid_t pid_;
  std::optional<int> exit_code_;
};

}  // namespace varve
