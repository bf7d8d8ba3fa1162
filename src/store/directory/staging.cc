#include "store/directory/staging.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <random>

#include "store/object_id.h"

namespace varve {
namespace {

constexpr const char* kTop = ".tmp/";
constexpr uint64_t kFilesPerFolder = 512;
// A writer that was only paused for this long finds its file gone, and starts again.
constexpr Duration kAbandonedAfter = 60s;
constexpr Duration kSweepInterval = 5s;

bool IsOld(time_t modified, time_t date) {
  return std::chrono::seconds(date - modified) >= kAbandonedAfter;
}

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

}  // namespace

Staging::Staging(const File& root) : root_(root), next_(RandomStart()) {}

Result<Staging::Temporary> Staging::Create() {
  constexpr int kFlags = O_WRONLY | O_CREAT | O_EXCL;
  const uint64_t number = next_++;
  const std::string folder = fmt::format("{}{:016x}/", kTop, number / kFilesPerFolder);
  std::string name = fmt::format("{}{:016x}", folder, number);
  if (Result<File> file = root_.Open(name, kFlags); file.ok()) {
    owner_.Give(*file);
    return Temporary{std::move(name), *std::move(file)};
  }
  // The folder is new, or has been tidied away.
  RETURN_IF_ERROR(MakeFolder(folder));
  ASSIGN_OR_RETURN(File file, root_.Open(name, kFlags));
  owner_.Give(file);
  return Temporary{std::move(name), std::move(file)};
}

Result<struct stat> Staging::Touch() const {
  ASSIGN_OR_RETURN(const File top, root_.Open(kTop, O_RDONLY | O_DIRECTORY));
  if (futimens(top.fd(), nullptr) != 0) return SystemError("touch", top.path());
  return top.Stat();
}

Status Staging::MakeFolder(const std::string& folder) const {
  RETURN_IF_ERROR(root_.MakeDirectory(kTop));
  owner_.GiveFolder(kTop);
  if (const Result<File> top = root_.Open(kTop, O_RDONLY | O_DIRECTORY); top.ok()) {
    SpreadFolders(*top);
  }
  RETURN_IF_ERROR(root_.MakeDirectory(folder));
  owner_.GiveFolder(folder);
  return kOk;
}

void Staging::Tidy(Instant now) {
  if (now < swept_at_ + kSweepInterval) return;
  swept_at_ = now;
  const Sightings earlier = std::exchange(sightings_, {});
  // It counts only once, since that clock may be set back.
  const time_t date = date_.exchange(0);
  Sweep(kTop, [&](const State& state) {
    const auto seen = earlier.find(state);
    const Instant since = sightings_[state] = seen == earlier.end() ? now : seen->second;
    return now >= since + kAbandonedAfter || IsOld(state.second, date);
  });
}

void Staging::RemoveOld() const {
  const Result<struct stat> now = Touch();
  if (!now.ok()) return;
  Sweep(kTop, [&](const State& state) { return IsOld(state.second, now->st_mtime); });
}

// The store may be someone's own directory, given by mistake, so this takes only names like ours.
void Staging::Sweep(const std::string& folder,
                    absl::FunctionRef<bool(const State&)> abandoned) const {
  const Result<File> directory = root_.OpenFolderUnlessLink(folder);
  if (!directory.ok()) return;
  const Result<std::vector<File::Entry>> entries = directory->Entries();
  if (!entries.ok()) return;
  for (const File::Entry& entry : *entries) {
    struct stat status{};
    if (entry.name.size() != 16 || !HexField(entry.name, 0) ||
        fstatat(directory->fd(), entry.name.c_str(), &status, 0) != 0) {
      continue;
    }
    const bool is_folder = folder == kTop && entry.is_directory;
    if (is_folder) Sweep(folder + entry.name + '/', abandoned);
    if (!abandoned({folder + entry.name, status.st_mtime})) continue;
    unlinkat(directory->fd(), entry.name.c_str(), is_folder ? AT_REMOVEDIR : 0);
  }
}

}  // namespace varve
