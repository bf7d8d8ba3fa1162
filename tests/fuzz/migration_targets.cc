// A node that starts on the log of an earlier release, and `varve verify` on the same.
#include "catalog/format2.h"
#include "migration/old_batch.h"
#include "tests/fuzz/target.h"
#include "tests/migration/old_cluster.h"

namespace varve::fuzz {
namespace {

// The batch lies beside its record, so that either can change its length.
struct OldObject {
  format2::Record record;
  std::optional<format2::Batch> batch;
  bool is_twin = false;
};

// Each object is stored where it says that it belongs.
bool RunOldLog(const std::string& input) {
  sim::OldCluster cluster;
  for (const std::string& text : Split(input)) {
    const Bytes bytes(text);
    Result<OldObject> object = Decode<OldObject>(bytes);
    if (!object.ok()) return false;
    auto* const part = std::get_if<BatchPart>(&object->record.body);
    if (part != nullptr && object->batch) part->bytes = Encode(*object->batch);
    object->is_twin ? cluster.WriteTwin(object->record) : cluster.WriteRecord(object->record);
  }
  const bool is_sound = cluster.Damaged().empty();
  const sim::TestNode& node = cluster.StartNode({.cache_bytes = kMiB});
  return cluster.world().RunUntil([&] { return node.serving() && node.view()->leading; }, 300ms) &&
         is_sound;
}

Inputs OldLogSeeds() {
  sim::OldCluster cluster;
  Inputs objects;
  const auto add = [&](format2::Record record, bool is_twin) {
    record.lease = 1ms;
    cluster.Append(record);
    OldObject object{.record = record, .is_twin = is_twin};
    if (const auto* part = std::get_if<BatchPart>(&record.body)) {
      object.batch = *Decode<format2::Batch>(part->bytes);
      object.batch->state = {.retention = 1h, .checkpoint_interval = 1h, .lease = 1s};
      object.record.body = BatchPart{};
    }
    objects.push_back(Text(object));
  };
  add(cluster.Batch("a"), /*is_twin=*/false);
  add(cluster.Fence(), /*is_twin=*/true);
  add(cluster.Batch("b"), /*is_twin=*/false);
  format2::Record wide = cluster.Batch(std::string(600, 'c'));
  wide.body = std::get<CompressedPart>(Compressed({.body = std::get<BatchPart>(wide.body)}).body);
  add(wide, /*is_twin=*/false);
  const std::string open = Join(objects);
  add(format2::ClosingFence(cluster.cluster_id(), cluster.end()).record, /*is_twin=*/false);
  return {open, Join(objects)};
}

}  // namespace

const Target kOldLog{"old_log", RunOldLog, OldLogSeeds};

}  // namespace varve::fuzz
