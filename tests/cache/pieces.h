// Objects whose bytes say where they belong, so that a decoder can tell if they are right.
#pragma once

#include <string>

#include "cache/cache.h"

namespace varve {

inline constexpr ClusterId kCluster{7};
inline constexpr uint64_t kBlockBytes = 4 * kKiB;

inline Piece WholeObject(uint64_t nonce, uint64_t size, ObjectKind kind = ObjectKind::kTable) {
  return {kind, {{1}, nonce}, size, 0, size};
}

inline Piece Part(Piece object, uint64_t offset, uint64_t size) {
  object.offset = offset;
  object.size = size;
  return object;
}

inline Piece BlockOf(const Piece& object, uint64_t index) {
  return Part(object, index * kBlockBytes, kBlockBytes);
}

inline std::string NameOf(const Piece& piece) { return ObjectName(piece.kind, piece.object); }

inline Bytes ContentOf(const Piece& piece) {
  std::string bytes(piece.size, 0);
  for (uint64_t i = 0; i < piece.size; ++i) {
    const uint64_t place = piece.offset + i + (piece.object.nonce << 32);
    bytes[i] = static_cast<char>(place * 0x9e3779b97f4a7c15 >> 56);
  }
  return Bytes(std::move(bytes));
}

inline Result<Bytes> CheckContent(ClusterId /*cluster*/, const Piece& piece, const Bytes& stored) {
  if (stored == ContentOf(piece)) return stored;
  return Error{ErrorCode::kCorrupt, "wrong bytes"};
}

// As readers use the cache.
inline Task<Result<Bytes>> FindOrLoad(Cache& cache, Piece piece) {
  if (std::optional<Bytes> found = cache.Find(piece)) co_return *found;
  co_return co_await cache.Load(piece, CheckContent);
}

}  // namespace varve
