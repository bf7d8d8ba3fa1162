#include "cache/disk/unit_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/statvfs.h>
#include <unistd.h>

namespace varve {

UnitDirectory::UnitDirectory(std::string path, ClusterId cluster)
    : path_(std::move(path)), cluster_(cluster) {}

Status UnitDirectory::Claim() {
  ASSIGN_OR_RETURN(File directory, File::OpenDirectory(path_ + "/units", true));
  if (flock(directory.fd(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return SystemError("lock", directory.path());
    return MakeError(ErrorCode::kInvalid,
                     "another node is using the cache directory {}: give each its own --cache-dir",
                     path_);
  }
  auto claimed = std::make_shared<const File>(std::move(directory));
  const std::lock_guard lock(mutex_);
  directory_.swap(claimed);
  return kOk;
}

bool UnitDirectory::Vanished() const { return !directory() || directory()->Deleted(); }

std::optional<uint64_t> UnitDirectory::FreeBytes() const {
  struct statvfs status{};
  if (!directory() || fstatvfs(directory()->fd(), &status) != 0 || status.f_blocks == 0)
    return std::nullopt;
  return status.f_bavail * status.f_frsize;
}

Result<std::vector<Piece>> UnitDirectory::ListUnits() {
  ASSIGN_OR_RETURN(const std::vector<File::Entry> entries, directory()->Entries());
  std::vector<Piece> units;
  for (const File::Entry& entry : entries) {
    if (const std::optional<Piece> unit = ParseUnitName(cluster_, entry.name)) {
      units.push_back(*unit);
    } else if (entry.name.ends_with(kUnitSuffix)) {
      unlinkat(directory()->fd(), entry.name.c_str(), 0);
    }
  }
  return units;
}

std::optional<Bytes> UnitDirectory::Read(const Piece& unit, Span wanted) {
  const std::string name = UnitName(cluster_, unit);
  const auto file = open_files_.Open(*directory(), name);
  if (!file.ok()) return std::nullopt;
  const Span span = PagesOf(unit, wanted);
  const Result<Bytes> pages = (*file)->Read(span.offset, span.size);
  return pages.ok() ? FromPages(name, pages->view(), wanted) : std::nullopt;
}

std::optional<Bytes> UnitDirectory::ReadIfResident(const Piece& unit, Span wanted) {
  const std::string name = UnitName(cluster_, unit);
  const Span span = PagesOf(unit, wanted);
  const std::optional<Bytes> pages = FillIfResident(
      span.size, [&](std::span<char> out) { return ReadFileIfResident(name, span.offset, out); });
  return pages ? FromPages(name, pages->view(), wanted) : std::nullopt;
}

bool UnitDirectory::ReadUnchecked(const Piece& unit, Span wanted, char* out) {
  NameBuffer name;
  std::array<char, 32 * kKiB> buffer;  // NOLINT(*-member-init)
  const Span extent = ExtentOf(wanted);
  if (extent.size > buffer.size() ||
      !ReadFileIfResident(UnitName(cluster_, unit, name), extent.offset,
                          {buffer.data(), extent.size})) {
    return false;
  }
  FromExtent({buffer.data(), extent.size}, wanted, out);
  return true;
}

bool UnitDirectory::ReadFileIfResident(std::string_view name, uint64_t offset,
                                       std::span<char> out) {
  if (open_files_.ReadIfResident(name, offset, out)) return true;
  // A large cache has far more files than may be kept open.
  const std::shared_lock no_removal(removing_, std::try_to_lock);
  if (!no_removal) return false;
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage)
  std::optional<File> file = directory()->OpenIfCached(name.data());
  if (!file || !varve::ReadIfResident(file->fd(), offset, out)) return false;
  open_files_.KeepIfRoom(name, *std::move(file));
  return true;
}

Status UnitDirectory::Write(const Piece& unit, std::string_view bytes) {
  const std::string name = UnitName(cluster_, unit);
  ASSIGN_OR_RETURN(const File file, directory()->Open(name, O_WRONLY | O_CREAT | O_TRUNC));
  return file.Write(0, ToPages(name, bytes));
}

void UnitDirectory::Remove(const Piece& unit) {
  if (!directory()) return;
  const std::string name = UnitName(cluster_, unit);
  // Whoever lets go of a deleted file last waits for the disk. So this holds it until readers that
  // must not block have done with it.
  const Result<File> held = directory()->Open(name, O_PATH);
  unlinkat(directory()->fd(), name.c_str(), 0);
  const std::lock_guard readers_done(removing_);
  open_files_.Forget(name);
}

std::shared_ptr<const File> UnitDirectory::directory() const {
  const std::lock_guard lock(mutex_);
  return directory_;
}

}  // namespace varve
