#pragma once

#include <vector>

#include <absl/container/btree_map.h>

#include "compaction/tree_edit.h"
#include "table/blob_format.h"

namespace varve {

// Counts the pointers that a job adds to a tree and takes from it.
class BlobLedger {
 public:
  void Add(const BlobPointer& pointer) { Count(pointer, 1); }
  void AddRepacked(const BlobPointer& pointer) { Count(pointer, 1).blob.repacked = true; }
  void Remove(const BlobPointer& pointer) { Count(pointer, -1); }
  // One of another ledger's edits.
  void Absorb(const BlobEdit& other) {
    BlobEdit& edit = edits_.try_emplace(other.blob.id, BlobEdit{other.blob}).first->second;
    edit.live_change += other.live_change;
  }

  std::vector<BlobEdit> Edits() const {
    std::vector<BlobEdit> edits;
    for (const auto& [id, edit] : edits_) edits.push_back(edit);
    return edits;
  }

 private:
  BlobEdit& Count(const BlobPointer& pointer, int64_t sign) {
    BlobEdit& edit =
        edits_.try_emplace(pointer.blob, BlobEdit{{pointer.blob, pointer.blob_size}}).first->second;
    edit.live_change += sign * static_cast<int64_t>(StoredValueSize(pointer.value_size));
    return edit;
  }

  absl::btree_map<ObjectId, BlobEdit> edits_;
};

}  // namespace varve
