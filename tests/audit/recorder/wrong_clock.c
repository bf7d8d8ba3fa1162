// Preloaded into a node, this moves its wall clock by AUDIT_CLOCK_ERROR seconds.
// libfaketime would do, but it cannot start beside jemalloc.

#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long error_seconds;

__attribute__((constructor)) static void read_error(void) {
  error_seconds = atol(getenv("AUDIT_CLOCK_ERROR"));
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    time->tv_sec += error_seconds;
  }
  return result;
}
