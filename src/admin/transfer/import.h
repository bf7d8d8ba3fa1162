#pragma once

#include <string>
#include <vector>

#include "admin/transfer/batcher.h"
#include "client/client.h"
#include "client/progress_bar.h"
#include "net/stop_signals.h"

namespace varve::transfer {

struct ImportReport {
  uint64_t rows = 0;
  Timestamp ts;  // A read at this timestamp sees them all.
  // How many keys the rows have, or at most this many unless `keys_exact`.
  uint64_t keys = 0;
  bool keys_exact = true;
  uint64_t inserted = 0;  // Of rows that were only to be inserted.
};

// Commits the batches side by side, through every node of the cluster that `nodes` belong to. Rows
// with one key apply in the file's order. An error's message also says which rows are in.
// `progress`, which may be null, counts the file's bytes. `stop` makes it fail early, and must
// follow any of `signals` that arrives. However it ends, none of its commits can land afterwards.
Task<Result<ImportReport>> Import(std::vector<std::string> nodes, client::Credentials credentials,
                                  Batcher& batcher, client::ProgressBar* progress,
                                  const StopSignals& signals, Future<Done> stop);

}  // namespace varve::transfer
