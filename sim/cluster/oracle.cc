#include "sim/cluster/oracle.h"

#include <algorithm>

#include <absl/strings/numbers.h>

namespace varve::sim {
namespace {

bool HasEnded(Timestamp expires_ts, Timestamp now) {
  return expires_ts > Timestamp{} && now >= expires_ts;
}

// The newest version at `at`, unless it has expired by `now`.
template <typename Versions>
Entry EntryAt(const Versions& versions, Timestamp at, Timestamp now) {
  const auto newest = versions.lower_bound(at);
  if (newest == versions.end()) return {};
  const auto& [value, expires_ts] = newest->second;
  if (!value || HasEnded(expires_ts, now)) return {};
  return {newest->first, *value, value->size(), expires_ts};
}

// When a key expires after a write at `now`. Unset if the write's condition leaves that alone.
std::optional<Timestamp> NewExpiry(const Expiry& expiry, Timestamp now, Timestamp old) {
  Timestamp asked;
  if (expiry.kind == Expiry::Kind::kKeep) asked = old;
  if (expiry.kind == Expiry::Kind::kAfter) asked = now + expiry.time;
  if (expiry.kind == Expiry::Kind::kAt) asked = Timestamp{} + expiry.time;
  const bool had = old != Timestamp{};
  const bool has = asked != Timestamp{};
  const auto wants = [&](int condition) { return (expiry.conditions & condition) != 0; };
  if ((wants(Expiry::kIfNone) && had) || (wants(Expiry::kIfSet) && !had) ||
      (wants(Expiry::kIfLater) && (!had || (has && asked <= old))) ||
      (wants(Expiry::kIfSooner) && (!has || (had && asked >= old)))) {
    return std::nullopt;
  }
  return asked;
}

std::optional<Timestamp> NewExpiry(const Commit& commit, const Op& op, Timestamp now,
                                   const Entry& old) {
  const Expiry usual = op.kind == OpKind::kIncrement ? Expiry::Keep() : Expiry{};
  const Expiry* given = ExpiryOf(commit, op);
  return NewExpiry(given != nullptr ? *given : usual, now, old.expires_ts);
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

void Oracle::Fold(const Commit& commit, const Op& op, Timestamp ts, Versions& versions) {
  if (op.kind == OpKind::kCheck || op.kind == OpKind::kReap) return;
  const Entry before = EntryAt(versions, ts, ts);
  const std::optional<Timestamp> expiry = NewExpiry(commit, op, ts, before);
  if (op.kind == OpKind::kExpire && (!before.present() || !expiry)) return;
  Version after{op.kind == OpKind::kExpire ? before.value : op.value,
                expiry.value_or(before.expires_ts)};
  if (op.kind == OpKind::kIncrement) {
    const std::optional<int64_t> sum = Incremented(before, op.delta);
    if (!sum && MayFailAlone(op)) return;
    after.value = Bytes(std::to_string(sum.value_or(0)));
  }
  const bool deletes =
      op.kind == OpKind::kDelete || op.kind == OpKind::kDel || HasEnded(after.expires_ts, ts);
  if (!deletes || before.present()) versions[ts] = deletes ? Version{} : after;
}

const Oracle::Rows& Oracle::rows() const {
  for (auto next = commits_.upper_bound(folded_); next != commits_.end(); ++next) {
    folded_ = next->first;
    for (const Op& op : next->second.ops) {
      Fold(next->second, op, folded_, rows_[op.key]);
    }
  }
  return rows_;
}

Result<int64_t> Oracle::Judge(Timestamp at, const Commit& commit) const {
  int64_t deleted = 0;
  std::optional<int64_t> sum;
  for (const Op& op : commit.ops) {
    const auto [entry, changed_ts] = Before(at, op.key);
    const auto changed_since = [&](std::optional<Timestamp> read_at) {
      return read_at && changed_ts > *read_at;
    };
    if (!KindAllows(op.kind, entry) || op.if_version.value_or(entry.version) != entry.version ||
        changed_since(commit.read_at) || changed_since(op.read_at)) {
      return Error{ErrorCode::kConflict, op.key};
    }
    if (entry.present() && (op.kind == OpKind::kDelete || op.kind == OpKind::kDel)) ++deleted;
    if (entry.present() && op.kind == OpKind::kExpire && NewExpiry(commit, op, at + 1us, entry)) {
      ++deleted;
    }
    if (op.kind != OpKind::kIncrement) continue;
    if (MayFailAlone(op)) {
      if (Incremented(entry, 0) && !Incremented(entry, op.delta))
        deleted |= int64_t{1} << op.value.view().front();
      continue;
    }
    sum = Incremented(entry, op.delta);
    if (!sum) return Error{ErrorCode::kInvalid, op.key};
  }
  return sum.value_or(deleted);
}

std::pair<Entry, Timestamp> Oracle::Before(Timestamp at, const std::string& key) const {
  const auto found = rows().find(key);
  if (found == rows_.end()) return {};
  const auto newest = found->second.lower_bound(at);
  if (newest == found->second.end()) return {};
  const Timestamp now = std::min(at, Timestamp::Max() - 1us) + 1us;
  const Timestamp expires_ts = newest->second.expires_ts;
  return {EntryAt(found->second, at, now), HasEnded(expires_ts, now) ? expires_ts : newest->first};
}

Entry Oracle::Get(Timestamp at, const std::string& key) const {
  const auto found = rows().find(key);
  return found == rows_.end() ? Entry{} : EntryAt(found->second, at, at);
}

std::vector<PageRow> Oracle::Scan(Timestamp at, const KeyRange& range) const {
  std::vector<PageRow> found;
  const std::string first = std::max(range.prefix, range.lower ? range.lower->key : "");
  for (auto row = rows().lower_bound(first); row != rows_.end(); ++row) {
    const auto& [key, versions] = *row;
    if (!Contains(range, key)) {
      if (key > first) break;
    } else if (const Entry entry = EntryAt(versions, at, at); entry.present()) {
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
    const auto& [value, expires_ts] = row->second;
    if (HasEnded(expires_ts, at)) history.push_back({expires_ts});
    history.push_back({row->first, value});
    at = row->first - 1us;
  }
  return history;
}

std::set<Timestamp> Oracle::Expiries() const {
  std::set<Timestamp> times;
  for (const auto& [key, versions] : rows()) {
    Timestamp until = Timestamp::Max();
    for (const auto& [ts, version] : versions) {
      if (HasEnded(version.expires_ts, std::exchange(until, ts))) times.insert(version.expires_ts);
    }
  }
  return times;
}

std::vector<KeyChange> Oracle::Changes(Timestamp since, Timestamp until, const KeyRange& range,
                                       const Deletes& seen) const {
  std::vector<KeyChange> changes;
  for (const auto& [key, versions] : rows()) {
    if (!Contains(range, key)) continue;
    std::set<Timestamp> times = seen.contains(key) ? seen.at(key) : std::set<Timestamp>();
    for (const auto& [ts, version] : versions) times.insert(ts);
    Version old;
    for (const Timestamp ts : times) {
      const auto written = versions.find(ts);
      if (written == versions.end() && !(old.value && HasEnded(old.expires_ts, ts))) continue;
      const Version now = written == versions.end() ? Version{} : written->second;
      if (ts > since && ts <= until) changes.push_back({ts, key, now.value, old.value});
      old = now;
    }
  }
  std::ranges::sort(changes, {},
                    [](const KeyChange& one) { return std::tie(one.version, one.key); });
  return changes;
}

}  // namespace varve::sim
