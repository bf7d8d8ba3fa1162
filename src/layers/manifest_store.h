// Manifests in the store. A small tree is stored in its manifest. A large one is a chain of deltas,
// one for each checkpoint, so that saving it and picking it up cost only what has changed (C3).
#pragma once

#include <string_view>
#include <vector>

#include "base/task.h"
#include "layers/manifest.h"
#include "table/storage.h"

namespace varve {

// Reads only the deltas after `known`, if that is of the same chain. It may be null, and must
// outlive the task. Fails with kNotFound, kUnavailable or kCorrupt.
Task<Result<Manifest>> LoadManifest(Storage storage, CheckpointRef ref,
                                    const Manifest* known = nullptr);

// Stores the tree in the manifest, whatever its size.
Task<Status> SaveManifest(Storage storage, const Manifest& manifest);
// Saves the checkpoint that follows `previous`, and gives it as others will load it. It extends the
// chain only if the two have one nonce, which no other writer may use. A retry writes the same
// bytes.
Task<Result<Manifest>> SaveNextManifest(Storage storage, const Manifest& previous, Manifest next);

// Gives its size. After kNotFound or kCorrupt, nodes may be unable to load any checkpoint that
// extends its chain.
Task<Result<size_t>> ReadBackDelta(Storage storage, CheckpointRef ref);

// Oldest first. Some may never have been committed. With kDeltaPrefix, it lists deltas instead.
Task<Result<std::vector<CheckpointRef>>> ListManifests(Store& store, Lane lane,
                                                       std::string_view prefix = kManifestPrefix);

// Checks what readers take for granted. Fails with kCorrupt, and blames `name`.
Status CheckTables(const Tree& tree, std::string_view name);

}  // namespace varve
