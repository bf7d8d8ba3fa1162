// The parts of compactions: what a leader orders, and what an owner replies.
#include "compaction/part_messages.h"
#include "compaction/write_part.h"
#include "tests/fuzz/sample_rows.h"
#include "tests/fuzz/target.h"
#include "tests/layers/test_layers.h"

namespace varve::fuzz {
namespace {

constexpr StorageTuning kTiny{.block_bytes = 64, .table_bytes = 256, .large_value_bytes = 100};

// Stores two runs, and gives the order to merge them.
PartOrder SampleOrder(TestLayers& layers) {
  PartOrder order{.part = {.drops = Part::Drops::kDeadRowsAndDeletes},
                  .ticket = Timestamp{30},
                  .state = {.horizon = Timestamp{12}},
                  .ranges = {{""}, {"k2"}},
                  .table_bytes = kTiny.table_bytes};
  const ViewPtr view = layers.MakeView({SampleRows(0), SampleRows(10)});
  for (const Run& run : view->checkpoint->manifest().tree.row_runs) {
    order.part.sources.push_back({run.tables, "k", "l"});
  }
  return order;
}

Result<WrittenPart> Fill(TestLayers& layers, PartOrder order) {
  const auto steering = std::make_shared<Steering>();
  steering->bytes_per_second = kGiB;
  return layers.box().Run(FillOrder(layers.storage(), std::move(order), steering, {}));
}

bool RunOrder(const std::string& input) {
  const Result<ToOwner> said = Decode<ToOwner>(Bytes(input));
  if (!said.ok() || !said->order || !CheckOrder(*said->order).ok()) return false;
  TestLayers layers(kTiny, kMiB);
  SampleOrder(layers);
  const Result<WrittenPart> written = Fill(layers, *said->order);
  return written.ok() &&
         layers.box().Run(CheckWritten(layers.storage(), *said->order, *written)).ok();
}

Inputs OrderSeeds() {
  TestLayers layers(kTiny);
  return {Text(ToOwner{SampleOrder(layers), kMiB})};
}

// The store holds what the seed names. What the leader accepts, readers will read.
bool RunWritten(const std::string& input) {
  const Result<FromOwner> reply = Decode<FromOwner>(Bytes(input));
  if (!reply.ok() || !reply->written) return false;
  TestLayers layers(kTiny, kMiB);
  const PartOrder order = SampleOrder(layers);
  std::ignore = Fill(layers, order);
  if (!layers.box().Run(CheckWritten(layers.storage(), order, *reply->written)).ok()) return false;
  std::vector<TableInfo> tables = reply->written->tables;
  std::ranges::sort(tables, [](const auto& a, const auto& b) { return Precedes(a, b); });
  return layers.Drain(*NewRunCursor(layers.storage(), tables)).ok();
}

Inputs WrittenSeeds() {
  TestLayers layers(kTiny, kMiB);
  return {Text(FromOwner{*Fill(layers, SampleOrder(layers))})};
}

}  // namespace

const Target kPartOrder{"part_order", RunOrder, OrderSeeds};
const Target kWrittenPart{"written_part", RunWritten, WrittenSeeds};

}  // namespace varve::fuzz
