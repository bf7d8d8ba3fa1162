#pragma once

#include <span>
#include <vector>

#include "layers/manifest.h"
#include "store/object_id.h"
#include "store/store.h"

namespace varve {

// The checkpoints that a listing of `prefix` names. Other objects are passed over.
inline std::vector<CheckpointRef> RefsAmong(std::span<const ObjectInfo> objects,
                                            std::string_view prefix) {
  std::vector<CheckpointRef> refs;
  for (const ObjectInfo& object : objects) {
    const CheckpointRef ref{
        {static_cast<int64_t>(HexField(object.name, prefix.size()).value_or(0))},
        HexField(object.name, prefix.size() + 17).value_or(0)};
    if (NameUnder(prefix, ref) == object.name) refs.push_back(ref);
  }
  return refs;
}

}  // namespace varve
