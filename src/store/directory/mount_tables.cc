#include "store/directory/mount_tables.h"

#include <mntent.h>

#include <filesystem>
#include <fstream>
#include <memory>
#include <sstream>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

namespace varve {
namespace {

namespace fs = std::filesystem;

std::string AsFolder(const std::string& path) { return (fs::path(path) / "").lexically_normal(); }

// The mount points in a table like /etc/fstab.
std::vector<std::string> PointsIn(const char* table) {
  std::vector<std::string> points;
  const std::unique_ptr<FILE, int (*)(FILE*)> file(setmntent(table, "re"), endmntent);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): one thread opens stores.
  while (const mntent* entry = file ? getmntent(file.get()) : nullptr) {
    points.push_back(AsFolder(entry->mnt_dir));
  }
  return points;
}

// Does nothing unless `path` is a mount unit, or a drop-in of one.
void AddUnit(const fs::path& path, std::vector<PlannedMount>& mounts) {
  const bool drops_in =
      path.extension() == ".conf" && path.parent_path().native().ends_with(".mount.d");
  if (path.extension() != ".mount" && path.extension() != ".automount" && !drops_in) return;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    const std::pair<std::string, std::string> setting =
        absl::StrSplit(line, absl::MaxSplits('=', 1));
    if (absl::StripAsciiWhitespace(setting.first) != "Where") continue;
    mounts.push_back({AsFolder(std::string(absl::StripAsciiWhitespace(setting.second))), path});
  }
}

// A map of autofs. In a master map, the key "/-" names a map whose own keys are mount points.
void AddMap(const fs::path& path, bool is_master, std::vector<PlannedMount>& mounts) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::string key;
    std::string map;
    std::istringstream(line) >> key >> map;
    if (is_master && key == "/-") {
      AddMap(fs::path("/etc") / std::string(absl::StripPrefix(map, "file:")), false, mounts);
    } else if (key.starts_with('/')) {
      mounts.push_back({AsFolder(key), path});
    }
  }
}

}  // namespace

std::string MountPointOf(const std::string& path) {
  std::string deepest = "/";
  for (const std::string& point : PointsIn("/proc/self/mounts")) {
    if (path.starts_with(point) && point.size() > deepest.size()) deepest = point;
  }
  return deepest;
}

std::vector<PlannedMount> PlannedMounts() {
  std::vector<PlannedMount> mounts;
  for (std::string& point : PointsIn("/etc/fstab")) {
    mounts.push_back({std::move(point), "/etc/fstab"});
  }
  std::error_code missing;
  // Distributions ship units that are never used, such as tmp.mount. One that is enabled has a link
  // in these folders.
  for (const char* folder : {"/etc/systemd/system", "/run/systemd/system", "/run/systemd/generator",
                             "/usr/local/lib/systemd/system"}) {
    fs::recursive_directory_iterator file(folder, fs::directory_options::skip_permission_denied,
                                          missing);
    for (; file != fs::end(file); file.increment(missing)) AddUnit(*file, mounts);
  }
  AddMap("/etc/auto.master", true, mounts);
  for (const auto& file : fs::directory_iterator("/etc/auto.master.d", missing)) {
    if (file.path().extension() == ".autofs") AddMap(file, true, mounts);
  }
  return mounts;
}

}  // namespace varve
