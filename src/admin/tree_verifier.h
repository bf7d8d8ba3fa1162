#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "admin/verify.h"
#include "client/progress_bar.h"
#include "layers/tree.h"
#include "table/row.h"
#include "table/storage.h"

namespace varve {

// Checks tables, and the values that rows point to.
class TreeVerifier {
 public:
  TreeVerifier(const Storage& storage, VerifyReport& report) : storage_(storage), report_(report) {}

  // Reads each table that no earlier call has read. `manifest` names the tree's object.
  Task<Status> CheckTree(const Tree& tree, std::string manifest);

  // Queues the value for CheckQueuedValues. Fails with kCorrupt if the pointer is malformed.
  Status QueueValue(std::string_view pointer);
  // Reads the queued values, if they are many or `all` is set.
  Task<Status> CheckQueuedValues(bool all);

 private:
  Task<Status> CheckTable(const TableInfo& table);
  Task<Status> ReadTable(const TableInfo& table);
  Task<Status> CheckValues(std::span<const BlobPointer> pointers);
  Task<Status> CheckBlobEnds(BlobPointer pointer);
  Task<Status> ReadBlobEnds(const BlobPointer& pointer) const;

  Storage storage_;
  VerifyReport& report_;
  std::set<ObjectId> tables_seen_;
  // The stored size of the values that the rows read so far point to, in each blob.
  std::map<ObjectId, uint64_t> live_bytes_;
  std::set<ObjectId> blobs_seen_;
  std::vector<BlobPointer> queued_;
  std::optional<client::ProgressBar> progress_;  // Of the tree that is being checked.
};

}  // namespace varve
