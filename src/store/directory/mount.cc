#include "store/directory/mount.h"

#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <fstream>
#include <sstream>
#include <vector>

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

namespace varve {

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

bool LacksJournal(const File& directory) {
  const Result<struct stat> status = directory.Stat();
  if (!status.ok()) return false;
  std::error_code unknown;
  const std::filesystem::path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", major(status->st_dev), minor(status->st_dev)), unknown);
  std::string task;
  std::ifstream("/sys/fs/ext4" / device.filename() / "journal_task") >> task;
  return task == "<none>";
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
