#include "base/short_slices.h"

#include <linux/sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace varve {
namespace {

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

void AskForShortSlices() {
  const SchedAttr wanted{
      .flags = SCHED_FLAG_KEEP_POLICY, .nice = getpriority(PRIO_PROCESS, 0), .runtime_ns = 200'000};
  syscall(SYS_sched_setattr, 0, &wanted, 0);
}

}  // namespace varve
