#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <string>
#include <vector>

#include "cache/disk/unit_file.h"
#include "store/file.h"
#include "store/open_files.h"

namespace varve {

// The disk cache's files. Anyone may damage or delete them, or the directory, at any time. Any
// thread may read, and one at a time may do the rest. Calls block unless they say otherwise.
class UnitDirectory {
 public:
  UnitDirectory(std::string path, ClusterId cluster);

  // Makes the directory if it is missing, and locks it. Fails if another node holds it.
  Status Claim();
  // Whether the directory has been deleted, or was never claimed.
  bool Vanished() const;
  // In its file system, if that says.
  std::optional<uint64_t> FreeBytes() const;
  // Also deletes other clusters' units.
  Result<std::vector<Piece>> ListUnits();

  // Nothing if the file is missing or damaged.
  std::optional<Bytes> Read(const Piece& unit, Span wanted);
  // Never blocks: also gives nothing unless the kernel has the file and the range in memory.
  std::optional<Bytes> ReadIfResident(const Piece& unit, Span wanted);
  // The same for a few bytes, into `out`. It reads no more than those, and so cannot check them.
  bool ReadUnchecked(const Piece& unit, Span wanted, char* out);

  Status Write(const Piece& unit, std::string_view bytes);
  void Remove(const Piece& unit);
  Duration CloseDeleted() { return open_files_.CloseDeleted(); }

 private:
  // A zero byte must follow the name.
  bool ReadFileIfResident(std::string_view name, uint64_t offset, std::span<char> out);
  // Null until Claim has succeeded.
  std::shared_ptr<const File> directory() const;

  const std::string path_;
  const ClusterId cluster_;
  OpenFiles open_files_;
  std::shared_mutex removing_;
  mutable std::mutex mutex_;
  std::shared_ptr<const File> directory_;
};

}  // namespace varve
