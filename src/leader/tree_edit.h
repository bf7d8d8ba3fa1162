#pragma once

#include "layers/tree.h"

namespace varve {

// What a flush or a compaction changes in a tree.
struct TreeEdit {};

// `tree` is the job's base, or that with edits of the other kind of job applied.
void ApplyEdit(const TreeEdit& edit, Tree& tree);

}  // namespace varve
