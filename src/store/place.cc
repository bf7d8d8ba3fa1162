#include "store/place.h"

#include <sys/utsname.h>

#include <filesystem>

#include <absl/strings/strip.h>

#include "base/envelope.h"
#include "store/file.h"
#include "store/s3/settings.h"

namespace varve {
namespace {

Result<StorePlace> PlaceOfFile(const std::filesystem::path& path) {
  struct stat status{};
  utsname machine{};
  std::error_code failure;
  const std::string whole = std::filesystem::absolute(path, failure).lexically_normal();
  if (failure || stat(path.c_str(), &status) != 0 || uname(&machine) != 0) {
    return SystemError("stat", path.native());
  }
  return StorePlace{Checksum(machine.nodename + whole), status.st_ino};
}

std::string Variable(const char* name) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing sets any.
  return std::string(absl::NullSafeStringView(std::getenv(name)));
}

}  // namespace

Task<Result<std::optional<StorePlace>>> FindPlace(Store& store, std::string url,
                                                  std::string object) {
  if (!url.starts_with("s3://")) {
    const std::filesystem::path directory = std::string(absl::StripPrefix(url, "file://"));
    CO_ASSIGN_OR_RETURN(const StorePlace place, PlaceOfFile(directory / object));
    co_return place;
  }
  CO_ASSIGN_OR_RETURN(const S3Settings settings, S3Settings::Parse(url, Variable));
  const NameRange range(object.substr(0, object.size() - 1), object);
  CO_ASSIGN_OR_RETURN(const auto listed, co_await store.List("", range, Lane::kClient));
  if (listed.empty() || listed.back().name != object) co_return std::nullopt;
  const uint64_t key = Checksum(settings.bucket + "/" + settings.prefix);
  const Timestamp date = listed.back().modified.value_or(Timestamp{});
  co_return StorePlace{Checksum(settings.host, key), Checksum(std::to_string(date.value), key)};
}

}  // namespace varve
