// A transaction that only sets, deletes and adds needs no read, so it is one commit that overlaps
// with the writes around it.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "server/commands/client.h"

namespace varve::resp {

// How the verdict gives each step its reply.
struct BlindReplies {
  struct Step {
    // How many bits of the receipt's number are its own, from the lowest up: for its count of
    // deleted keys, or for an overflow. Zero for a step whose reply is OK.
    int bits = 0;
    std::string counter;  // The key that it adds to, if any.
  };

  std::vector<Step> steps;
  std::shared_ptr<WrittenNumbers> sums;  // Null if no step adds.
};

struct BlindExec {
  Commit commit;
  BlindReplies replies;
};

// Nothing if the client's transaction must run alone, because it is long, has failed, or has a
// reply that depends on more than the verdict.
std::optional<BlindExec> PlanBlindExec(const Client& client);

void TellBlindExec(const BlindReplies& replies, const Result<Receipt>& verdict, Reply& reply);

}  // namespace varve::resp
