// Preloaded into a node. While a file named DIRECTORY.hung exists, calls on anything in that cache
// directory hang, and nothing in it is in the page cache.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_hung(int fd) {
  char link[32], path[PATH_MAX] = "", flag[PATH_MAX + 8];
  snprintf(link, sizeof(link), "/proc/self/fd/%d", fd);
  const char* units = readlink(link, path, sizeof(path) - 1) > 0 ? strstr(path, "/units") : NULL;
  if (units == NULL) return 0;
  snprintf(flag, sizeof(flag), "%.*s.hung", (int)(units - path), path);
  return access(flag, F_OK) == 0;
}

static int ready(int fd) {
  while (is_hung(fd)) usleep(10000);
  return fd;
}

int openat(int directory, const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = va_arg(rest, int);
  va_end(rest);
  return (int)syscall(SYS_openat, ready(directory), name, flags, mode);
}

int fstatfs(int fd, struct statfs* info) { return (int)syscall(SYS_fstatfs, ready(fd), info); }

int flock(int fd, int operation) { return (int)syscall(SYS_flock, ready(fd), operation); }

int unlinkat(int directory, const char* name, int flags) {
  return (int)syscall(SYS_unlinkat, ready(directory), name, flags);
}

ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  return syscall(SYS_pread64, ready(fd), bytes, size, offset);
}

ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  return syscall(SYS_pwrite64, ready(fd), bytes, size, offset);
}

// The node calls this only with RWF_NOWAIT.
ssize_t preadv2(int fd, const struct iovec* ranges, int count, off_t offset, int flags) {
  if (!is_hung(fd)) return syscall(SYS_preadv2, fd, ranges, count, offset, 0, flags);
  errno = EAGAIN;
  return -1;
}
