#include "store/directory/mount_point.h"

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "base/envelope.h"
#include "store/directory/mount_tables.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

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
  const std::string mounted = MountPointOf(place);
  const fs::path note = NoteOf(place);
  const std::string noted = NotedIn(note);

  const auto refuse = [&](const std::string& point, const std::string& sign) {
    return MakeError(ErrorCode::kUnavailable,
                     "{} holds no store, and nothing is mounted on {}, so none was made. Mount the "
                     "volume. If it is gone for good, remove {}",
                     path, point, sign);
  };
  if (is_new) {
    const std::string given = (fs::absolute(path, error) / "").lexically_normal();
    for (const auto& [name, file] : PlannedMounts()) {
      // To follow links on any other volume could hang, if its server is dead.
      const std::string volume = MountPointOf(name);
      if (!place.starts_with(volume) && !given.starts_with(volume)) continue;
      const std::string point = fs::weakly_canonical(name, error) / "";
      if (point.size() > mounted.size() && place.starts_with(point)) {
        return refuse(point, "it from " + file);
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
