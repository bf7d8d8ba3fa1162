#include "store/directory/store_owner.h"

#include <fcntl.h>
#include <unistd.h>

namespace varve {

// The top directory may be older than the store, and anyone's.
StoreOwner::StoreOwner(const File& root) : root_(root) {
  struct stat roots{};
  if (geteuid() == 0 && fstatat(root.fd(), "roots", &roots, AT_SYMLINK_NOFOLLOW) == 0 &&
      roots.st_uid != 0) {
    model_ = roots;
  }
}

void StoreOwner::Give(const File& made) const {
  if (model_) std::ignore = fchown(made.fd(), model_->st_uid, model_->st_gid);
}

void StoreOwner::GiveFolder(const std::string& folder) const {
  if (!model_) return;
  if (const Result<File> made = root_.OpenFolderUnlessLink(folder); made.ok()) Give(*made);
}

}  // namespace varve
