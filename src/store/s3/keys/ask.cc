#include "store/s3/keys/ask.h"

#include <curl/curl.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include <absl/cleanup/cleanup.h>

#include "base/types.h"
#include "store/file.h"

namespace varve {
namespace {

constexpr size_t kLongestAnswer = 64 * kKiB;
constexpr std::chrono::seconds kServerPatience = 5s;
constexpr std::chrono::seconds kProgramPatience = 60s;
constexpr int kPollMs = 10;

size_t Receive(char* data, size_t /*one*/, size_t size, std::string* body) {
  body->append(data, size);
  return body->size() > kLongestAnswer ? CURL_WRITEFUNC_ERROR : size;
}

int ShouldStop(std::stop_token* stop, curl_off_t /*to_get*/, curl_off_t /*got*/,
               curl_off_t /*to_send*/, curl_off_t /*sent*/) {
  return stop->stop_requested() ? 1 : 0;
}

// The shell gets a process group of its own, and none of this process's files or signal settings.
Result<pid_t> StartShell(std::string command, int output) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, output, STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  std::string shell = "/bin/sh";
  std::string flag = "-c";
  const std::array<char*, 4> arguments = {shell.data(), flag.data(), command.data(), nullptr};
  pid_t child = 0;
  const int failure =
      posix_spawn(&child, shell.c_str(), &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (failure == 0) return child;
  errno = failure;
  return SystemError("run", shell);
}

}  // namespace

// NOLINTBEGIN(google-runtime-int): libcurl's options are of type long.
Result<KeyResponse> AskServer(const KeyRequest& request, std::stop_token stop) {
  CURL* easy = curl_easy_init();
  curl_slist* headers = curl_slist_append(nullptr, "Expect:");
  const absl::Cleanup free = [&] {
    curl_easy_cleanup(easy);
    curl_slist_free_all(headers);
  };
  for (const std::string& line : request.headers) curl_slist_append(headers, line.c_str());
  const auto set = [easy](CURLoption option, auto value) { curl_easy_setopt(easy, option, value); };
  KeyResponse response;
  set(CURLOPT_URL, request.url.c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_CUSTOMREQUEST, request.method);
  set(CURLOPT_HTTPHEADER, headers);
  if (std::string_view(request.method) != "GET") set(CURLOPT_POSTFIELDS, request.body.c_str());
  if (!request.may_use_proxy) set(CURLOPT_NOPROXY, "*");
  if (!request.ca_file.empty()) {
    set(CURLOPT_CAINFO, request.ca_file.c_str());
    set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  }
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_QUICK_EXIT, 1L);
  set(CURLOPT_TIMEOUT, long{kServerPatience.count()});
  set(CURLOPT_WRITEFUNCTION, &Receive);
  set(CURLOPT_WRITEDATA, &response.body);
  set(CURLOPT_XFERINFOFUNCTION, &ShouldStop);
  set(CURLOPT_XFERINFODATA, &stop);
  set(CURLOPT_NOPROGRESS, 0L);
  const CURLcode outcome = curl_easy_perform(easy);
  if (outcome != CURLE_OK) return Error{ErrorCode::kUnavailable, curl_easy_strerror(outcome)};
  long status = 0;
  curl_easy_getinfo(easy, CURLINFO_RESPONSE_CODE, &status);
  response.status = static_cast<int>(status);
  return response;
}
// NOLINTEND(google-runtime-int)

Result<std::string> AskProgram(const std::string& command, const std::stop_token& stop) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return SystemError("make", "a pipe");
  // The writing end stays open here, so only the program's exit ends the wait. It may well leave
  // behind an agent that holds the pipe.
  const absl::Cleanup close_pipe = [&ends] {
    for (const int end : ends) close(end);
  };
  ASSIGN_OR_RETURN(const pid_t child, StartShell(command, ends[1]));

  std::string output;
  const auto read_some = [&](int wait_ms) {
    pollfd pipe{.fd = ends[0], .events = POLLIN};
    std::array<char, 4 * kKiB> buffer{};
    if (output.size() > kLongestAnswer || poll(&pipe, 1, wait_ms) <= 0) return false;
    output.append(buffer.data(), std::max<ssize_t>(read(ends[0], buffer.data(), buffer.size()), 0));
    return true;
  };
  const Instant deadline = std::chrono::steady_clock::now() + kProgramPatience;
  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
    read_some(kPollMs);
    const bool late = stop.stop_requested() || std::chrono::steady_clock::now() > deadline;
    if (!late && output.size() <= kLongestAnswer) continue;
    kill(-child, SIGKILL);
    waitpid(child, &status, 0);
    return Error{ErrorCode::kUnavailable,
                 late ? "it did not finish within a minute" : "it printed over 64 KiB"};
  }
  while (read_some(0)) {
  }
  if (status == 0) return output;
  return MakeError(ErrorCode::kUnavailable, "it exited with {}: run it yourself to see why",
                   WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
}

}  // namespace varve
