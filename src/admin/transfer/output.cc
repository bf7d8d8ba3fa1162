#include "admin/transfer/output.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

namespace varve::transfer {
namespace {

// As private as the store's own files.
constexpr mode_t kFileMode = 0660;

Error CannotWrite(ErrorCode code, std::string_view path) {
  return MakeError(code, "cannot write {}: {}", path, SystemMessage());
}

}  // namespace

Result<Output> Output::Open(const std::string& path) {
  if (path == "-") return Output("standard output", "", Descriptor(dup(STDOUT_FILENO)));
  // A rename would replace a device, a pipe or a link, and not write to it.
  struct stat facts{};
  const bool in_place = lstat(path.c_str(), &facts) == 0 && !S_ISREG(facts.st_mode);
  const std::string target = in_place ? path : path + ".partial";
  Descriptor file(open(target.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, kFileMode));
  if (!file.valid()) return CannotWrite(ErrorCode::kInvalid, path);
  return Output(path, in_place ? "" : target, std::move(file));
}

Output::~Output() {
  if (file_.valid() && !partial_path_.empty()) unlink(partial_path_.c_str());
}

Status Output::Write(std::string_view bytes) {
  while (!bytes.empty() && !closed_) {
    const ssize_t written = write(file_.number(), bytes.data(), bytes.size());
    if (written >= 0) {
      bytes.remove_prefix(written);
    } else if (errno == EPIPE) {
      closed_ = true;
    } else {
      return CannotWrite(ErrorCode::kUnavailable, path_);
    }
  }
  // The disk can work meanwhile, so that little is left for Finish, which reports any failure.
  if (!partial_path_.empty()) sync_file_range(file_.number(), 0, 0, SYNC_FILE_RANGE_WRITE);
  return kOk;
}

Status Output::Finish() {
  if (partial_path_.empty()) return kOk;
  if (fsync(file_.number()) != 0 || std::rename(partial_path_.c_str(), path_.c_str()) != 0) {
    return CannotWrite(ErrorCode::kUnavailable, path_);
  }
  partial_path_.clear();
  return kOk;
}

bool Output::regular_file() const {
  struct stat facts{};
  return fstat(file_.number(), &facts) == 0 && S_ISREG(facts.st_mode);
}

}  // namespace varve::transfer
