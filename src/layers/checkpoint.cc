#include "layers/checkpoint.h"

namespace varve {

Checkpoint::Checkpoint(Storage storage, Manifest manifest)
    : storage_(storage), manifest_(std::move(manifest)) {
  for (const Space space : kSpaces) {
    for (const Run& run : manifest_.tree.runs(space)) {
      runs_[space].emplace_back(run.tables);
    }
  }
}

}  // namespace varve
