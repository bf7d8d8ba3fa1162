#include "store/place.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <filesystem>
#include <fstream>

#include <absl/strings/strip.h>

#include "base/envelope.h"
#include "store/directory/mount.h"
#include "store/file.h"
#include "store/s3/settings.h"

namespace varve {
namespace {

// Unset for a bucket.
std::optional<std::filesystem::path> DirectoryOf(const std::string& url) {
  if (url.starts_with("s3://")) return std::nullopt;
  return std::string(absl::StripPrefix(url, "file://"));
}

// Linux gives the namespace of the machine's own name a fixed inode.
bool HasMachinesOwnName() {
  constexpr ino_t kFirstNamespace = 0xeffffffe;
  struct stat status{};
  return stat("/proc/self/ns/uts", &status) == 0 && status.st_ino == kFirstNamespace;
}

std::optional<StoreHost> HostOf(const File& directory, const utsname& machine) {
  const Result<std::string> boot = ReadBootId();
  if (!HasMachinesOwnName() || !boot.ok() || !IsOnLocalMount(directory)) return std::nullopt;
  return StoreHost{Checksum(machine.nodename), Checksum(*boot)};
}

Result<Site> SiteOfFile(const std::filesystem::path& folder, const std::string& object) {
  const std::filesystem::path path = folder / object;
  struct statx status{};
  utsname machine{};
  std::error_code failure;
  const std::string whole = std::filesystem::absolute(path, failure).lexically_normal();
  if (failure || statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0 ||
      uname(&machine) != 0) {
    return SystemError("stat", path.native());
  }
  ASSIGN_OR_RETURN(const File directory, File::OpenDirectory(folder, /*create=*/false));
  ASSIGN_OR_RETURN(const struct stat of_folder, directory.Stat());
  std::optional<Timestamp> made;
  if ((status.stx_mask & STATX_BTIME) != 0) {
    made = Timestamp{} + status.stx_btime.tv_sec * 1s + status.stx_btime.tv_nsec / 1000 * 1us;
  }
  return Site{{Checksum(machine.nodename + whole), status.stx_ino},
              HostOf(directory, machine),
              StoreFolder{of_folder.st_ino, made}};
}

}  // namespace

Result<std::string> ReadBootId() {
  constexpr const char* kPath = "/proc/sys/kernel/random/boot_id";
  std::string boot;
  if (!(std::ifstream(kPath) >> boot)) return SystemError("read", kPath);
  return boot;
}

Task<Result<Site>> Locate(Store& store, std::string url, std::string object) {
  if (const auto directory = DirectoryOf(url)) co_return SiteOfFile(*directory, object);
  CO_ASSIGN_OR_RETURN(const S3Settings settings, S3Settings::Parse(url));
  const NameRange range(object.substr(0, object.size() - 1), object);
  CO_ASSIGN_OR_RETURN(const auto listed, co_await store.List("", range, Lane::kClient));
  if (listed.empty() || listed.back().name != object) {
    co_return MakeError(ErrorCode::kNotFound,
                        "the store does not list its object `{}`, as when a drive is away, so this "
                        "node cannot tell it from a copy",
                        object);
  }
  const uint64_t key = Checksum(settings.bucket + "/" + settings.prefix);
  const Timestamp date = listed.back().modified.value_or(Timestamp{});
  co_return Site{{Checksum(settings.host, key), Checksum(std::to_string(date.value), key)}};
}

}  // namespace varve
