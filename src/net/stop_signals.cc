#include "net/stop_signals.h"

#include <sys/signalfd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include <spdlog/spdlog.h>

namespace varve {
namespace {

Task<> EndWithTask(Task<Status> task, Promise<Status> end) { end.Set(co_await task); }

Task<> EndOnSignal(StopSignals& signals, Status status, Promise<Status> end) {
  if (co_await signals.Next() == SIGHUP) spdlog::info("stopping on SIGHUP");
  end.Set(std::move(status));
}

sigset_t StopSet() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  // A blocked signal arrives even if it is ignored, as `nohup` has it.
  if (!IsIgnored(SIGHUP)) sigaddset(&signals, SIGHUP);
  return signals;
}

}  // namespace

bool IsIgnored(int signal) {
  struct sigaction action{};
  sigaction(signal, nullptr, &action);
  return action.sa_handler == SIG_IGN;
}

void UnblockStopSignals() {
  const sigset_t signals = StopSet();
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

StopSignals::StopSignals(bool hears_ignored_hang_up) {
  sigset_t signals = StopSet();
  if (hears_ignored_hang_up) sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  Attach(Descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK)), 0);
}

Future<int> StopSignals::Next() {
  Await(EPOLLIN);
  return claims_.emplace_back().future();
}

bool StopSignals::Arrived() const {
  sigset_t pending;
  sigpending(&pending);
  return taken_ || std::ranges::any_of(std::array{SIGINT, SIGTERM, SIGHUP}, [&](int signal) {
           return sigismember(&pending, signal) == 1 && !IsIgnored(signal);
         });
}

void StopSignals::OnReady(uint32_t /*events*/) {
  signalfd_siginfo signal{};
  if (read(descriptor().number(), &signal, sizeof(signal)) != sizeof(signal)) return;
  taken_ |= !IsIgnored(static_cast<int>(signal.ssi_signo));
  claims_.front().Set(static_cast<int>(signal.ssi_signo));
  claims_.pop_front();
  if (claims_.empty()) Await(0);
}

Task<Status> UntilStopped(Task<Status> task, Status if_stopped) {
  StopSignals signals;
  const Promise<Status> end;
  TaskScope running;
  running.Spawn(EndOnSignal(signals, std::move(if_stopped), end));
  running.Spawn(EndWithTask(std::move(task), end));
  co_return co_await end.future();
}

}  // namespace varve
