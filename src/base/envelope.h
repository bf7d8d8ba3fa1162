// The wrapping of small stored objects: a format version, and a checksum that covers the object's
// identity, so that bytes from another name or another cluster never pass.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/result.h"
#include "base/types.h"

namespace varve {

// The version of every stored format.
inline constexpr uint8_t kFormatVersion = 1;

// XXH3, 64 bits.
uint64_t Checksum(std::string_view bytes, uint64_t seed = 0);

namespace internal {

std::string StartEnvelope();
Bytes FinishEnvelope(ClusterId cluster, std::string_view name, std::string envelope);
Result<Bytes> OpenEnvelope(ClusterId cluster, std::string_view name, const Bytes& object);

}  // namespace internal

// The bytes to store under `name`.
template <typename T>
Bytes Seal(ClusterId cluster, std::string_view name, const T& value) {
  std::string envelope = internal::StartEnvelope();
  EncodeTo(envelope, value);
  return internal::FinishEnvelope(cluster, name, std::move(envelope));
}

// Fails with kCorrupt, naming the object.
template <typename T>
Result<T> Unseal(ClusterId cluster, std::string_view name, const Bytes& object) {
  ASSIGN_OR_RETURN(const Bytes body, internal::OpenEnvelope(cluster, name, object));
  Result<T> value = Decode<T>(body);
  if (!value.ok()) return MakeError(ErrorCode::kCorrupt, "{} is malformed", name);
  return value;
}

}  // namespace varve
