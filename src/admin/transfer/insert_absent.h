#pragma once

#include "client/client.h"

namespace varve::transfer {

// Commits those of a batch's INSERTs whose keys are absent, and adds their number to `inserted`.
// Gives the commit's timestamp, or zero if every key exists.
Task<Result<Timestamp>> InsertAbsent(client::Client& client, client::Request ops,
                                     uint64_t& inserted);

}  // namespace varve::transfer
