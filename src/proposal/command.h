// What a client can ask the leader to do.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/optional_fields.h"
#include "base/result.h"
#include "base/types.h"
#include "layers/cluster_state.h"
#include "layers/key_span.h"
#include "proposal/deadline.h"
#include "proposal/expiry.h"

namespace varve {

enum class OpKind : uint8_t {
  kPut,
  kInsert,     // The key must be absent.
  kUpdate,     // The key must be present.
  kDelete,     // The key must be present.
  kDel,        // Deletes the key if it is present.
  kCheck,      // Writes nothing. Names the key for `if_version` and the commit's `read_at`.
  kIncrement,  // Adds `delta` to a decimal value, or to zero. kInvalid, in Redis's words,
               // otherwise.
  // From format 4.
  kExpire,  // Writes the key's value again with another expiry, if it is present and that applies.
  kReap,    // Deletes the key's row if that has expired. Only the leader sends it.
  kLast = kReap,
};

// As an op's `if_version`, it asks only that the key be present.
inline constexpr Timestamp kAnyVersion{-1};

// Stored tokens hold a hash of its encoding, so it can gain no field. Add one to Commit instead.
struct Op {
  OpKind kind = OpKind::kPut;
  std::string key;
  Bytes value;
  std::optional<Timestamp> if_version;
  // What an increment adds. For a deletion, what it counts for in the receipt, if not one.
  int64_t delta = 0;
  // Set by the receiving node when it has replaced `value` with an encoded BlobPointer.
  bool separated = false;
  // Like the commit's `read_at`, for this key alone.
  std::optional<Timestamp> read_at;
};

// All its ops apply at one timestamp, or none does. With no ops, it only takes a timestamp.
struct Commit {
  std::vector<Op> ops;
  // Conflict if any named key was written or deleted after this.
  std::optional<Timestamp> read_at;
  std::string token;  // Empty for none.
  NotAfter not_after;
  OptionalFields optional_fields;
  // Set if its client may have given up at `read_at`. A key that it writes then conflicts even if
  // it has only been deleted while absent (W6).
  std::optional<bool> yields;
  // A second deadline, for this copy alone. Its token is still kept by `not_after`, which the
  // client's other copies may have too.
  NotAfter copy_not_after;
  // Of both. A leader of 0.4.0 skips this, here and in the other commands, and so is stricter.
  DeadlineKind deadline_kind = DeadlineKind::kNotAfter;
  // Empty, or for each op the header of the row that it writes, less its expiry. It needs format 4.
  std::vector<std::string> row_headers;
  // For the first ops, in order. Without one, an increment keeps its key's expiry, and any other
  // write ends it.
  std::vector<std::optional<Expiry>> expiries;
};

// From format 4, an increment may fail alone, as in Redis's EXEC: it is left out, and the other ops
// apply. It leaves the receipt's number to the deletes, but sets one bit of it if it overflows.
// That bit's place is kept as the op's value, so that no other commit grows by a field.
inline void LetFailAlone(Op& increment, int overflow_bit) {
  increment.value = Bytes(std::string(1, static_cast<char>(overflow_bit)));
}
inline bool MayFailAlone(const Op& op) {
  return op.kind == OpKind::kIncrement && !op.value.empty();
}
inline uint64_t OverflowMask(const Op& op) { return uint64_t{1} << (op.value.view().front() & 63); }

// The integers that a commit wrote, by key.
using WrittenNumbers = std::map<std::string, int64_t>;

// `op` must be one of the commit's own. Null if it has none.
inline const Expiry* ExpiryOf(const Commit& commit, const Op& op) {
  if (commit.expiries.empty()) return nullptr;
  const auto index = static_cast<size_t>(&op - commit.ops.data());
  if (index >= commit.expiries.size()) return nullptr;
  const std::optional<Expiry>& expiry = commit.expiries[index];
  return expiry ? &*expiry : nullptr;
}
inline bool HasExtras(const Commit& commit) {
  return !commit.row_headers.empty() || !commit.expiries.empty() ||
         std::ranges::any_of(commit.ops, MayFailAlone);
}
void AddOp(Commit& commit, Op op, std::optional<Expiry> expiry);
// Fails as RequireFormat4 does if the commit asks for what release 0.4.0 would ignore or misread.
Status CheckFormatAllows(const Commit& commit, FormatNumber format);

struct AddPin {
  // As `ts`, this stands for the command's own timestamp, which no delay can make too old.
  static constexpr Timestamp kNow = Timestamp::Max();

