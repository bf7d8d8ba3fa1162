#pragma once

#include <cstdlib>

#include <absl/strings/numbers.h>

#include "base/result.h"

namespace varve {

// Whether the operator accepts a store that Varve can see would not outlast a power cut.
inline Result<bool> AcceptsLossInPowerCut() {
  const char* word = std::getenv("VARVE_ACCEPT_NO_JOURNAL");  // NOLINT(concurrency-mt-unsafe)
  bool accepted = false;
  if (word == nullptr || *word == '\0' || absl::SimpleAtob(word, &accepted)) return accepted;
  return MakeError(ErrorCode::kInvalid, "VARVE_ACCEPT_NO_JOURNAL is {}, not yes or no",
                   Quoted(word));
}

// The refusal of such a store.
inline Error LosesInPowerCut(std::string_view fault, std::string_view remedy) {
  return MakeError(ErrorCode::kInvalid,
                   "{}, so a power cut can lose acknowledged writes. {}. To accept the risk, as "
                   "for a trial or to back up a store that is there, set "
                   "VARVE_ACCEPT_NO_JOURNAL=yes",
                   fault, remedy);
}

}  // namespace varve
