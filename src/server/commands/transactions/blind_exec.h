// A transaction that only sets and deletes needs no read, so it is one commit that overlaps with
// the writes around it.
#pragma once

#include <optional>
#include <vector>

#include "server/commands/client.h"

namespace varve::resp {

struct BlindExec {
  // For each step, how many bits of the receipt's number hold its count of deleted keys, from the
  // lowest up. Zero for a step whose reply is OK.
  using CountBits = std::vector<uint8_t>;

  Commit commit;
  CountBits count_bits;
};

// Nothing if the client's transaction must run alone, because it is long, has failed, or has a
// reply that depends on more than the verdict.
std::optional<BlindExec> PlanBlindExec(const Client& client);

void TellBlindExec(const BlindExec::CountBits& count_bits, const Result<Receipt>& verdict,
                   Reply& reply);

}  // namespace varve::resp
