// Showing that one knows a secret, without sending it.
#pragma once

#include <string>
#include <string_view>

namespace varve {

inline constexpr size_t kProofBytes = 32;

// kProofBytes that nobody can guess, for a cluster's secret or a challenge.
std::string NewSecret();

// kProofBytes that only a holder of `secret` can make for this `statement`.
std::string Prove(std::string_view secret, std::string_view statement);
// Takes the same time wherever a wrong proof differs.
bool IsProof(std::string_view proof, std::string_view secret, std::string_view statement);

}  // namespace varve
