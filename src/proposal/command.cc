#include "proposal/command.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "base/hooks.h"
#include "base/limits.h"
#include "base/repeats.h"
#include "layers/check_format.h"
#include "table/row.h"

namespace varve {
namespace {

Status Check(const Commit& commit) {
  if (commit.ops.size() > kMaxCommitOps) {
    return MakeError(ErrorCode::kInvalid, "a commit has at most {} ops, not {}", kMaxCommitOps,
                     commit.ops.size());
  }
  if (commit.token.size() > kMaxTokenBytes) {
    return MakeError(ErrorCode::kInvalid, "a token is at most {} bytes, not {}", kMaxTokenBytes,
                     commit.token.size());
  }
  size_t value_bytes = 0;
  for (const Op& op : commit.ops) {
    if (op.key.empty() || op.key.size() > kMaxKeyBytes) {
      return MakeError(ErrorCode::kInvalid, "a key is 1 to {} bytes, not {}", kMaxKeyBytes,
                       op.key.size());
    }
    value_bytes += op.value.size();
    if (op.kind == OpKind::kExpire && ExpiryOf(commit, op) == nullptr) {
      return Error{ErrorCode::kInvalid, "an op that changes an expiry must say to what"};
    }
  }
  if (commit.expiries.size() > commit.ops.size()) {
    return Error{ErrorCode::kInvalid, "a commit has more expiries than ops"};
  }
  if (!commit.row_headers.empty() && commit.row_headers.size() != commit.ops.size()) {
    return Error{ErrorCode::kInvalid, "a commit has a row header for every op, or for none"};
  }
  for (const std::string& header : commit.row_headers) {
    if (header.size() > kMaxRowHeaderBytes) {
      return MakeError(ErrorCode::kInvalid, "a row's header is at most {} bytes, not {}",
                       kMaxRowHeaderBytes, header.size());
    }
    if (header.starts_with(kExpiryTag)) {
      return Error{ErrorCode::kInvalid, "only the leader puts an expiry in a row's header"};
    }
    value_bytes += header.size();
  }
  if (const auto key = FirstRepeat(
          commit.ops | std::views::filter([](const Op& op) { return op.kind != OpKind::kCheck; }) |
          std::views::transform([](const Op& op) { return std::string_view(op.key); }))) {
    return MakeError(ErrorCode::kInvalid, "the commit writes key {} twice", Quoted(*key));
  }
  if (value_bytes > kMaxValueBytes) {
    return MakeError(ErrorCode::kInvalid, "a commit's values are at most {} bytes, not {}",
                     kMaxValueBytes, value_bytes);
  }
  return kOk;
}

Status CheckLifetime(Duration lifetime) {
  if (lifetime > 0s && lifetime <= kMaxPinLifetime) return kOk;
  return MakeError(ErrorCode::kInvalid, "a pin lasts from 1 to {} seconds at a time",
                   kMaxPinLifetime / 1s);
}

}  // namespace

Deadline DeadlineOf(const Command& command) {
  if (const auto* commit = std::get_if<Commit>(&command)) {
    return Stricter({commit->not_after, commit->deadline_kind},
                    {commit->copy_not_after, commit->deadline_kind});
  }
  return std::visit(
      [](const auto& kind) -> Deadline {
        if constexpr (requires { kind.not_after; }) return {kind.not_after, kind.deadline_kind};
        return {};
      },
      command);
}

void AddDeadline(Commit& commit, Deadline deadline) {
  const Deadline both = Stricter({commit.not_after, commit.deadline_kind}, deadline);
  commit.deadline_kind = both.kind;
  // Only a token has any use for the later of two deadlines.
  if (commit.not_after && !commit.token.empty()) {
    commit.copy_not_after = deadline.ts;
  } else {
    commit.not_after = both.ts;
  }
}

void AddOp(Commit& commit, Op op, std::optional<Expiry> expiry) {
  if (expiry) {
    commit.expiries.resize(commit.ops.size());
    commit.expiries.push_back(expiry);
  }
  commit.ops.push_back(std::move(op));
}

Status CheckFormatAllows(const Commit& commit, FormatNumber format) {
  if (!HasExtras(commit)) return kOk;
  if (!commit.row_headers.empty()) RETURN_IF_ERROR(RequireFormat4(format, "a row header"));
  if (std::ranges::any_of(commit.ops, MayFailAlone))
    return RequireFormat4(format, "an overlapping increment");
  // To keep or end an expiry is harmless where there can be none.
  const bool sets_one = std::ranges::any_of(commit.ops, [&commit](const Op& op) {
    const Expiry* expiry = ExpiryOf(commit, op);
    return expiry != nullptr && (expiry->names_a_time() || op.kind == OpKind::kExpire);
  });
  return sets_one ? RequireFormat4(format, "expiry") : kOk;
}

Status CheckDeadline(const Command& command, Timestamp ts) {
  const Deadline deadline = DeadlineOf(command);
  if (!deadline.ts || ts <= *deadline.ts || PLANTED_BUG("deadline_ignored")) return kOk;
  REACHED("judge.late");
  return MakeError(ErrorCode::kLate,
                   "the write's turn came at {}, after its {} {}; nothing was applied", ts,
                   KeywordOf(deadline.kind), *deadline.ts);
}

Status Validate(const Command& command) {
  if (const auto* commit = std::get_if<Commit>(&command)) return Check(*commit);
  if (const auto* pin = std::get_if<AddPin>(&command)) return CheckLifetime(pin->lifetime);
  if (const auto* pin = std::get_if<RenewPin>(&command)) return CheckLifetime(pin->lifetime);
  if (const auto* move = std::get_if<MoveCursor>(&command)) return CheckCursorName(move->name);
  if (const auto* made = std::get_if<CreateIndex>(&command)) return CheckDefinition(made->index);
  if (const auto* drop = std::get_if<DropIndex>(&command)) return CheckName("an index", drop->name);
  if (const auto* configure = std::get_if<Configure>(&command)) {
    RETURN_IF_ERROR(Changed(Settings{}, *configure));
  }
  return kOk;
}

Result<Settings> Changed(Settings settings, const Configure& configure) {
  for (const SetSetting& change : configure.changes) {
    RETURN_IF_ERROR(ChangeSetting(settings, change.name, change.value));
  }
  if (configure.deputies) {
    ASSIGN_OR_RETURN(settings.deputies, ParseDeputies(std::to_string(*configure.deputies)));
  }
  if (configure.durability == Durability::kDeputies) settings.durability = Durability::kDeputies;
  if (configure.durability == Durability::kStore) settings.durability.reset();
  return settings;
}

bool WritesValues(const Commit& commit) {
  return std::ranges::any_of(commit.ops, [](const Op& op) {
    return op.kind != OpKind::kDelete && op.kind != OpKind::kDel && op.kind != OpKind::kCheck &&
           op.kind != OpKind::kReap;
  });
}

Error StoreIsFull() {
  return {ErrorCode::kFull,
          "the store is full; nothing was applied. UNPIN, delete keys, lower the retention or give "
          "the store more room"};
}

Error CouldNotCopy() {
  return {ErrorCode::kUnavailable,
          "the large value whose expiry was to change could not be copied; nothing was applied. "
          "Send it again"};
}

std::optional<int64_t> ParseInteger(std::string_view text) {
  int64_t number = 0;
  const auto [end, failure] = std::from_chars(text.begin(), text.end(), number);
  const bool padded = text.starts_with("-0") || (text.starts_with('0') && text.size() > 1);
  if (failure != std::errc() || end != text.end() || padded) return std::nullopt;
  return number;
}

Result<int64_t> Incremented(bool present, std::optional<int64_t> number, int64_t delta) {
  if (present && !number) {
    return Error{ErrorCode::kInvalid, "value is not an integer or out of range"};
  }
  int64_t sum = 0;
  if (__builtin_add_overflow(number.value_or(0), delta, &sum)) {
    return Error{ErrorCode::kInvalid, "increment or decrement would overflow"};
  }
  return sum;
}

}  // namespace varve
