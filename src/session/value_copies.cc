#include "session/value_copies.h"

#include <vector>

#include "base/async.h"
#include "base/hooks.h"
#include "layers/snapshot.h"
#include "table/blob_format.h"

namespace varve {
namespace {

constexpr size_t kFetchesAtOnce = 64;

struct Copy {
  size_t op = 0;
  uint64_t bytes = 0;
};

// Of its conditions, only NX and XX do not depend on the commit's timestamp.
bool MayWriteValue(Expiry expiry, const KeyState& key, Timestamp as_of) {
  expiry.conditions &= Expiry::kIfNone | Expiry::kIfSet;
  return !IsExpiredAt(key.expires_ts(), as_of) && expiry.Applies(as_of, key.expires_ts()) &&
         !IsExpiredAt(expiry.Resolve(as_of, key.expires_ts()), as_of);
}

std::vector<Copy> CopiesFor(const Proposal& proposal) {
  const auto& commit = std::get<Commit>(proposal.command);
  const Evidence& evidence = proposal.evidence;
  std::vector<Copy> copies;
  for (size_t i = 0, seen = 0; i < commit.expiries.size() && seen < evidence.keys.size(); ++i) {
    const Op& op = commit.ops[i];
    if (!HasCondition(commit, op)) continue;
    const KeyState& key = evidence.keys[seen++];
    if (op.kind != OpKind::kExpire || !IsPointer(key.row().kind)) continue;
    const Result<BlobPointer> pointer = DecodeBlobPointer(key.row().body());
    if (pointer.ok() && MayWriteValue(*ExpiryOf(commit, op), key, evidence.as_of)) {
      copies.push_back({i, pointer->value_size});
    }
  }
  return copies;
}

Task<Done> CopyValue(const Snapshot& snapshot, Op& op, Expiry& expiry) {
  Result<Entry> entry = co_await snapshot.Get(op.key);
  if (!entry.ok()) co_return Done{};
  REACHED("expiry.large_value_copied");
  op.value = std::move(entry->value);
  expiry.copied_version = entry->version;
  co_return Done{};
}

}  // namespace

uint64_t BytesToCopy(const Proposal& proposal) {
  uint64_t bytes = 0;
  for (const Copy& copy : CopiesFor(proposal)) bytes += copy.bytes;
  return bytes;
}

Task<> CopyValues(ViewPtr view, Proposal& proposal) {
  auto& commit = std::get<Commit>(proposal.command);
  const Timestamp ts = view->applied_ts();
  const Result<Snapshot> snapshot = Snapshot::At(std::move(view), ts);
  if (!snapshot.ok()) co_return;
  TaskScope scope;
  std::vector<Future<Done>> fetches;
  size_t awaited = 0;
  for (const Copy& copy : CopiesFor(proposal)) {
    if (fetches.size() == awaited + kFetchesAtOnce) co_await fetches[awaited++];
    fetches.push_back(
        Start(scope, CopyValue(*snapshot, commit.ops[copy.op], commit.expiries[copy.op].value())));
  }
  while (awaited < fetches.size()) co_await fetches[awaited++];
}

}  // namespace varve
