#include "net/stop_signals.h"

#include <sys/signalfd.h>

#include <csignal>

namespace varve {

StopSignals::StopSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  Attach(Descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK)), 0);
}

Future<int> StopSignals::Next() {
  Await(EPOLLIN);
  return claims_.emplace_back().future();
}

void StopSignals::OnReady(uint32_t /*events*/) {
  signalfd_siginfo signal{};
  if (read(descriptor().number(), &signal, sizeof(signal)) != sizeof(signal)) return;
  claims_.front().Set(static_cast<int>(signal.ssi_signo));
  claims_.pop_front();
  if (claims_.empty()) Await(0);
}

}  // namespace varve
