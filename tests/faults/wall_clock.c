// Preloaded into a node, this adds the microseconds in the file WALL_CLOCK_ERROR to its wall clock,
// and leaves its other clocks alone. libfaketime would do, but it deadlocks with jemalloc.

#define _GNU_SOURCE

#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int (*real_clock)(clockid_t, struct timespec*);
static const volatile int64_t* error_us;

__attribute__((constructor)) static void Load(void) {
  const int file = open(getenv("WALL_CLOCK_ERROR"), O_RDONLY);
  error_us = mmap(NULL, sizeof *error_us, PROT_READ, MAP_SHARED, file, 0);
  if (error_us == MAP_FAILED) abort();
  close(file);
  real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  // The allocator asks before Load has run.
  if (real_clock == NULL) return (int)syscall(SYS_clock_gettime, clock, now);
  const int result = real_clock(clock, now);
  if (clock == CLOCK_REALTIME) {
    const int64_t us = now->tv_sec * 1000000 + now->tv_nsec / 1000 + *error_us;
    *now = (struct timespec){us / 1000000, us % 1000000 * 1000};
  }
  return result;
}

time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != NULL) *result = now.tv_sec;
  return now.tv_sec;
}
