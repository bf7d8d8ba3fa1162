// What was synced is noted beside the disk, by inode: a directory's entries, or a file's size and a
// link that keeps its bytes. Files only grow, so the size says which bytes.
#include "fake_disk.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>
#include <string>

namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDiskName = "/fake-disk";

bool dies_at_failure = false;

fs::path NotesOf(const std::string& disk) { return disk + ".synced"; }

std::string InodeOf(const fs::path& path) {
  struct stat status{};
  stat(path.c_str(), &status);
  return std::to_string(status.st_ino);
}

std::set<std::string> LinesOf(std::istream&& text) {
  std::set<std::string> lines;
  for (std::string line; std::getline(text, line);) lines.insert(line);
  return lines;
}

// Less those that a failed sync has `dropped`.
std::string Entries(const fs::path& directory, const std::set<std::string>& dropped = {}) {
  std::ostringstream entries;
  DIR* stream = opendir(directory.c_str());
  while (const dirent* entry = readdir(stream)) {  // NOLINT(concurrency-mt-unsafe): its own stream.
    const std::string name = entry->d_name;
    if (name == "." || name == "..") continue;
    const std::string line =
        (entry->d_type == DT_DIR ? "1 " : "0 ") + std::to_string(entry->d_ino) + ' ' + name;
    if (!dropped.contains(line)) entries << line << '\n';
  }
  closedir(stream);
  return entries.str();
}

// The note appears in one step, so a process that is killed meanwhile has not synced.
void NoteSynced(const fs::path& notes, const fs::path& path) {
  fs::create_directory(notes);
  const int lock = open(notes.c_str(), O_RDONLY | O_CLOEXEC);
  flock(lock, LOCK_EX);
  const std::string note = notes / InodeOf(path);
  if (fs::is_directory(path)) {
    std::ofstream(notes / "draft") << Entries(path, LinesOf(std::ifstream(note + ".dropped")));
  } else {
    linkat(AT_FDCWD, path.c_str(), AT_FDCWD, (note + ".bytes").c_str(), AT_SYMLINK_FOLLOW);
    std::ofstream(notes / "draft") << fs::file_size(path);
  }
  fs::rename(notes / "draft", note);
  close(lock);
}

// Whether this sync of a directory is one that was set to fail.
bool Fails(const fs::path& notes, const fs::path& directory) {
  const std::string note = notes / InodeOf(directory);
  if (!fs::remove(note + ".failing")) return false;
  const std::string unsynced = Entries(directory, LinesOf(std::ifstream(note)));
  std::ofstream(note + ".dropped", std::ios::app) << unsynced;
  // Held open, a removed directory's inode is not used again, so a new one makes a new entry.
  for (const auto& entry : fs::directory_iterator(directory)) {
    std::ignore = open(entry.path().c_str(), O_PATH | O_CLOEXEC);
  }
  return true;
}

// Empty for a path that is not on a fake disk.
fs::path NotesFor(const std::string& path) {
  const size_t disk = (path + '/').find(std::string(kDiskName) + '/');
  return disk == std::string::npos ? fs::path() : NotesOf(path.substr(0, disk + kDiskName.size()));
}

// Empties `directory`, and keeps each folder that was in it, so that its inode can come back.
void SetFoldersAside(const fs::path& notes, const fs::path& directory) {
  for (const fs::path& entry : std::set<fs::path>(fs::directory_iterator(directory), {})) {
    if (fs::is_directory(fs::symlink_status(entry))) {
      SetFoldersAside(notes, entry);
      fs::rename(entry, notes / (InodeOf(entry) + ".folder"));
    } else {
      fs::remove(entry);
    }
  }
}

void Rebuild(const fs::path& notes, const std::string& inode, const fs::path& directory) {
  if (const fs::path kept = notes / (inode + ".folder"); fs::exists(kept)) {
    fs::rename(kept, directory);
  }
  fs::create_directory(directory);
  std::ifstream entries(notes / inode);
  bool is_directory = false;
  for (std::string child, name; entries >> is_directory >> child >> name;) {
    size_t size = 0;
    if (is_directory) {
      Rebuild(notes, child, directory / name);
    } else if (std::ifstream(notes / child) >> size) {
      // It keeps its inode, as a folder does. A copy would look like a store that was moved.
      fs::create_hard_link(notes / (child + ".bytes"), directory / name);
      fs::resize_file(directory / name, size);
    } else {
      std::ofstream(directory / name).flush();
    }
  }
}

}  // namespace

extern "C" int fsync(int fd) {
  const fs::path handle = "/proc/self/fd/" + std::to_string(fd);
  const fs::path notes = NotesFor(fs::read_symlink(handle));
  if (notes.empty()) return static_cast<int>(syscall(SYS_fsync, fd));
  if (Fails(notes, handle)) {
    if (dies_at_failure) _exit(0);
    errno = EIO;
    return -1;
  }
  NoteSynced(notes, handle);
  return 0;
}

extern "C" void FailNextSync(const char* directory) {
  std::ofstream(NotesFor(directory) / (InodeOf(directory) + ".failing")).flush();
}

extern "C" void DieAtFailedSync() { dies_at_failure = true; }

extern "C" int fdatasync(int fildes) { return fsync(fildes); }

extern "C" void CutPower(const char* fake_disk) {
  const fs::path notes = NotesOf(fake_disk);
  const std::string root = InodeOf(fake_disk);
  fs::create_directory(notes);
  SetFoldersAside(notes, fake_disk);
  Rebuild(notes, root, fake_disk);

  fs::remove_all(notes);
  NoteSynced(notes, fake_disk);
  for (const auto& survivor : fs::recursive_directory_iterator(fake_disk)) {
    NoteSynced(notes, survivor);
  }
}
