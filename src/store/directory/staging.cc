#include "store/directory/staging.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <ctime>
#include <random>

#include "store/object_id.h"

namespace varve {
namespace {

constexpr const char* kTop = ".tmp/";
constexpr uint64_t kFilesPerFolder = 512;
// Removing a temporary file that is still in use only fails that create, so clocks may be wrong.
constexpr time_t kAbandonedAfterSeconds = 60;

uint64_t RandomStart() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

// Asks for its folders to be placed far apart. Most file systems ignore or refuse this hint.
void SpreadFolders(const File& directory) {
  int flags = 0;
  if (ioctl(directory.fd(), FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_TOPDIR_FL;
  ioctl(directory.fd(), FS_IOC_SETFLAGS, &flags);
}

// The store may be someone's own directory, given by mistake, so this takes only names like ours.
void RemoveAbandoned(const File& parent, const std::string& name, bool folders_too) {
  const Result<File> directory = parent.Open(name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  if (!directory.ok()) return;
  const Result<std::vector<File::Entry>> entries = directory->Entries();
  if (!entries.ok()) return;
  for (const File::Entry& entry : *entries) {
    struct stat status{};
    if (entry.name.size() != 16 || !HexField(entry.name, 0) ||
        fstatat(directory->fd(), entry.name.c_str(), &status, 0) != 0 ||
        std::time(nullptr) - status.st_mtime <= kAbandonedAfterSeconds) {
      continue;
    }
    const bool folder = folders_too && entry.is_directory;
    if (folder) RemoveAbandoned(*directory, entry.name, /*folders_too=*/false);
    unlinkat(directory->fd(), entry.name.c_str(), folder ? AT_REMOVEDIR : 0);
  }
}

}  // namespace

Staging::Staging(const File& root) : root_(root), next_(RandomStart()) {}

Result<Staging::Temporary> Staging::Create() {
  constexpr int kFlags = O_WRONLY | O_CREAT | O_EXCL;
  const uint64_t number = next_++;
  const std::string folder = fmt::format("{}{:016x}/", kTop, number / kFilesPerFolder);
  std::string name = fmt::format("{}{:016x}", folder, number);
  if (Result<File> file = root_.Open(name, kFlags); file.ok()) {
    return Temporary{std::move(name), *std::move(file)};
  }
  // The folder is new, or has been tidied away.
  RETURN_IF_ERROR(MakeFolder(folder));
  ASSIGN_OR_RETURN(File file, root_.Open(name, kFlags));
  return Temporary{std::move(name), std::move(file)};
}

Status Staging::MakeFolder(const std::string& folder) const {
  RETURN_IF_ERROR(root_.MakeDirectory(kTop));
  if (const Result<File> top = root_.Open(kTop, O_RDONLY | O_DIRECTORY); top.ok()) {
    SpreadFolders(*top);
  }
  return root_.MakeDirectory(folder);
}

void Staging::Tidy() const { RemoveAbandoned(root_, kTop, /*folders_too=*/true); }

}  // namespace varve
