#include "store/directory/mount.h"

#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <array>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>
#include <sstream>
#include <vector>

#include <absl/algorithm/container.h>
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

// Whether every change to such a file system passes through this kernel, and so its caches.
bool IsLocal(uint32_t type) {
  constexpr uint32_t kBcachefs = 0xca451a4e;
  constexpr uint32_t kJfs = 0x3153464a;
  constexpr uint32_t kZfs = 0x2fc12fc1;
  constexpr auto kLocal = std::to_array<uint32_t>(
      {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC, kBcachefs, kJfs,
       kZfs, TMPFS_MAGIC, RAMFS_MAGIC, OVERLAYFS_SUPER_MAGIC});
  return absl::c_linear_search(kLocal, type);
}

std::string Describe(uint32_t type) {
  switch (type) {
    case FUSE_SUPER_MAGIC:
      return "a FUSE mount";
    case CIFS_SUPER_MAGIC:
    case SMB2_SUPER_MAGIC:
      return "an SMB mount";
    case V9FS_MAGIC:
      return "a 9p mount";
    case CEPH_SUPER_MAGIC:
      return "a CephFS mount";
    default:
      return fmt::format("a file system that Varve does not know (type {:#x})", type);
  }
}

// The file system's own options, or none if the mount is not listed.
std::vector<std::string> OptionsOf(std::string_view mountinfo, dev_t device) {
  const std::string id = fmt::format("{}:{}", major(device), minor(device));
  for (const auto line : absl::StrSplit(std::string(mountinfo), '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() >= 3 && fields[2] == id) return absl::StrSplit(fields.back(), ',');
  }
  return {};
}

}  // namespace

Status CheckMount(const File& directory, bool only_reads) {
  struct statfs file_system{};
  if (fstatfs(directory.fd(), &file_system) != 0) return SystemError("examine", directory.path());
  const auto type = static_cast<uint32_t>(file_system.f_type);
  // Nodes can be writing to NFS through better mounts, and a reader would miss their files.
  if (only_reads && type != NFS_SUPER_MAGIC) return kOk;
  ASSIGN_OR_RETURN(const struct stat status, directory.Stat());
  std::ostringstream mountinfo;
  mountinfo << std::ifstream("/proc/self/mountinfo").rdbuf();
  return JudgeMount(directory.path(), type, status.st_dev, mountinfo.view());
}

bool IsOnLocalMount(const File& directory) {
  struct statfs file_system{};
  return fstatfs(directory.fd(), &file_system) == 0 &&
         IsLocal(static_cast<uint32_t>(file_system.f_type));
}

Status JudgeMount(std::string_view path, uint32_t type, dev_t device, std::string_view mountinfo) {
  const auto has = [options = OptionsOf(mountinfo, device)](std::string_view option) {
    return absl::c_linear_search(options, option);
  };
  if (type == OVERLAYFS_SUPER_MAGIC && (has("volatile") || has("fsync=volatile"))) {
    return MakeError(ErrorCode::kInvalid,
                     "{} is on an overlay that is mounted with `volatile`, which ignores every "
                     "sync, so a power cut would lose acknowledged writes: use a volume",
                     path);
  }
  if (IsLocal(type)) return kOk;
  if (type != NFS_SUPER_MAGIC) {
    return MakeError(
        ErrorCode::kInvalid,
        "{} is on {}, which may report a new file as missing, or let two machines both "
        "create one: use a local file system such as ext4 or XFS, NFS or s3://",
        path, Describe(type));
  }
  // The kernel shows "positive" as "pos". With nocto it lists a folder from its cache, and with
  // softreval it does so when the server is slow.
  if ((has("lookupcache=pos") || has("lookupcache=none")) && !has("nocto") && !has("softreval"))
    return kOk;
  return MakeError(ErrorCode::kInvalid,
                   "{} is on an NFS mount that may report a new file as missing: mount it with "
                   "lookupcache=positive or lookupcache=none, and without nocto or softreval",
                   path);
}

bool IsUnjournalled(const File& directory) {
  const std::optional<std::filesystem::path> device = ExtDevice(directory);
  return device && LacksJournal(*device);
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

}  // namespace varve
