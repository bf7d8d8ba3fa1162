// The wrapping of small stored objects: a format version, and a checksum that covers the object's
// identity, so that bytes from another name or another cluster never pass.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/result.h"
#include "base/types.h"

namespace varve {

// The version of every stored format.
inline constexpr uint8_t kFormatVersion = 1;
// An envelope may have this version instead, which changes nothing else. Release 0.1.0 refuses it,
// so it marks a cluster's store as one that that release must leave alone.
inline constexpr uint8_t kMarkedVersion = 2;

// Whether a sound envelope has that mark.
bool IsMarked(const Bytes& object);

// XXH3, 64 bits.
uint64_t Checksum(std::string_view bytes, uint64_t seed = 0);

namespace internal {

inline constexpr size_t kEnvelopeHeaderBytes = 14;

// Writes the header of an envelope whose body is already in place.
void FinishEnvelope(ClusterId cluster, std::string_view name, std::span<char> envelope,
                    uint8_t version = kFormatVersion);
Result<Bytes> OpenEnvelope(ClusterId cluster, std::string_view name, const Bytes& object);

}  // namespace internal

// The bytes to store under `name`.
template <typename T>
Bytes Seal(ClusterId cluster, std::string_view name, const T& value,
           uint8_t version = kFormatVersion) {
  const size_t size = internal::kEnvelopeHeaderBytes + EncodedSize(value);
  return Bytes::Fill(size, [&](char* envelope) {
    EncodeAt(envelope + internal::kEnvelopeHeaderBytes, value);
    internal::FinishEnvelope(cluster, name, {envelope, size}, version);
  });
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
