#include "sim/cluster/oracle.h"

#include <absl/strings/numbers.h>

namespace varve::sim {
namespace {

template <typename Versions>
Entry EntryAt(const Versions& versions, Timestamp at) {
  const auto newest = versions.lower_bound(at);
  if (newest == versions.end()) return {};
  const auto& [version, value] = *newest;
  return value ? Entry{version, *value, value->size()} : Entry{};
}

std::optional<int64_t> Incremented(const Entry& entry, int64_t delta) {
  int64_t number = 0;
  if (entry.present() && (!absl::SimpleAtoi(std::string(entry.value.view()), &number) ||
                          std::to_string(number) != entry.value.view())) {
    return std::nullopt;
  }
  if (__builtin_add_overflow(number, delta, &number)) return std::nullopt;
  return number;
}

bool KindAllows(OpKind kind, const Entry& entry) {
  if (kind == OpKind::kInsert) return !entry.present();
  return entry.present() || (kind != OpKind::kUpdate && kind != OpKind::kDelete);
}

}  // namespace

bool Contains(const KeyRange& range, std::string_view key) {
  const auto& [lower, upper, prefix] = range;
  return key.starts_with(prefix) &&
         (!lower || key > lower->key || (lower->inclusive && key == lower->key)) &&
         (!upper || key < upper->key || (upper->inclusive && key == upper->key));
}

void Oracle::Apply(Timestamp ts, const Commit& commit) {
  if (!commits_.emplace(ts, commit).second || ts > folded_) return;
  rows_.clear();
  folded_ = {};
}

const Oracle::Rows& Oracle::rows() const {
  for (auto next = commits_.upper_bound(folded_); next != commits_.end(); ++next) {
    folded_ = next->first;
    for (const Op& op : next->second.ops) {
      Versions& versions = rows_[op.key];
      const Entry before = EntryAt(versions, folded_);
      if (op.kind == OpKind::kDelete || op.kind == OpKind::kDel) {
        if (before.present()) versions[folded_] = std::nullopt;
      } else if (op.kind == OpKind::kIncrement) {
        versions[folded_] = Bytes(std::to_string(Incremented(before, op.delta).value_or(0)));
      } else if (op.kind != OpKind::kCheck) {
        versions[folded_] = op.value;
      }
    }
  }
  return rows_;
}

Result<int64_t> Oracle::Judge(Timestamp at, const Commit& commit) const {
  int64_t deleted = 0;
  std::optional<int64_t> sum;
  for (const Op& op : commit.ops) {
    const Entry entry = Get(at, op.key);
    const std::vector<HistoryEntry> history = History(at, op.key);
    const auto changed_since = [&](std::optional<Timestamp> read_at) {
      return read_at && !history.empty() && history.front().version > *read_at;
    };
    if (!KindAllows(op.kind, entry) || op.if_version.value_or(entry.version) != entry.version ||
        changed_since(commit.read_at) || changed_since(op.read_at)) {
      return Error{ErrorCode::kConflict, op.key};
    }
    if (entry.present() && (op.kind == OpKind::kDelete || op.kind == OpKind::kDel)) ++deleted;
    if (op.kind != OpKind::kIncrement) continue;
    sum = Incremented(entry, op.delta);
    if (!sum) return Error{ErrorCode::kInvalid, op.key};
  }
  return sum.value_or(deleted);
}

Entry Oracle::Get(Timestamp at, const std::string& key) const {
  const auto found = rows().find(key);
  return found == rows_.end() ? Entry{} : EntryAt(found->second, at);
}

std::vector<PageRow> Oracle::Scan(Timestamp at, const KeyRange& range) const {
  std::vector<PageRow> found;
  const std::string first = std::max(range.prefix, range.lower ? range.lower->key : "");
  for (auto row = rows().lower_bound(first); row != rows_.end(); ++row) {
    const auto& [key, versions] = *row;
    if (!Contains(range, key)) {
      if (key > first) break;
    } else if (const Entry entry = EntryAt(versions, at); entry.present()) {
      found.push_back({key, entry.value.view(), entry.version});
    }
  }
  return found;
}

std::vector<HistoryEntry> Oracle::History(Timestamp at, const std::string& key) const {
  std::vector<HistoryEntry> history;
  const auto found = rows().find(key);
  if (found == rows_.end()) return history;
  for (auto row = found->second.lower_bound(at); row != found->second.end(); ++row) {
    history.push_back({row->first, row->second});
  }
  return history;
}

}  // namespace varve::sim
