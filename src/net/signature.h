// Showing that one knows a secret, without sending it.
#pragma once

#include <string>
#include <string_view>

namespace varve {

inline constexpr size_t kSignatureBytes = 32;

// kSignatureBytes that nobody can guess, for a cluster's secret or a challenge.
std::string NewSecret();

// kSignatureBytes that only a holder of `secret` can make for this `statement`.
std::string Sign(std::string_view secret, std::string_view statement);
// Takes the same time wherever a wrong signature differs.
bool IsSignature(std::string_view signature, std::string_view secret, std::string_view statement);

}  // namespace varve
