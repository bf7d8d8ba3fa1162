#pragma once

#include <algorithm>
#include <vector>

#include "base/hooks.h"
#include "layers/manifest.h"

namespace varve {

// What a checkpoint says of the objects of one kind: one that has a closed ticket and is not used
// is garbage for good.
struct Usage {
  Usage(const Manifest& manifest, ObjectKind kind)
      : kind(kind), last_closed{manifest.closed_job_ticket, UINT64_MAX} {
    if (kind == ObjectKind::kBlob) {
      if (!PLANTED_BUG("open_ticket_swept")) {
        last_closed.ticket = std::min(last_closed.ticket, manifest.cut.state.closed_blob_ticket);
      }
      used.reserve(manifest.tree.blobs.size());
      for (const BlobInfo& blob : manifest.tree.blobs) used.push_back(blob.id);
      return;
    }
    for (const Space space : kSpaces) {
      for (const Run& run : manifest.tree.runs(space)) {
        for (const TableInfo& table : run.tables) used.push_back(table.id);
      }
    }
    std::ranges::sort(used);
  }

  std::string NameOf(ObjectId id) const { return ObjectName(kind, id); }
  bool Condemns(ObjectId id) const {
    return id <= last_closed && !std::ranges::binary_search(used, id);
  }

  ObjectKind kind;
  ObjectId last_closed;
  std::vector<ObjectId> used;  // In order.
};

}  // namespace varve
