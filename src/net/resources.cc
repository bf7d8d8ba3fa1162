#include "net/resources.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>

#include <algorithm>

#include "net/descriptor.h"

namespace varve {

size_t UsableCores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return std::max(CPU_COUNT(&cores), 1);
}

size_t RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const auto last = static_cast<int>(std::min<rlim_t>(limit.rlim_cur, 65'536)) - 1;
  const Descriptor highest(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last));
  return limit.rlim_cur;
}

size_t FitStrangers(size_t wanted) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<size_t>(limit.rlim_max / 24, 1, wanted);
}

}  // namespace varve
