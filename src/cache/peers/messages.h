// What nodes say on the links of the shared cache. Each request gets one reply, in any order.
#pragma once

#include <optional>
#include <string>

#include "base/optional_fields.h"
#include "cache/pieces/piece.h"

namespace varve {

enum class Want : uint8_t {
  kPing,       // An empty answer, at once.
  kHeld,       // The piece, if it is on the peer's disk.
  kPiece,      // The piece, which the peer fetches if need be. A reader is waiting.
  kUnit,       // A slice of a unit to copy, which the peer fetches unless it is too busy.
  kDiscard,    // The piece failed its check, so the peer must drop its unit.
  kRecord,     // The record of the log with that name, which the peer fetches if need be.
  kMeet,       // The addresses that the peer knows. It adds the asker's, which is the name.
  kNewTable,   // News that a table is in the store, and will soon be live. The piece names it,
               // and the name may hold its TableKeys.
  kPieceSoon,  // As kPiece, but the asker would rather go to the store than wait for a cold home.
  kLacked,     // An empty answer if the peer lacks the piece, and so must wait for the store.
  kLast = kLacked,
};

inline constexpr Duration kLongestPatience = 4s;

struct Question {
  // After this long the asker does without the reply, and the peer stops working on it, so both
  // must agree on it. Tables get longest: the unit may be in its home's queue of fills, and askers
  // who turned to the store would only slow those fills.
  Duration patience() const {
    if (want == Want::kPieceSoon) return 2s;  // It leaves the store time within a read's deadline.
    const bool queues =
        piece.kind == ObjectKind::kTable && (want == Want::kPiece || want == Want::kUnit);
    return queues ? kLongestPatience : 1s;
  }
  // Whether the answer has the piece's size, and not just any up to most_bytes().
  bool exact() const {
    return want != Want::kRecord && want != Want::kMeet && want != Want::kLacked;
  }
  uint64_t most_bytes() const {
    if (exact()) return piece.size;
    if (want == Want::kLacked) return 0;
    return want == Want::kRecord ? 1 * kMiB : 64 * kKiB;
  }
  bool Allows(uint64_t answer_bytes) const {
    return exact() ? answer_bytes == piece.size : answer_bytes <= most_bytes();
  }

  Want want = Want::kPing;
  Piece piece;  // Within one unit.
  std::string name;
};

struct PieceRequest {
  uint64_t id = 0;
  Question question;
  OptionalFields optional_fields;
};

// A peer gives bytes or nothing. Only the store can say that an object is missing or short (V6).
struct PieceReply {
  uint64_t id = 0;
  std::optional<Bytes> bytes;
  OptionalFields optional_fields;
};

// What one node may have asked of another and not yet been given.
inline constexpr size_t kMaxAwaitedRequests = 4096;
inline constexpr uint64_t kMaxAwaitedBytes = 16 * kMiB;

}  // namespace varve
