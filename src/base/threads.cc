#include "base/threads.h"

#include <linux/sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <future>
#include <thread>
#include <tuple>

namespace varve {
namespace {

constexpr int kNicenessAhead = -10;

// As sched_setattr(2) gives it. The C library has neither, and the kernel's header clashes with it.
struct SchedAttr {
  uint32_t size = sizeof(SchedAttr);
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

}  // namespace

void GoAheadOfOtherThreads() {
  std::ignore = nice(kNicenessAhead);  // Linux gives each thread its own.
  const SchedAttr wanted{
      .flags = SCHED_FLAG_KEEP_POLICY, .nice = getpriority(PRIO_PROCESS, 0), .runtime_ns = 200'000};
  syscall(SYS_sched_setattr, 0, &wanted, 0);
}

// glibc's pthread_detach reads the thread's stack after it has let the thread free it, so the
// thread must not end before that call has. See journal/bugs/crash-in-detach.md.
void RunDetached(Callback work) {
  std::promise<void> detached;
  std::thread([work = std::move(work), may_end = detached.get_future()]() mutable {
    work();
    may_end.wait();
  }).detach();
  detached.set_value();
}

}  // namespace varve
