#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "base/task.h"
#include "store/store.h"

namespace varve {

struct VerifyReport {
  // Records what is wrong with an object, if `status` is kCorrupt or kNotFound, and then succeeds.
  // Any other failure is the store's, and is passed on.
  Status Note(const std::string& name, const Status& status);

  // The first thing found wrong with each damaged or missing object, by name.
  std::map<std::string, std::string> damaged;
  // An error if the store failed, or may be hiding objects. The rest may then not be final.
  Status outcome = kOk;
  uint64_t roots = 0;
  uint64_t records = 0;
  uint64_t tables = 0;
  uint64_t rows = 0;
  uint64_t large_values = 0;
  uint64_t changes = 0;  // That a followed backup has saved.
};

// Reads and checks all that a node starting now, or a restore, could need: the identity, the roots,
// the log from the replay point, the manifests from there on, and their tables and blobs. It
// changes nothing. Fails with kInvalid if the store holds neither a cluster nor backups.
Task<Result<VerifyReport>> Verify(Store& store);

}  // namespace varve
