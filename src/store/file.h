#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace varve {

// The error for a system call that has just failed: kFull or kUnavailable, with errno's words.
Error SystemError(std::string_view action, std::string_view path);

// An open file or directory. Calls may block unless they say otherwise, and any thread may make
// them. What it creates is private to the owner and the group.
class File {
 public:
  struct Entry {
    std::string name;
    bool is_directory = false;
  };

  // With `create`, first makes the directory and its parents durably if they are missing.
  static Result<File> OpenDirectory(const std::string& path, bool create);

  File(File&& other) noexcept : fd_(std::exchange(other.fd_, -1)), path_(std::move(other.path_)) {}
  File& operator=(File&&) = delete;
  ~File();

  // Opens a path under this directory with open(2)'s flags. Fails with kNotFound if it is missing,
  // unless the flags would create it.
  Result<File> Open(const std::string& name, int flags) const;
  // Never blocks: opens a file for reads at random places, if the kernel has its name in memory.
  std::optional<File> OpenIfCached(const std::string& name) const;
  // Succeeds if it exists. Not durable until this directory is synced.
  Status MakeDirectory(const std::string& name) const;
  // In no order, and without the names that start with a dot. Call once.
  Result<std::vector<Entry>> Entries() const;

  Result<struct stat> Stat() const;
  bool Deleted() const;
  // Short if the file ends within the range.
  Result<Bytes> Read(uint64_t offset, size_t size) const;
  // Never blocks: gives the whole range if it is small and in the page cache.
  std::optional<Bytes> ReadIfResident(uint64_t offset, size_t size) const;
  Status Write(uint64_t offset, std::string_view bytes) const;
  Status Sync() const;

  int fd() const { return fd_; }
  const std::string& path() const { return path_; }

 private:
  File(int fd, std::string path) : fd_(fd), path_(std::move(path)) {}

  int fd_;
  std::string path_;
};

}  // namespace varve
