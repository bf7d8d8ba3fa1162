#include "tests/migration/old_cluster.h"

#include "admin/verify.h"
#include "base/envelope.h"
#include "catalog/format2.h"
#include "migration/old_batch.h"

namespace varve::sim {
namespace {

constexpr FormatNumber kVersion = 2;

}  // namespace

OldCluster::OldCluster(uint64_t seed) : TestCluster({.nodes = 0, .seed = seed}) {
  for (const std::string& name : store().Names()) store().Remove(name);
  store().Write(std::string(kIdentityName),
                Seal({}, kIdentityName, format2::Identity{cluster_id(), "secret"}, kVersion));
  WriteRoot({});
  Append(Fence());
}

format2::Record OldCluster::Batch(const std::string& key, int64_t in_flight) {
  closed_ = closed_ + 2us;
  format2::Batch batch{.closed = {closed_}};
  if (!key.empty()) {
    batch.verdicts.push_back(
        {.receipt = {closed_ - 1us}, .mutations = {{Space::kRows, key, RowKind::kInline, key}}});
  }
  return {.position = end_,
          .confirmed = end_.slot - 1 - in_flight,
          .lease = kLease,
          .body = BatchPart{Encode(batch)}};
}

format2::Record OldCluster::Fence() {
  return {.position = end_,
          .confirmed = end_.slot - 1,
          .lease = kLease,
          .body = format2::Fence{{end_.epoch.number + 1, world().random().Next(), "old", "old"}}};
}

LogPosition OldCluster::Append(const format2::Record& record) {
  WriteRecord(record);
  end_ = record.next();
  return record.position;
}

void OldCluster::WriteRecord(const format2::Record& record) {
  store().Write(RecordName(record.position), Sealed(record));
}

void OldCluster::WriteTwin(const format2::Record& record) {
  store().Write(format2::TwinName(record.position), Sealed(record));
}

Bytes OldCluster::Sealed(const format2::Record& record) const {
  return Seal(cluster_id(), RecordName(record.position), record, kVersion);
}

void OldCluster::WriteCheckpoint() {
  const LogPosition cut = Append("");
  Append("");
  WriteRoot(cut.slot);
  for (Slot slot; slot <= cut.slot; slot = slot + 1) store().Remove(RecordName({cut.epoch, slot}));
}

void OldCluster::WriteRoot(Slot cut) {
  const format2::Manifest manifest{
      .ref = {CheckpointId{roots_}, 1},
      .cut = {.slot = cut,
              .time = {closed_ - 2us},
              .leadership = {end_.epoch.number, end_.epoch.nonce},
              .state = {.retention = 1h, .checkpoint_interval = 1h, .lease = kLease}}};
  const format2::Root root{.added = {{end_.epoch}},
                           .number = ++roots_,
                           .checkpoint = manifest.ref,
                           .cut_slot = cut,
                           .confirmed = end_.slot - 1,
                           .last_collected = cut};
  const auto write = [this](const std::string& name, const auto& value) {
    store().Write(name, Seal(cluster_id(), name, value, kVersion));
  };
  write(ManifestName(manifest.ref), manifest);
  write(RootName(root.number, cluster_id()), root);
}

TestNode& OldCluster::StartNode(NodeOptions options) {
  TestNode& node = nodes().emplace_back(*this, fmt::format("n{}", nodes().size()), options);
  node.Start();
  return node;
}

std::vector<std::string> OldCluster::Damaged() {
  const Result<VerifyReport> report = Await(Verify(client()));
  std::vector<std::string> lines;
  for (const auto& [name, line] : report->damaged) lines.push_back(line);
  return lines;
}

}  // namespace varve::sim
