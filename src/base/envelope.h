// The wrapping of small stored objects: a format version, and a checksum that covers the object's
// identity, so that bytes from another name or another cluster never pass.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <type_traits>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/format.h"
#include "base/result.h"
#include "base/types.h"

namespace varve {

// The format whose layout a new envelope's body has. A later format that only adds optional fields
// keeps this layout.
inline constexpr FormatNumber kEnvelopeVersion = 3;

// `object` must be an envelope that Unseal accepts.
FormatNumber EnvelopeVersion(const Bytes& object);

// XXH3, 64 bits.
uint64_t Checksum(std::string_view bytes, uint64_t seed = 0);

namespace internal {

inline constexpr size_t kEnvelopeHeaderBytes = 14;

// Writes the header of an envelope whose body is already in place.
void FinishEnvelope(ClusterId cluster, std::string_view name, std::span<char> envelope,
                    FormatNumber version = kEnvelopeVersion);
Result<Bytes> OpenEnvelope(ClusterId cluster, std::string_view name, const Bytes& object);

template <typename T>
Result<T> DecodeBody(std::string_view name, const Bytes& body) {
  Result<T> value = Decode<T>(body);
  if (!value.ok()) return MakeError(ErrorCode::kCorrupt, "{} is malformed", name);
  return value;
}

}  // namespace internal

// The bytes to store under `name`.
template <typename T>
Bytes Seal(ClusterId cluster, std::string_view name, const T& value,
           FormatNumber version = kEnvelopeVersion) {
  const size_t size = internal::kEnvelopeHeaderBytes + EncodedSize(value);
  return Bytes::Fill(size, [&](char* envelope) {
    EncodeAt(envelope + internal::kEnvelopeHeaderBytes, value);
    internal::FinishEnvelope(cluster, name, {envelope, size}, version);
  });
}

// Fails with kCorrupt, naming the object. If T had another layout in formats 1 and 2, `Old` is the
// frozen struct with that layout, and its namespace has a `T Upgrade(const Old&)`.
template <typename T, typename Old = T>
Result<T> Unseal(ClusterId cluster, std::string_view name, const Bytes& object) {
  ASSIGN_OR_RETURN(const Bytes body, internal::OpenEnvelope(cluster, name, object));
  if constexpr (!std::is_same_v<T, Old>) {
    if (EnvelopeVersion(object) < kFirstExtensibleFormat) {
      ASSIGN_OR_RETURN(const Old old, internal::DecodeBody<Old>(name, body));
      return Upgrade(old);
    }
  }
  return internal::DecodeBody<T>(name, body);
}

}  // namespace varve
