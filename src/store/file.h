#pragma once

#include <sys/stat.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/types.h"

namespace varve {

// The error for a system call that has just failed: kFull or kUnavailable, with errno's words.
Error SystemError(std::string_view action, std::string_view path);

inline bool IsSameFile(const struct stat& one, const struct stat& other) {
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

// Never blocks: reads the whole range if it is in the page cache.
bool ReadIfResident(int fd, uint64_t offset, std::span<char> out);

// New bytes, if they are few and `read` fills them. Copying more would hold up the other requests
// of a serving thread.
template <std::predicate<std::span<char>> Read>
std::optional<Bytes> FillIfResident(uint64_t size, Read read) {
  if (size > 256 * kKiB) return std::nullopt;
  bool filled = false;
  Bytes bytes = Bytes::Fill(size, [&](char* out) { filled = read(std::span(out, size)); });
  return filled ? std::optional(std::move(bytes)) : std::nullopt;
}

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
  // `folder` ends in "/".
  Result<File> OpenFolderUnlessLink(const std::string& folder) const;
  // Never blocks: opens a file for reads at random places, if the kernel has its name in memory.
  // The result has no path.
  std::optional<File> OpenIfCached(const char* name) const;
  // Never block on a local file system, and are false if the kernel would have to look further than
  // its memory: whether this directory has no such name, and whether its path still leads to it.
  bool IsKnownToLack(const char* name) const;
  bool IsKnownToBeAtPath() const;
  // Succeeds if it exists. Not durable until this directory is synced.
  Status MakeDirectory(const std::string& name) const;
  // The same, and syncs this directory.
  Status MakeDurableDirectory(const std::string& name) const;
  // In no order, and without the names that start with a dot. Call once.
  Result<std::vector<Entry>> Entries() const;

  Result<struct stat> Stat() const;
  bool Deleted() const;
  // Short if the file ends within the range.
  Result<Bytes> Read(uint64_t offset, size_t size) const;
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
