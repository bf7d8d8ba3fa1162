#include "layers/checkpoint.h"

namespace varve {

Checkpoint::Checkpoint(Storage storage, Manifest manifest)
    : storage_(storage), manifest_(std::move(manifest)) {
  for (const Space space : {Space::kRows, Space::kTokens}) {
    for (const Run& run : manifest_.tree.runs(space)) {
      runs_[static_cast<size_t>(space)].emplace_back(run.tables);
    }
  }
}

}  // namespace varve
