#include "store/directory/mount.h"

#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <functional>
#include <optional>
#include <sstream>
#include <vector>

#include <absl/algorithm/container.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "store/power_cut.h"

namespace varve {
namespace {

// A line of /proc/self/mountinfo.
struct Mount {
  bool Has(std::string_view option) const { return absl::c_linear_search(options, option); }

  std::string device;  // Such as "8:1".
  std::string point;
  std::string type;
  std::vector<std::string> options;  // The file system's own.
};

std::string ReadMountinfo() {
  std::ostringstream text;
  text << std::ifstream("/proc/self/mountinfo").rdbuf();
  return text.str();
}

std::vector<Mount> ParseMounts(const std::string& mountinfo) {
  std::vector<Mount> mounts;
  for (const auto line : absl::StrSplit(mountinfo, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() < 10) continue;
    mounts.push_back(
        {fields[2], "", fields[fields.size() - 3], absl::StrSplit(fields.back(), ',')});
    absl::CUnescape(fields[4], &mounts.back().point);
  }
  return mounts;
}

// Only its device is known, if it is not listed. A subvolume of Btrfs has a device that no mount
// has, so it is found by its path.
Mount MountOf(const std::vector<Mount>& mounts, dev_t device, std::string_view path = {}) {
  const std::string id = fmt::format("{}:{}", major(device), minor(device));
  Mount nearest{.device = id};
  for (const Mount& mount : mounts) {
    if (mount.device == id) return mount;
    if (mount.type == "btrfs" && mount.point.size() >= nearest.point.size() &&
        path.starts_with((std::filesystem::path(mount.point) / "").native())) {
      nearest = mount;
    }
  }
  return nearest;
}

// The name of its device, such as "sda1".
std::optional<std::filesystem::path> DeviceName(const Mount& mount) {
  std::error_code unknown;
  const auto device = std::filesystem::read_symlink("/sys/dev/block/" + mount.device, unknown);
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

// Its path says that it is for a trial, unless a disk of its own is mounted there.
bool IsTemporary(const std::string& path, uint32_t type, dev_t device) {
  struct stat temporary{};
  const bool is_of_tmp = stat("/tmp", &temporary) == 0 && temporary.st_dev == device;
  return (path.starts_with("/tmp/") || path.starts_with("/dev/shm/")) &&
         (is_of_tmp || type == TMPFS_MAGIC);
}

Status CheckOutlastsPowerCut(std::string_view path, uint32_t type, const Mount& mount) {
  const auto refuse = [path](std::string_view fault, std::string_view remedy) {
    return LosesInPowerCut(fmt::format("{} is on a file system that {}", path, fault), remedy);
  };
  if (type == TMPFS_MAGIC || type == RAMFS_MAGIC) return refuse("is only in memory", "Use a disk");
  if (const auto device = DeviceName(mount); device && type == EXT4_SUPER_MAGIC) {
    if (LacksJournal(*device)) {
      return refuse("has no journal",
                    "Use another disk, or add a journal with `tune2fs -j` and mount it again");
    }
    if (LacksBarriers(*device))
      return refuse("is mounted with nobarrier", "Mount it with `barrier`");
  }
  // Of Btrfs and old XFS, F2FS, JFS and bcachefs.
  for (const char* option :
       {"nobarrier", "fsync_mode=nobarrier", "nointegrity", "journal_flush_disabled"}) {
    if (mount.Has(option)) {
      return refuse(fmt::format("is mounted with {}", option), "Mount it without that");
    }
  }
  return kOk;
}

// A container cannot follow the path of its overlay's upper layer. But an overlay gives that file
// system's totals as its own, and a container's /etc/hosts is usually mounted from the same one.
// Disks of one size can share totals, so it passes if any that matches is safe.
Status CheckUpperLayer(std::string_view path, const struct statfs& overlay,
                       const std::vector<Mount>& mounts) {
  Status verdict = LosesInPowerCut(
      fmt::format("{} is on an overlay whose disk Varve cannot find, and which may be unsafe",
                  path),
      "Use a volume");
  for (const Mount& mount : mounts) {
    // Others may be slow to answer, or be mounted by the question.
    constexpr auto kAsked = std::to_array<std::string_view>(
        {"ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "jfs", "bcachefs", "tmpfs"});
    struct statfs layer{};
    if (!absl::c_linear_search(kAsked, mount.type) || statfs(mount.point.c_str(), &layer) != 0 ||
        layer.f_type == OVERLAYFS_SUPER_MAGIC || layer.f_blocks != overlay.f_blocks ||
        layer.f_files != overlay.f_files) {
      continue;
    }
    verdict = CheckOutlastsPowerCut(path, layer.f_type, mount);
    if (verdict.ok()) break;
  }
  return verdict;
}

// These tools leave a mark at the top of each folder that they copy between machines.
Status CheckNotSynchronised(const File& directory) {
  std::error_code unknown;
  for (auto folder = std::filesystem::canonical(directory.path(), unknown);
       folder.has_relative_path(); folder = folder.parent_path()) {
    for (const char* mark : {".stfolder", ".dropbox.cache", ".sync/ID"}) {
      if (!std::filesystem::exists(folder / mark, unknown)) continue;
      return MakeError(ErrorCode::kInvalid,
                       "{} is in a folder that a tool synchronises, as {} shows, so two machines "
                       "could both create one file: use a folder outside it, NFS or s3://",
                       directory.path(), (folder / mark).native());
    }
  }
  return kOk;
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

}  // namespace

Status CheckMount(const File& directory, bool only_reads) {
  struct statfs file_system{};
  if (fstatfs(directory.fd(), &file_system) != 0) return SystemError("examine", directory.path());
  const auto type = static_cast<uint32_t>(file_system.f_type);
  // Nodes can be writing to NFS through better mounts, and a reader would miss their files.
  if (only_reads && type != NFS_SUPER_MAGIC) return kOk;
  ASSIGN_OR_RETURN(const struct stat status, directory.Stat());
  if (!only_reads) RETURN_IF_ERROR(CheckNotSynchronised(directory));
  return JudgeMount(directory.path(), type, status.st_dev, ReadMountinfo());
}

bool IsOnLocalMount(const File& directory) {
  struct statfs file_system{};
  return fstatfs(directory.fd(), &file_system) == 0 &&
         IsLocal(static_cast<uint32_t>(file_system.f_type));
}

Status JudgeMount(std::string_view path, uint32_t type, dev_t device, std::string_view mountinfo) {
  const auto has =
      std::bind_front(&Mount::Has, MountOf(ParseMounts(std::string(mountinfo)), device));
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
  struct statfs file_system{};
  const Result<struct stat> status = directory.Stat();
  if (!status.ok() || fstatfs(directory.fd(), &file_system) != 0) return false;
  const auto device = DeviceName(MountOf({}, status->st_dev));
  return file_system.f_type == EXT4_SUPER_MAGIC && device && LacksJournal(*device);
}

Status CheckJournal(const File& directory) {
  ASSIGN_OR_RETURN(const bool accepted, AcceptsLossInPowerCut());
  if (accepted) return kOk;
  ASSIGN_OR_RETURN(const struct stat status, directory.Stat());
  struct statfs file_system{};
  if (fstatfs(directory.fd(), &file_system) != 0) return SystemError("examine", directory.path());
  const auto type = static_cast<uint32_t>(file_system.f_type);
  std::error_code unknown;
  const std::string path = std::filesystem::canonical(directory.path(), unknown) / "";
  if (IsTemporary(path, type, status.st_dev)) return kOk;
  const std::vector<Mount> mounts = ParseMounts(ReadMountinfo());
  if (type == OVERLAYFS_SUPER_MAGIC) return CheckUpperLayer(directory.path(), file_system, mounts);
  return CheckOutlastsPowerCut(
      directory.path(), type,
      MountOf(mounts, status.st_dev, type == BTRFS_SUPER_MAGIC ? path : ""));
}

}  // namespace varve
