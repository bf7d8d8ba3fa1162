#include "store/directory/linker.h"

#include <fcntl.h>
#include <unistd.h>

#include "store/object_id.h"
#include "store/workers.h"

namespace varve {
namespace {

constexpr std::array kKinds = {ObjectKind::kTable, ObjectKind::kBlob};

class Linker final : public Copier {
 public:
  Linker(File from, File to) : from_(std::move(from)), to_(std::move(to)) {}

  size_t at_once() const override { return 64; }

  Task<Status> Copy(std::string name) override {
    co_return co_await Run([this, name]() -> Status {
      if (linkat(from_.fd(), name.c_str(), to_.fd(), name.c_str(), 0) == 0) return kOk;
      if (errno == ENOENT) return MakeError(ErrorCode::kNotFound, "{} is missing", name);
      return SystemError(fmt::format("make a hard link to {} in", name), to_.path());
    });
  }

  // A file's bytes were synced before it got its first name.
  Task<Status> Sync() override {
    co_return co_await Run([this]() -> Status {
      for (const ObjectKind kind : kKinds) {
        ASSIGN_OR_RETURN(const File folder,
                         to_.Open(std::string(ObjectPrefix(kind)), O_RDONLY | O_DIRECTORY));
        RETURN_IF_ERROR(folder.Sync());
      }
      return kOk;
    });
  }

 private:
  Future<Status> Run(auto call) {
    const Promise<Status> done;
    workers_.Post([done, call = std::move(call)] { done.Set(call()); });
    return done.future();
  }

  const File from_;
  const File to_;
  Workers workers_{4};
};

Result<struct statx> MountOf(const File& file) {
  struct statx status{};
  if (statx(file.fd(), "", AT_EMPTY_PATH, STATX_MNT_ID, &status) == 0) return status;
  return SystemError("examine", file.path());
}

}  // namespace

Result<bool> AreOnOneMount(const File& one, const File& other) {
  ASSIGN_OR_RETURN(const struct statx a, MountOf(one));
  ASSIGN_OR_RETURN(const struct statx b, MountOf(other));
  // The subvolumes of Btrfs differ only in their devices.
  return a.stx_mnt_id == b.stx_mnt_id && a.stx_dev_major == b.stx_dev_major &&
         a.stx_dev_minor == b.stx_dev_minor;
}

Result<std::unique_ptr<Copier>> OpenLinker(File from, File to) {
  for (const ObjectKind kind : kKinds) {
    RETURN_IF_ERROR(to.MakeDurableDirectory(std::string(ObjectPrefix(kind))));
  }
  return std::make_unique<Linker>(std::move(from), std::move(to));
}

}  // namespace varve
