#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "store/directory/staging.h"
#include "store/file.h"
#include "store/open_files.h"
#include "store/store.h"
#include "store/store_clock.h"

namespace varve {

// Objects as files under one directory that many processes share, by rule O1. The contracts are
// Store's, but calls block. Any thread may call.
class Directory {
 public:
  // `unjournalled` is as IsUnjournalled says, unless it is given. `only_reads` is StoreOptions'.
  explicit Directory(File root, std::optional<bool> unjournalled = {}, bool only_reads = false);

  // Waits for a turn, and says how many of the bytes that are left to write in it.
  using Pace = std::function<size_t(size_t left)>;

  Status Create(const std::string& name, std::string_view bytes, Lane lane, const Pace& pace = {});
  Result<bool> Exists(const std::string& name);
  // Never blocks. If it is true, Exists would have been false.
  bool IsKnownAbsent(const std::string& name);
  Result<Bytes> Get(const std::string& name, const GetOptions& options);
  // Never blocks: gives a range of a table or a blob that is open and in the page cache.
  std::optional<Bytes> GetIfResident(const std::string& name, const GetOptions& options);
  bool GetIfResident(std::string_view name, uint64_t offset, std::span<char> out) {
    return open_files_.ReadIfResident(name, offset, out);
  }
  Result<std::vector<ObjectInfo>> List(const std::string& prefix, const NameRange& range) const;
  Status Delete(const std::vector<std::string>& names);

  // The file system's, as it stamps new files.
  const StoreClock& clock() const { return clock_; }

  // Gives back the space of deleted objects, and of temporary files whose writer died. Says when
  // to call again.
  Duration Tidy(Instant now);

 private:
  // Makes `directory` ("" or ending in "/") exist, and the path to it survive a power cut.
  Status Establish(const std::string& directory);
  Result<File> OpenFolder(const std::string& directory);
  // Makes the name of an object that was found by looking survive a power cut.
  Status MakeDurable(const std::string& name, const File& object);
  // From a file that has just been stamped.
  void SetClock(Duration asked_at, const Result<struct stat>& touched);
  void ReadClock();
  Status Publish(const std::string& temporary, const std::string& name) const;
  Status CheckIsAtPath() const;
  void RemoveEmptyFoldersBefore(const std::string& folder) const;
  Result<std::shared_ptr<const File>> OpenObject(const std::string& name);
  Status ListInto(const std::string& prefix, const NameRange& range,
                  std::vector<ObjectInfo>& objects) const;

  const File root_;
  const bool only_reads_;
  const bool read_only_;
  const bool local_;
  const bool unjournalled_;
  Staging staging_{root_};
  OpenFiles open_files_;
  StoreClock clock_;
  std::mutex mutex_;
  absl::flat_hash_set<std::string> established_;
};

}  // namespace varve
