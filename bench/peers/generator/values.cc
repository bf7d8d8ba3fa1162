#include "generator/values.h"

#include <cstring>

#include "base/split_mix.h"

namespace varve::peers {
namespace {

// Fits a core's cache, yet bodies seldom overlap within a block that a system would compress.
constexpr size_t kStarts = 512 << 10;

}  // namespace

Values::Values(uint64_t seed) : noise_(kStarts + kMaxBytes, '\0') {
  SplitMix random(seed);
  for (char& byte : noise_) byte = static_cast<char>(random.Next());
}

std::string_view Values::Body(const Header& header) const {
  SplitMix random((uint64_t{header.key} << 32) | header.write);
  return std::string_view(noise_).substr(random.Next() % kStarts, header.bytes - sizeof header);
}

void Values::Make(uint32_t key, WriteId write, uint32_t bytes, std::string& value) const {
  const Header header{key, write, bytes};
  value.assign(reinterpret_cast<const char*>(&header), sizeof header);
  value += Body(header);
}

std::optional<WriteId> Values::Identify(uint32_t key, std::string_view value) const {
  Header header{};
  if (value.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, value.data(), sizeof header);
  const bool right = header.key == key && header.bytes == value.size() &&
                     value.substr(sizeof header) == Body(header);
  return right ? std::optional(header.write) : std::nullopt;
}

}  // namespace varve::peers
