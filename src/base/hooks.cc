#include "base/hooks.h"

#if VARVE_TESTING

#include <cstdlib>
#include <filesystem>

namespace varve {
namespace {

// Lets a test of real processes use the pause points. If VARVE_PAUSE_POINTS names a folder, a task
// waits at a point for as long as that folder has an entry with the point's name.
class FolderHooks final : public Hooks {
 public:
  FolderHooks() {
    if (folder_ != nullptr) installed = this;
  }

  Future<Done> Pause(std::string_view point) override {
    const Promise<Done> released;
    ReleaseOnceGone(std::filesystem::path(folder_) / point, released);
    return released.future();
  }

  void Reached(std::string_view /*name*/) override {}

 private:
  static void ReleaseOnceGone(const std::filesystem::path& file, const Promise<Done>& released) {
    if (!exists(file)) return released.Set({});
    Executor::Current().PostAt(Now() + 10ms, [=] { ReleaseOnceGone(file, released); });
  }

  const char* const folder_ = secure_getenv("VARVE_PAUSE_POINTS");
};

FolderHooks folder_hooks;

}  // namespace

bool IsPlanted(std::string_view bug) {
  static const char* const planted = secure_getenv("VARVE_PLANTED_BUG");
  return planted != nullptr && bug == planted;
}

}  // namespace varve

#endif
