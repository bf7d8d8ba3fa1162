// Where absence is only reported, a leader can miss the newest roots, and write its own under lower
// numbers. The highest root then names a checkpoint that has been collected. So a root there first
// gets an anchor: a copy that is named by its checkpoint, which nothing older can outrank (L14).
#pragma once

#include <optional>

#include "catalog/roots.h"

namespace varve {

inline constexpr std::string_view kAnchorPrefix = "anchors/";

// Does nothing in a store that proves absence.
Task<Status> SaveAnchor(Store& store, ClusterId cluster, Root root);

// Fails with kNotFound, kUnavailable or kCorrupt.
Task<Result<Root>> LoadAnchor(Store& store, ClusterId cluster, CheckpointRef checkpoint);

// The last anchor that the store shows, if that is of a later checkpoint. It has no number, and is
// not settled. A failure gives none, as a miss does.
Task<std::optional<Root>> FindAnchor(Store& store, ClusterId cluster, CheckpointId after);

// Deletes the anchors before `kept`, which must have a settled root.
Task<Status> CollectAnchors(Store& store, CheckpointId kept);

}  // namespace varve
