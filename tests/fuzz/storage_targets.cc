// Manifests, tables and blobs, read as clients and compaction read them.
#include "base/envelope.h"
#include "layers/tree_delta.h"
#include "table/blob.h"
#include "table/block.h"
#include "table/hash_index_reader.h"
#include "tests/fuzz/sample_rows.h"
#include "tests/fuzz/target.h"
#include "tests/layers/test_layers.h"

namespace varve::fuzz {
namespace {

constexpr StorageTuning kTiny{.block_bytes = 64,
                              .table_bytes = 512,
                              .large_value_bytes = 100,
                              .page_steps = 5,
                              .skip_rows = 2};
constexpr ObjectId kId{Timestamp{1}, 1000};

bool ScanAll(TestLayers& layers, const ViewPtr& view, Timestamp ts, RangeQuery query) {
  for (std::optional<std::string> last;;) {
    const Result<Page> page = layers.Range(view, ts, query);
    if (!page.ok() || !page->next) return page.ok();
    INVARIANT(!last || (query.reverse ? page->next < last : page->next > last), "a scan advances");
    last = page->next;
    Resume(query, *page);
  }
}

// False if any read fails.
bool ReadAll(TestLayers& layers, Manifest manifest) {
  View made = *layers.MakeView({});
  made.applied.ts = Timestamp{20};
  made.checkpoint = std::make_shared<Checkpoint>(layers.storage(), std::move(manifest));
  const auto view = std::make_shared<const View>(made);
  bool sound = true;
  for (const char* key : {"k1", "k2", "k3"}) {
    sound &= layers.Get(view, Timestamp{5}, key).ok();
    sound &= layers.History(view, key, 10).ok();
  }
  for (const bool reverse : {false, true}) {
    sound &= ScanAll(layers, view, view->applied_ts(), {.reverse = reverse});
    sound &= ScanAll(layers, view, Timestamp{5},
                     {.range = {.prefix = "k"}, .reverse = reverse, .limit = 1, .keys_only = true});
  }
  for (const Run& run : view->checkpoint->manifest().tree.row_runs) {
    const Result<TestRows> rows = layers.Drain(*NewRunCursor(layers.storage(), run.tables));
    sound &= rows.ok();
    for (const TableInfo& table : run.tables) {
      sound &= layers.box().Run(ReadSections(layers.storage(), table)).ok();
    }
    if (!rows.ok()) continue;
    for (const TableInfo& table : run.tables) {
      sound &= layers.box().Run(VerifyHashIndex(layers.storage(), table)).ok();
    }
    // As compaction would, which insists on their order.
    TableBuilder rewritten(layers.storage(), kId);
    for (const TestRow& row : *rows) rewritten.Add(row.view());
  }
  layers.box().Run(view->checkpoint->Warm(*view->checkpoint));

  // Again by the hash indexes, and with blocks that are read in passing.
  layers.ResetCache(kMiB);
  layers.objects().conditions().resident_share = 1;
  made.checkpoint = std::make_shared<Checkpoint>(layers.storage(), view->checkpoint->manifest());
  sound &= layers.box().Run(made.checkpoint->LoadHashIndexes()).ok();
  const auto indexed = std::make_shared<const View>(made);
  for (const char* key : {"k1", "k2", "k3"}) {
    for (const int64_t ts : {5, 20}) sound &= layers.Get(indexed, Timestamp{ts}, key).ok();
  }
  return sound;
}

Manifest WriteSampleTables(TestLayers& layers) {
  return layers.MakeView({SampleRows(0), SampleRows(10)})->checkpoint->manifest();
}

// The input is a manifest's body. The store holds the sound tables that the seed names.
bool RunManifest(const std::string& input) {
  TestLayers layers(kTiny, kMiB);
  const std::string name = ManifestName(WriteSampleTables(layers).ref);
  layers.objects().Write(name, SealAsIs(layers.storage().cluster, name, input));
  const Result<Manifest> manifest = layers.box().Run(LoadManifest(layers.storage(), {}));
  return manifest.ok() && ReadAll(layers, *manifest);
}

Inputs ManifestSeeds() {
  TestLayers layers(kTiny);
  return {Text(WriteSampleTables(layers))};
}

Inputs ManifestCrashers() {
  TestLayers layers(kTiny);
  Manifest repeats_a_table = WriteSampleTables(layers);
  repeats_a_table.tree.row_runs.push_back(repeats_a_table.tree.row_runs.front());
  return {Text(repeats_a_table)};
}

Tree WithBlobs(Tree tree, uint64_t first) {
  std::vector<BlobInfo> blobs;
  for (uint64_t nonce = first; nonce < first + 4; ++nonce)
    blobs.push_back({{{}, nonce}, 20, 1 + first});
  tree.blobs = BlobList(blobs);
  return tree;
}

// The input is the body of a delta that follows the sample tree.
bool RunDelta(const std::string& input) {
  TestLayers layers(kTiny, kMiB);
  const Manifest known{.ref = {CheckpointId{1}},
                       .tree = WithBlobs(WriteSampleTables(layers).tree, 0)};
  const Manifest next{.ref = {CheckpointId{2}}, .chain = DeltaChain{known.ref.id}};
  const ClusterId cluster = layers.storage().cluster;
  layers.objects().Write(ManifestName(next.ref), Seal(cluster, ManifestName(next.ref), next));
  layers.objects().Write(DeltaName(next.ref), SealAsIs(cluster, DeltaName(next.ref), input));
  const Result<Manifest> loaded =
      layers.box().Run(LoadManifest(layers.storage(), next.ref, &known));
  if (!loaded.ok()) return false;
  const BlobList& blobs = loaded->tree.blobs;
  INVARIANT(std::ranges::adjacent_find(blobs, std::greater_equal(), &BlobInfo::id) == blobs.end(),
            "no delta puts blobs out of order");
  return ReadAll(layers, *loaded);
}

Inputs DeltaSeeds() {
  TestLayers layers(kTiny);
  const Tree before = WithBlobs(WriteSampleTables(layers).tree, 0);
  Tree after = WithBlobs(before, 2);
  after.row_runs[0].tables[0].due = true;
  return {Text(DeltaBetween(before, after)), Text(DeltaBetween({}, before))};
}

std::string SealBlock(ClusterId cluster, size_t offset, std::string block) {
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(block.data()),
                                  BlockChecksum(cluster, kId, offset, block));
  return block;
}

// The input is a table's blocks, without their checksums.
bool RunTable(const std::string& input) {
  TestLayers layers(kTiny, kMiB);
  TableInfo info{.id = kId, .first_key = "k", .last_key = "l", .newest_ts = Timestamp{20}};
  std::string table;
  for (const std::string& block : Split(input)) {
    table += SealBlock(layers.storage().cluster, info.size,
                       std::string(kBlockChecksumBytes, '\0') + block);
    info.root_size = table.size() - info.size;
    info.size = table.size();
  }
  layers.objects().Write(TestLayers::Name(info), Bytes(std::move(table)));
  return ReadAll(layers, {.tree = {.row_runs = {{{info}}}}});
}

std::string TableSeed(size_t block_bytes) {
  TestLayers layers({.block_bytes = block_bytes, .skip_rows = kTiny.skip_rows});
  TableBuilder builder(layers.storage(), kId);
  for (const TestRow& row : Sorted(SampleRows(0))) builder.Add(row.view());
  const Bytes table = std::move(builder).Finish().bytes;
  // A block ends where its checksum holds.
  Inputs blocks;
  for (size_t begin = 0, size = sizeof(BlockHeader); begin < table.size(); ++size) {
    const std::string block(table.view().substr(begin, size));
    if (block != SealBlock(layers.storage().cluster, begin, block)) continue;
    blocks.push_back(block.substr(kBlockChecksumBytes));
    begin += std::exchange(size, sizeof(BlockHeader));
  }
  return Join(blocks);
}

Inputs TableSeeds() { return {TableSeed(1), TableSeed(128), TableSeed(4 * kKiB)}; }

struct BlobRead {
  Bytes pointer;
  uint64_t offset = 0;
  uint64_t size = UINT64_MAX;
  uint16_t cut_short_by = 0;
};

const std::string& SampleValue() {
  static const std::string value = [] {
    std::string digits;
    while (digits.size() < 2 * kBlobChunkBytes + 100) digits += std::to_string(digits.size());
    return digits;
  }();
  return value;
}

BlobBuilder NewBlob(ClusterId cluster) {
  return {cluster, kId, kBlobHeaderBytes + StoredValueSize(SampleValue().size())};
}

// A blob holds only values and checksums, so the input is a pointer into a sound one.
bool RunBlob(const std::string& input) {
  const Result<BlobRead> read = Decode<BlobRead>(Bytes(input));
  if (!read.ok()) return false;
  const Result<BlobPointer> pointer = DecodeBlobPointer(read->pointer.view());
  if (!pointer.ok()) return false;
  TestLayers layers({}, kMiB);
  BlobBuilder builder = NewBlob(layers.storage().cluster);
  builder.Add(SampleValue());
  const Bytes blob = std::move(builder).Finish();
  layers.objects().Write(ObjectName(ObjectKind::kBlob, kId),
                         blob.Slice(0, blob.size() - read->cut_short_by));
  const Result<Bytes> value =
      layers.box().Run(ReadBlobValue(layers.storage(), *pointer, read->offset, read->size));
  INVARIANT(!value.ok() || SampleValue().find(value->view()) != std::string::npos,
            "only bytes that were stored are returned");
  return value.ok();
}

Inputs BlobSeeds() {
  const Bytes pointer = Encode(NewBlob({}).Add(SampleValue()));
  return {Text(BlobRead{pointer}), Text(BlobRead{pointer, kBlobChunkBytes - 1, 2})};
}

}  // namespace

const Target kManifest{"manifest", RunManifest, ManifestSeeds, ManifestCrashers};
const Target kDelta{"delta", RunDelta, DeltaSeeds};
const Target kTable{"table", RunTable, TableSeeds};
const Target kBlob{"blob", RunBlob, BlobSeeds};

}  // namespace varve::fuzz
