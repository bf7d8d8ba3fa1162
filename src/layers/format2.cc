#include "layers/format2.h"

#include <set>

#include "base/limits.h"

namespace varve::format2 {
namespace {

template <typename Old, typename New>
std::vector<New> Each(const std::vector<Old>& list, New (*upgrade)(const Old&)) {
  std::vector<New> upgraded;
  upgraded.reserve(list.size());
  for (const Old& old : list) upgraded.push_back(upgrade(old));
  return upgraded;
}

varve::TimeSpan UpgradeSpan(const TimeSpan& old) { return {.from = old.from, .until = old.until}; }

varve::Reign UpgradeReign(const Reign& old) {
  return {.nonce = old.nonce, .after_ts = old.after_ts};
}

varve::Pin UpgradePin(const Pin& old) {
  return {.id = old.id, .ts = old.ts, .steady_expiry = old.steady_expiry};
}

varve::RowSample UpgradeSample(const RowSample& old) {
  return {.key_hash = old.key_hash, .ts = old.ts, .weight = old.weight, .dead_ts = old.dead_ts};
}

varve::TableInfo UpgradeTable(const TableInfo& old) {
  return {.id = old.id,
          .size = old.size,
          .root_size = old.root_size,
          .first_key = old.first_key,
          .last_key = old.last_key,
          .oldest_ts = old.oldest_ts,
          .newest_ts = old.newest_ts,
          .rows = old.rows,
          .deletes = old.deletes,
          .blob_bytes = old.blob_bytes,
          .newest_small_blob = old.newest_small_blob,
          .samples = Each(old.samples, UpgradeSample),
          .due = old.due};
}

varve::Run UpgradeRun(const Run& old) {
  return {.tables = Each(old.tables, UpgradeTable), .merging = old.merging};
}

varve::BlobInfo UpgradeBlob(const BlobInfo& old) {
  return {.id = old.id,
          .size = old.size,
          .live_bytes = old.live_bytes,
          .repacked = old.repacked,
          .draining = old.draining};
}

// These formats took each timestamp up to `now` for its date, but for the doubts that they listed.
// They did not say when the clock had stepped, so retention counts from the upgrade.
Timeline UpgradeDoubts(const AddedState& old, Timestamp now) {
  std::vector<varve::TimeSpan> doubts = Each(old.earlier_doubts, UpgradeSpan);
  doubts.push_back(UpgradeSpan(old.doubtful_dates));
  if (old.disputed_since) doubts.push_back({*old.disputed_since, Timestamp::Max()});
  if (doubts.size() > Timeline::kMostSpans) return {.spans = {}};  // No release wrote so many.
  const Timestamp ages_from = std::max(old.ages_from, old.disputed_since.value_or(Timestamp{}));

  std::set<Timestamp> edges = {Timestamp{}, ages_from};
  for (const varve::TimeSpan doubt : doubts) edges.insert({doubt.from, doubt.until});
  std::vector<Timeline::Span> spans;
  for (const Timestamp from : edges) {
    if (from < Timestamp{} || from > now) continue;
    if (!spans.empty()) spans.back().until = from - 1us;
    if (!spans.empty() && from == ages_from) spans.back().leap = kMaxLag;
    const bool doubted =
        std::ranges::any_of(doubts, [from](varve::TimeSpan doubt) { return doubt.Contains(from); });
    spans.push_back({.from = from,
                     .until = now,
                     .date = doubted ? kUnknownLead : Lead{},
                     .store = doubted ? kUnknownLead : Lead{-kClockTolerance, kClockTolerance},
                     .steady = kUnknownLead});
  }
  return {std::move(spans), {now}};
}

}  // namespace

varve::ClusterState Upgrade(const ClusterState& old, Timestamp now) {
  return {.format = kFirstExtensibleFormat,
          .settings = {.retention = old.retention,
                       .checkpoint_interval = old.checkpoint_interval,
                       .lease = old.lease},
          .horizon = old.horizon,
          .token_horizon = old.token_horizon,
          .closed_blob_ticket = old.closed_blob_ticket,
          .pins = Each(old.pins, UpgradePin),
          .timeline = UpgradeDoubts(old.added.fields, now),
          .store_full = old.added->store_full,
          .lost_history = UpgradeSpan(old.added->lost_history),
          .reigns = Each(old.added->reigns, UpgradeReign),
          .restored_on = old.added->restored_on};
}

varve::ClusterTime Upgrade(const ClusterTime& old) { return {.ts = old.ts, .gained = old.gained}; }

varve::Leadership Upgrade(const Leadership& old) {
  return {.epoch = {.number = old.epoch_number, .nonce = old.epoch_nonce},
          .name = old.name,
          .peer_address = old.peer_address};
}

varve::Manifest Upgrade(const Manifest& old) {
  return {.ref = old.ref,
          .cut = {.slot = old.cut.slot,
                  .time = Upgrade(old.cut.time),
                  .leadership = Upgrade(old.cut.leadership),
                  .state = Upgrade(old.cut.state, old.cut.time.ts)},
          .closed_job_ticket = old.closed_job_ticket,
          .tree = {.row_runs = Each(old.row_runs, UpgradeRun),
                   .token_runs = Each(old.token_runs, UpgradeRun),
                   .blobs = BlobList(Each(old.blobs, UpgradeBlob))}};
}

}  // namespace varve::format2
