// Preloaded into a node, this moves its wall clock and holds back or stops its CLOCK_BOOTTIME, by
// the microseconds in the file that CLOCK_SHIM names. libfaketime deadlocks with jemalloc.

#define _GNU_SOURCE

#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

struct Errors {
  int64_t wall_ahead_us;
  int64_t boottime_behind_us;
  int64_t boottime_stops_at_us;  // Or 0, if it runs on. It is written after the field above.
};

static int (*real_clock)(clockid_t, struct timespec*);
static const volatile struct Errors* errors;

__attribute__((constructor)) static void Load(void) {
  const int file = open(getenv("CLOCK_SHIM"), O_RDONLY);
  errors = mmap(NULL, sizeof *errors, PROT_READ, MAP_SHARED, file, 0);
  if (errors == MAP_FAILED) abort();
  close(file);
  real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

static void Add(struct timespec* time, int64_t us) {
  const int64_t ns = time->tv_sec * 1000000000 + time->tv_nsec + us * 1000;
  *time = (struct timespec){ns / 1000000000, ns % 1000000000};
}

// A node's timers are all on CLOCK_BOOTTIME, and each thread has one.
static __thread struct {
  int timer;
  struct itimerspec setting;
  int64_t behind_us;
} last_set = {.timer = -1};

int timerfd_settime(int timer, int flags, const struct itimerspec* setting,
                    struct itimerspec* old) {
  struct itimerspec moved = *setting;
  if (flags & TFD_TIMER_ABSTIME) {
    last_set = (typeof(last_set)){timer, *setting, errors->boottime_behind_us};
    Add(&moved.it_value, last_set.behind_us);
  }
  return (int)syscall(SYS_timerfd_settime, timer, flags, &moved, old);
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  // The allocator asks before Load has run.
  if (real_clock == NULL) return (int)syscall(SYS_clock_gettime, clock, now);
  int result;
  int64_t stops_at_us;
  int64_t behind_us;
  do {
    stops_at_us = errors->boottime_stops_at_us;
    behind_us = errors->boottime_behind_us;
    result = real_clock(clock, now);
  } while (stops_at_us != errors->boottime_stops_at_us);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) Add(now, errors->wall_ahead_us);
  if (clock == CLOCK_BOOTTIME) Add(now, -behind_us);
  if (clock == CLOCK_BOOTTIME && stops_at_us != 0 &&
      now->tv_sec * 1000000 + now->tv_nsec / 1000 >= stops_at_us) {
    *now = (struct timespec){0};
    Add(now, stops_at_us);
    // The thread's timer may have gone off too early, so it looks again soon.
    const struct itimerspec soon = {.it_value.tv_nsec = 1000000};
    if (last_set.timer >= 0) syscall(SYS_timerfd_settime, last_set.timer, 0, &soon, NULL);
    last_set.behind_us = -1;
    return result;
  }
  // A frozen machine's timer waits for its clock, but this one has gone off during the pause.
  if (last_set.timer >= 0 && last_set.behind_us != errors->boottime_behind_us) {
    const struct itimerspec setting = last_set.setting;
    timerfd_settime(last_set.timer, TFD_TIMER_ABSTIME, &setting, NULL);
  }
  return result;
}

time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != NULL) *result = now.tv_sec;
  return now.tv_sec;
}
