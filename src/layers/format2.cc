#include "layers/format2.h"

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

}  // namespace

varve::ClusterState Upgrade(const ClusterState& old) {
  return {.format = kFirstExtensibleFormat,
          .settings = {.retention = old.retention,
                       .checkpoint_interval = old.checkpoint_interval,
                       .lease = old.lease},
          .horizon = old.horizon,
          .token_horizon = old.token_horizon,
          .closed_blob_ticket = old.closed_blob_ticket,
          .last_step_ts = old.last_step_ts,
          .pins = Each(old.pins, UpgradePin),
          .doubtful_dates = UpgradeSpan(old.added->doubtful_dates),
          .store_full = old.added->store_full,
          .disputed_since = old.added->disputed_since,
          .earlier_doubts = Each(old.added->earlier_doubts, UpgradeSpan),
          .ages_from = old.added->ages_from,
          .lost_history = UpgradeSpan(old.added->lost_history),
          .reigns = Each(old.added->reigns, UpgradeReign),
          .made_up = Each(old.added->made_up, UpgradeSpan),
          .restored_on = old.added->restored_on,
          .clock_lag = old.added->clock_lag,
          .store_lead = old.added->store_lead,
          .moved_in_dispute = old.added->moved_in_dispute};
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
                  .state = Upgrade(old.cut.state)},
          .closed_job_ticket = old.closed_job_ticket,
          .tree = {.row_runs = Each(old.row_runs, UpgradeRun),
                   .token_runs = Each(old.token_runs, UpgradeRun),
                   .blobs = Each(old.blobs, UpgradeBlob)}};
}

}  // namespace varve::format2
