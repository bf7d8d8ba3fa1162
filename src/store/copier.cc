#include "store/copier.h"

#include <absl/strings/strip.h>

#include "store/create.h"
#include "store/directory/linker.h"
#include "store/open_store.h"
#include "store/s3/s3_copier.h"

namespace varve {
namespace {

class StreamingCopier final : public Copier {
 public:
  StreamingCopier(Store& from, Store& to) : from_(from), to_(to) {}

  // Each holds a whole object in memory.
  size_t at_once() const override { return 8; }

  Task<Status> Copy(std::string name) override {
    CO_ASSIGN_OR_RETURN(Bytes bytes, co_await from_.Get(name, {.lane = Lane::kBulk}));
    co_return co_await CreateExactly(to_, name, std::move(bytes), Lane::kBulk, 30s);
  }

 private:
  Store& from_;
  Store& to_;
};

Result<File> OpenDirectoryAt(const std::string& url) {
  return File::OpenDirectory(std::string(absl::StripPrefix(url, "file://")), /*create=*/false);
}

}  // namespace

std::unique_ptr<Copier> NewStreamingCopier(Store& from, Store& to) {
  return std::make_unique<StreamingCopier>(from, to);
}

Result<std::unique_ptr<Copier>> OpenCopier(Store& from, const std::string& from_url, Store& to,
                                           const std::string& to_url) {
  if (NamesS3(from_url) && NamesS3(to_url)) return OpenS3Copier(from_url, to_url);
  if (NamesS3(from_url) || NamesS3(to_url)) return NewStreamingCopier(from, to);
  ASSIGN_OR_RETURN(File source, OpenDirectoryAt(from_url));
  ASSIGN_OR_RETURN(File target, OpenDirectoryAt(to_url));
  ASSIGN_OR_RETURN(const bool can_link, AreOnOneMount(source, target));
  if (!can_link) return NewStreamingCopier(from, to);
  return OpenLinker(std::move(source), std::move(target));
}

}  // namespace varve
