#pragma once

#include <sys/stat.h>

#include <initializer_list>
#include <string>

#include <fmt/format.h>

namespace varve {

// Whether the path names a pipe or a device, which cannot be read again.
inline bool IsPipe(const std::string& path) {
  struct stat state{};
  return stat(path.c_str(), &state) == 0 && !S_ISREG(state.st_mode) && !S_ISDIR(state.st_mode);
}

// Changes whenever one of the files does. Empty if one is a pipe, which cannot be read again.
inline std::string StampOfFiles(std::initializer_list<std::string> files) {
  std::string stamp;
  for (const std::string& file : files) {
    struct stat state{};
    if (stat(file.c_str(), &state) != 0) continue;
    if (!S_ISREG(state.st_mode)) return {};
    stamp += fmt::format("{} {} {}.{};", state.st_ino, state.st_size, state.st_ctim.tv_sec,
                         state.st_ctim.tv_nsec);
  }
  return stamp;
}

}  // namespace varve
