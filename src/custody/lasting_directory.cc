#include "custody/lasting_directory.h"

#include <linux/magic.h>
#include <sys/statfs.h>

#include "store/directory/mount.h"

namespace varve {

Status CheckLasting(const File& directory) {
  struct statfs file_system{};
  if (fstatfs(directory.fd(), &file_system) != 0) return SystemError("statfs", directory.path());
  if (const auto type = static_cast<uint32_t>(file_system.f_type);
      type == OVERLAYFS_SUPER_MAGIC || type == TMPFS_MAGIC || type == RAMFS_MAGIC) {
    return MakeError(
        ErrorCode::kInvalid,
        "{} is in memory or in a container's own layer, and would be lost with it: use a volume",
        directory.path());
  }
  if (IsOnLocalMount(directory)) return kOk;
  return MakeError(ErrorCode::kInvalid, "{} is not on a local file system", directory.path());
}

}  // namespace varve
