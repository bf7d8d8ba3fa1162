#include "store/directory/mount.h"

#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>
#include <sstream>
#include <vector>

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace varve {
namespace {

// The name of the device, such as "sda1", if the directory is on an ext file system.
std::optional<std::filesystem::path> ExtDevice(const File& directory) {
  struct statfs file_system{};
  const Result<struct stat> status = directory.Stat();
  if (!status.ok() || fstatfs(directory.fd(), &file_system) != 0 ||
      file_system.f_type != EXT4_SUPER_MAGIC) {
    return std::nullopt;
  }
  std::error_code unknown;
  const std::filesystem::path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", major(status->st_dev), minor(status->st_dev)), unknown);
  if (unknown) return std::nullopt;
  return device.filename();
}

bool LacksJournal(const std::filesystem::path& device) {
  std::string task;
  std::ifstream("/sys/fs/ext4" / device / "journal_task") >> task;
  // The old ext2 driver, which has the same magic number, has no such file.
  return task.empty() || task == "<none>";
}

// Unlike the list of mounts, this file also shows an option that the superblock makes the default.
bool LacksBarriers(const std::filesystem::path& device) {
  std::ifstream options("/proc/fs/ext4" / device / "options");
  for (std::string option; options >> option;) {
    if (option == "nobarrier") return true;
  }
  return false;
}

// A start of the machine empties /tmp, though not what is mounted under it.
bool IsTemporary(const File& directory) {
  std::error_code unknown;
  const Result<struct stat> status = directory.Stat();
  struct stat temporary{};
  return std::filesystem::canonical(directory.path(), unknown).native().starts_with("/tmp/") &&
         status.ok() && stat("/tmp", &temporary) == 0 && temporary.st_dev == status->st_dev;
}

}  // namespace

Status CheckMount(const File& directory) {
  struct statfs file_system{};
  if (fstatfs(directory.fd(), &file_system) != 0) return SystemError("examine", directory.path());
  if (file_system.f_type == FUSE_SUPER_MAGIC) {
    return MakeError(ErrorCode::kInvalid,
                     "{} is on a FUSE mount, where two machines may both create one file: use a "
                     "local file system, NFS or s3://",
                     directory.path());
  }
  if (file_system.f_type != NFS_SUPER_MAGIC) return kOk;

  ASSIGN_OR_RETURN(const struct stat status, directory.Stat());
  std::ostringstream mountinfo;
  mountinfo << std::ifstream("/proc/self/mountinfo").rdbuf();
  if (LooksUpMissingFiles(mountinfo.str(), status.st_dev)) return kOk;
  return MakeError(ErrorCode::kInvalid,
                   "{} is on an NFS mount that may report a new file as missing: mount it with "
                   "lookupcache=positive or lookupcache=none",
                   directory.path());
}

Status CheckJournal(const File& directory) {
  const char* word = std::getenv("VARVE_ACCEPT_NO_JOURNAL");  // NOLINT(concurrency-mt-unsafe)
  bool accepted = false;
  if (word != nullptr && *word != '\0' && !absl::SimpleAtob(word, &accepted)) {
    return MakeError(ErrorCode::kInvalid, "VARVE_ACCEPT_NO_JOURNAL is {}, not yes or no",
                     Quoted(word));
  }
  const std::optional<std::filesystem::path> device = ExtDevice(directory);
  if (accepted || !device || IsTemporary(directory)) return kOk;
  const auto refuse = [&](std::string_view fault, std::string_view remedy) {
    return MakeError(ErrorCode::kInvalid,
                     "{} is on a file system that {}, where a power cut can lose acknowledged "
                     "writes. Use another disk, or {}. To accept the risk, as for a trial or to "
                     "back up a store that is there, set VARVE_ACCEPT_NO_JOURNAL=yes",
                     directory.path(), fault, remedy);
  };
  if (LacksJournal(*device)) {
    return refuse("has no journal", "add a journal with `tune2fs -j` and mount it again");
  }
  if (LacksBarriers(*device)) return refuse("is mounted with nobarrier", "mount it with `barrier`");
  return kOk;
}

bool LooksUpMissingFiles(std::string_view mountinfo, dev_t device) {
  const std::string id = fmt::format("{}:{}", major(device), minor(device));
  for (const auto line : absl::StrSplit(std::string(mountinfo), '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() < 3 || fields[2] != id) continue;
    // The kernel shows "positive" as "pos".
    return absl::StrContains(fields.back(), "lookupcache=pos") ||
           absl::StrContains(fields.back(), "lookupcache=none");
  }
  return false;
}

}  // namespace varve
