#include "client/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "net/descriptor.h"

namespace varve {
namespace {

// Runs between fork and exec, where it must not allocate or lock.
[[noreturn]] void BecomeProgram(char* const* command, char* const* variables, const Descriptor& log,
                                pid_t parent) {
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(log.number(), STDOUT_FILENO);
  dup2(log.number(), STDERR_FILENO);
  if (getppid() == parent) execve(command[0], command, variables);
  _exit(127);
}

}  // namespace

Result<std::unique_ptr<ChildProcess>> ChildProcess::Start(const std::filesystem::path& program,
                                                          std::vector<std::string> arguments,
                                                          const std::filesystem::path& log_file,
                                                          std::vector<std::string> settings) {
  const auto failure = [&](const std::string& cause) {
    return MakeError(ErrorCode::kInvalid, "cannot run {} with its log in {}: {}",
                     Quoted(program.native()), Quoted(log_file.native()), cause);
  };
  std::error_code error;
  arguments.insert(arguments.begin(), std::filesystem::canonical(program, error));
  if (error) return failure(error.message());
  std::vector<char*> command;
  command.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) command.push_back(argument.data());
  command.push_back(nullptr);
  std::vector<char*> variables;
  variables.reserve(settings.size());
  for (std::string& setting : settings) variables.push_back(setting.data());
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (!text.starts_with("VARVE_") || text.starts_with("VARVE_S3_") ||
        text.starts_with("VARVE_ACCEPT_NO_JOURNAL=")) {
      variables.push_back(*variable);
    }
  }
  variables.push_back(nullptr);

  const Descriptor log(open(log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0640));
  if (!log.valid()) return failure(SystemMessage());
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return failure(SystemMessage());
  if (child == 0) BecomeProgram(command.data(), variables.data(), log, parent);
  return std::make_unique<ChildProcess>(child);
}

ChildProcess::~ChildProcess() {
  Signal(SIGKILL);
  Wait();
}

void ChildProcess::Signal(int signal) const {
  if (!exit_code_) kill(pid_, signal);
}

std::optional<int> ChildProcess::Poll() {
  if (!exit_code_) Reap(WNOHANG);
  return exit_code_;
}

int ChildProcess::Wait() {
  while (!exit_code_) Reap(0);
  return *exit_code_;
}

void ChildProcess::Reap(int options) {
  int status = 0;
  const pid_t reaped = waitpid(pid_, &status, options);
  if (reaped == pid_) {
    exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  } else if (reaped < 0 && errno != EINTR) {
    exit_code_ = 0;  // Whoever started this process set SIGCHLD to be ignored.
  }
}

}  // namespace varve