  Timestamp ts;
  Duration lifetime{};
  // Copies with the same id share one pin. Zero lets the leader choose.
  int64_t id = 0;
  OptionalFields optional_fields;
  NotAfter not_after;
  DeadlineKind deadline_kind = DeadlineKind::kNotAfter;
};

struct RenewPin {
  int64_t id = 0;
  Duration lifetime{};
  OptionalFields optional_fields;
  NotAfter not_after;
  DeadlineKind deadline_kind = DeadlineKind::kNotAfter;
};

struct RemovePin {
  int64_t id = 0;
  OptionalFields optional_fields;
  NotAfter not_after;
  DeadlineKind deadline_kind = DeadlineKind::kNotAfter;
};

struct SetSetting {
  std::string name;
  Duration value{};
};

// All its changes apply, or none does.
struct Configure {
  std::vector<SetSetting> changes;
  std::optional<uint32_t> deputies;
  OptionalFields optional_fields;
  NotAfter not_after;
  DeadlineKind deadline_kind = DeadlineKind::kNotAfter;
  std::optional<Durability> durability;
};

struct CutNow {
  OptionalFields optional_fields;
};

struct HandOver {
  std::string successor;  // Empty for any node that may lead.
  OptionalFields optional_fields;
  NotAfter not_after;
  DeadlineKind deadline_kind = DeadlineKind::kNotAfter;
};

// Raises the cluster's format, which shuts out the releases that cannot read it.
struct RaiseFormat {
  FormatNumber format = 0;
  OptionalFields optional_fields;
  NotAfter not_after;
  DeadlineKind deadline_kind = DeadlineKind::kNotAfter;
};

// Makes or moves a cursor, or with no timestamp removes it. A leader of 0.4.0 could not decode it.
struct MoveCursor {
  std::string name;
  std::optional<Timestamp> ts;
  OptionalFields optional_fields;
  NotAfter not_after;
  DeadlineKind deadline_kind = DeadlineKind::kNotAfter;
};

// The leader gives the index its id. A leader of 0.4.0 could decode neither of these two.
struct CreateIndex {
  IndexDefinition index;
  OptionalFields optional_fields;
  NotAfter not_after;
  DeadlineKind deadline_kind = DeadlineKind::kNotAfter;
};

struct DropIndex {
  std::string name;
  OptionalFields optional_fields;
  NotAfter not_after;
  DeadlineKind deadline_kind = DeadlineKind::kNotAfter;
};

// Begins a PURGE, or asks how the one with this id stands: the receipt's number is 1 once it is
// done. From format 4.
struct PurgeRange {
  uint64_t id = 0;
  KeySpan keys;
  OptionalFields optional_fields;
};

using Command = std::variant<Commit, AddPin, RenewPin, RemovePin, Configure, CutNow, HandOver,
                             RaiseFormat, MoveCursor, CreateIndex, DropIndex, PurgeRange>;

Deadline DeadlineOf(const Command& command);
// Each has the command keep to this deadline, as well as to any that it has.
void AddDeadline(Commit& commit, Deadline deadline);
template <typename Other>
Other WithDeadline(Other command, Deadline deadline) {
  const Deadline both = Stricter({command.not_after, command.deadline_kind}, deadline);
  command.not_after = both.ts;
  command.deadline_kind = both.kind;
  return command;
}
// Fails with kLate if the command may not have that timestamp.
Status CheckDeadline(const Command& command, Timestamp ts);

// Fails with kInvalid if the command breaks a limit, or writes a key twice.
Status Validate(const Command& command);

Result<Settings> Changed(Settings settings, const Configure& configure);

// Whether the commit may write a value. A full store refuses such a commit with the error below.
bool WritesValues(const Commit& commit);
Error StoreIsFull();
// Refuses a kExpire op that lacks the large value which it was to write again.
Error CouldNotCopy();

// A decimal integer as Redis reads one: no spaces, plus sign or leading zeros.
std::optional<int64_t> ParseInteger(std::string_view text);

// What kIncrement makes of a key. `number` is its value, if it is present and that is an integer.
Result<int64_t> Incremented(bool present, std::optional<int64_t> number, int64_t delta);

}  // namespace varve
