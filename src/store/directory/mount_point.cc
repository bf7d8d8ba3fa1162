#include "store/directory/mount_point.h"

#include <mntent.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <memory>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "base/envelope.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

// The deepest mount point in a table like /etc/fstab that `path` lies under. Both end in "/".
std::string MountPointOf(const std::string& path, const char* table) {
  std::string deepest = "/";
  const std::unique_ptr<FILE, int (*)(FILE*)> file(setmntent(table, "re"), endmntent);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): one thread opens stores.
  while (const mntent* entry = file ? getmntent(file.get()) : nullptr) {
    const std::string point = (fs::path(entry->mnt_dir) / "").lexically_normal();
    if (path.starts_with(point) && point.size() > deepest.size()) deepest = point;
  }
  return deepest;
}

// Where a unit of systemd mounts its volume, ending in "/". Empty for any other file.
std::string MountPointIn(const fs::path& unit) {
  std::string point;
  if (unit.extension() != ".mount") return point;
  std::ifstream file(unit);
  for (std::string line; std::getline(file, line);) {
    const std::pair<std::string, std::string> setting =
        absl::StrSplit(line, absl::MaxSplits('=', 1));
    if (absl::StripAsciiWhitespace(setting.first) != "Where") continue;
    const std::string where(absl::StripAsciiWhitespace(setting.second));
    point = (fs::path(where) / "").lexically_normal();
  }
  return point;
}

// The file that says which mount point the store at `path` was last under. Empty for a user with no
// home.
fs::path NoteOf(const std::string& path) {
  // NOLINTBEGIN(concurrency-mt-unsafe): nothing sets any.
  const char* state = std::getenv("XDG_STATE_HOME");
  const char* home = std::getenv("HOME");
  // NOLINTEND(concurrency-mt-unsafe)
  const std::string name = fmt::format("varve/mounts/{:016x}", Checksum(path));
  if (state != nullptr && *state == '/') return fs::path(state) / name;
  return home == nullptr ? fs::path() : fs::path(home) / ".local/state" / name;
}

std::string NotedIn(const fs::path& note) {
  std::string point = "/";
  std::getline(std::ifstream(note), point);
  return point;
}

bool HoldsNothing(const fs::path& path) {
  std::error_code missing;
  return std::ranges::all_of(fs::directory_iterator(path, missing), [](const auto& entry) {
    return entry.path().filename().native().starts_with('.');
  });
}

}  // namespace

Status CheckVolumeIsMounted(const std::string& path) {
  std::error_code error;
  const std::string place = fs::weakly_canonical(fs::absolute(path, error), error) / "";
  const bool is_new = HoldsNothing(place);  // First, since looking sets off an automount.
  const std::string mounted = MountPointOf(place, "/proc/self/mounts");
  const fs::path note = NoteOf(place);
  const std::string noted = NotedIn(note);

  const auto refuse = [&](const std::string& point, const std::string& sign) {
    return MakeError(ErrorCode::kUnavailable,
                     "{} holds no store, and nothing is mounted on {}, so none was made. Mount the "
                     "volume. If it is gone for good, remove {}",
                     path, point, sign);
  };
  if (is_new) {
    // The table may name the mount point by the same link as `path` does.
    const std::string given = (fs::absolute(path, error) / "").lexically_normal();
    for (const std::string& name : {place, given}) {
      const std::string listed = fs::weakly_canonical(MountPointOf(name, "/etc/fstab"), error) / "";
      if (listed.size() > mounted.size() && place.starts_with(listed)) {
        return refuse(listed, "it from /etc/fstab");
      }
    }
    for (const auto& unit : fs::directory_iterator("/etc/systemd/system", error)) {
      const std::string point = MountPointIn(unit);
      if (point.size() > mounted.size() && place.starts_with(point)) {
        return refuse(point, unit.path());
      }
    }
    if (noted.size() > mounted.size()) return refuse(noted, note);
    // Another store's note may name a mount that only its process had, such as a service's private
    // /tmp. So it counts only if it names an empty folder.
    for (const auto& other : fs::directory_iterator(note.parent_path(), error)) {
      const std::string point = NotedIn(other);
      if (point.size() > mounted.size() && place.starts_with(point) && HoldsNothing(point)) {
        return refuse(point, other.path());
      }
    }
  }
  if (noted != mounted && !note.empty()) {
    // A user who cannot write there still has /etc/fstab.
    fs::create_directories(note.parent_path(), error);
    std::ofstream(note) << mounted << '\n';
  }
  return kOk;
}

}  // namespace varve
