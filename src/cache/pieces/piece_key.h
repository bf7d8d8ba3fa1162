#pragma once

#include <cstdint>

#include "cache/pieces/piece.h"

namespace varve {

// Identifies a piece. Its hash is the same in every process, so that the simulator replays.
struct PieceKey {
  struct Hash {
    size_t operator()(const PieceKey& key) const { return key.hash; }
  };

  explicit PieceKey(const Piece& piece)
      : hash(Mix(Mix(piece.object.nonce + piece.object.ticket.value) ^ piece.offset)),
        object(piece.object),
        offset(piece.offset),
        size(piece.size),
        kind(piece.kind) {}

  friend bool operator==(const PieceKey&, const PieceKey&) = default;

  // One of `count` places. It takes the hash's top bits, and hash tables the bottom ones.
  size_t Place(size_t count) const { return ((hash >> 32) * count) >> 32; }

  uint64_t hash;
  ObjectId object;
  uint64_t offset;
  uint64_t size;
  ObjectKind kind;

 private:
  static uint64_t Mix(uint64_t value) {
    const auto product = static_cast<__uint128_t>(value ^ 0x2d358dccaa6c78a5) * 0x9e3779b97f4a7c15;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }
};

}  // namespace varve
