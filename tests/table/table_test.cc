#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "table/block.h"
#include "table/filter.h"
#include "table/hash_index_reader.h"
#include "table/lookup.h"
#include "tests/table/test_storage.h"

namespace varve {
namespace {

using testing::HasSubstr;

// A table of several index blocks, each over several data blocks, some of them compressed.
class SmallTable : public testing::Test {
 protected:
  SmallTable() {
    for (TestRow& row : rows) row.payload.append(row.key.back() % 2 * 40, '.');
    run = test.WriteRun(rows);
    name = TestStorage::Name(run.front());
    stored = test.objects().Read(name)->view();
  }

  void Replace(std::string bytes) {
    test.objects().Write(name, Bytes(std::move(bytes)));
    test.ResetCache();
  }

  Result<TestRows> Scan(bool reverse = false, Lane lane = Lane::kBulk) {
    return test.Drain(*NewRunCursor(test.storage(), run, {.reverse = reverse}, {.lane = lane}));
  }

  Result<HashIndex> LoadIndex() {
    return test.box().Run(LoadHashIndex(test.storage(), run.front()));
  }
  Status VerifyIndex() { return test.box().Run(VerifyHashIndex(test.storage(), run.front())); }

  // By the hash index if that loads, unless told to go by the tree.
  Result<std::optional<Version>> Find(std::string_view key, bool by_tree = false) {
    const OpenRun open(run);
    if (Result<HashIndex> index = LoadIndex(); index.ok() && !by_tree) {
      open.tables().front().SetIndex(*std::move(index));
    }
    Lookup lookup(key, Timestamp::Max());
    for (lookup.Start(open.tables().front()); lookup.wants_block();) {
      ASSIGN_OR_RETURN(const Bytes block,
                       test.box().Run(test.storage().cache->Load(lookup.wanted(), Block::Decode)));
      RETURN_IF_ERROR(lookup.Feed(Block::Of(block.view())));
      if (const auto& row = lookup.found()) {
        return Version{row->ts, row->kind, block.Share(row->payload)};
      }
    }
    return std::nullopt;
  }

  Piece HashIndexPiece() {
    const Piece root = RootPiece(run.front());
    const std::string_view bytes = std::string_view(stored).substr(root.offset);
    return *HashIndex::Locate(run.front(), *Block::Check(test.storage().cluster, root, bytes));
  }

  // Every block's place.
  std::vector<Piece> Blocks() {
    std::vector<Piece> pieces = {RootPiece(run.front())};
    for (size_t i = 0; i < pieces.size(); ++i) {
      const Block block =
          *Block::Check(test.storage().cluster, pieces[i],
                        std::string_view(stored).substr(pieces[i].offset, pieces[i].size));
      for (size_t entry = 0; !block.holds_rows() && entry < block.count(); ++entry) {
        pieces.push_back(*ChildPiece(run.front(), block, entry));
      }
    }
    return pieces;
  }

  void Resign(std::string& bytes, const Piece& piece) {
    boost::endian::store_little_u64(
        reinterpret_cast<unsigned char*>(&bytes[piece.offset]),
        BlockChecksum(test.storage().cluster, piece.object, piece.offset,
                      std::string_view(bytes).substr(piece.offset, piece.size)));
  }

  TestStorage test{{.block_bytes = 128}};
  TestRows rows = NumberedRows(24, Timestamp{5});
  std::vector<TableInfo> run;
  std::string name;
  std::string stored;
};

TEST_F(SmallTable, DamageToAnyByteFailsItsReaderAndNeverMisleadsALookup) {
  const Piece hashes = HashIndexPiece();
  ASSERT_GT(hashes.size, 0);
  for (size_t offset = 0; offset < stored.size(); ++offset) {
    SCOPED_TRACE(offset);
    std::string damaged = stored;
    damaged[offset] = static_cast<char>(damaged[offset] ^ (1 << (offset % 8)));
    Replace(damaged);

    const Result<TestRows> scanned = Scan(offset % 2 == 0);
    if (offset >= hashes.offset && offset < hashes.offset + hashes.size) {
      ASSERT_EQ(Sorted(*scanned), rows);
      ASSERT_TRUE(LoadIndex().Is(ErrorCode::kCorrupt));
      ASSERT_TRUE(VerifyIndex().Is(ErrorCode::kCorrupt));
    } else {
      ASSERT_TRUE(scanned.Is(ErrorCode::kCorrupt));
      EXPECT_THAT(scanned.error().message, HasSubstr(name));
    }
    for (const TestRow& row : rows) {
      for (const bool by_tree : {false, true}) {
        const auto found = Find(row.key, by_tree);
        ASSERT_TRUE(found.Is(ErrorCode::kCorrupt) ||
                    (*found && (*found)->payload.view() == row.payload));
      }
    }
  }
}

TEST_F(SmallTable, VerifyRefusesEveryHashIndexThatMisleadsUnderAValidChecksum) {
  ASSERT_TRUE(VerifyIndex().ok());
  const Piece hashes = HashIndexPiece();
  int misleading = 0;
  for (size_t bit = 8 * kBlockChecksumBytes; bit < 8 * hashes.size; ++bit) {
    SCOPED_TRACE(bit);
    std::string forged = stored;
    char& byte = forged[hashes.offset + (bit / 8)];
    byte = static_cast<char>(byte ^ (1 << (bit % 8)));
    Resign(forged, hashes);
    Replace(forged);

    const bool right = std::ranges::all_of(rows, [&](const TestRow& row) {
      const auto found = Find(row.key);
      return found.ok() && *found && (*found)->payload.view() == row.payload;
    });
    ASSERT_TRUE(right || VerifyIndex().Is(ErrorCode::kCorrupt));
    misleading += right ? 0 : 1;
  }
  EXPECT_GT(misleading, 0);
}

TEST_F(SmallTable, CutShortIsCorruptAndMissingIsNotFound) {
  for (size_t size = 0; size < stored.size(); size += 7) {
    Replace(stored.substr(0, size));
    ASSERT_TRUE(Scan().Is(ErrorCode::kCorrupt));
    ASSERT_TRUE(Find(rows.front().key).Is(ErrorCode::kCorrupt));
  }
  test.objects().Remove(name);
  EXPECT_TRUE(Scan().Is(ErrorCode::kNotFound));
  EXPECT_TRUE(Find(rows.front().key).Is(ErrorCode::kNotFound));
}

TEST_F(SmallTable, BlockPassesOnlyInItsOwnClusterTableAndPlace) {
  const Piece piece = Blocks().back();
  const std::string_view block = std::string_view(stored).substr(piece.offset, piece.size);
  const ClusterId cluster = test.storage().cluster;
  Piece other_table = piece;
  ++other_table.object.nonce;
  Piece other_place = piece;
  ++other_place.offset;

  EXPECT_TRUE(Block::Check(cluster, piece, block).ok());
  EXPECT_TRUE(Block::Check({cluster.value + 1}, piece, block).Is(ErrorCode::kCorrupt));
  EXPECT_TRUE(Block::Check(cluster, other_table, block).Is(ErrorCode::kCorrupt));
  EXPECT_TRUE(Block::Check(cluster, other_place, block).Is(ErrorCode::kCorrupt));
}

TEST_F(SmallTable, LaterFormatIsRefusedByNumber) {
  const Piece root = RootPiece(run.front());
  stored[root.offset + kBlockChecksumBytes] = 9;
  Resign(stored, root);
  Replace(stored);

  EXPECT_THAT(Scan().error().message, HasSubstr("format version 9"));
}

// Compaction relies on the order, even of nonsense.
TEST_F(SmallTable, NonsenseUnderValidChecksumsGivesAnErrorOrSortedRows) {
  const std::vector<Piece> blocks = Blocks();
  sim::Random random(1);
  int refused = 0;
  for (int trial = 0; trial < 5'000; ++trial) {
    SCOPED_TRACE(trial);
    std::string forged = stored;
    for (uint64_t left = random.Between(1, 3); left > 0; --left) {
      const Piece& piece = random.Pick(blocks);
      char& byte = forged[piece.offset + random.Between(kBlockChecksumBytes, piece.size - 1)];
      byte = static_cast<char>(
          random.OneOf<uint64_t>({0, 0xff, byte + 1UL, byte - 1UL, random.Next()}));
      Resign(forged, piece);
    }
    Replace(forged);

    const bool reverse = random.Chance(0.5);
    const Result<TestRows> scanned = Scan(reverse, random.OneOf({Lane::kBulk, Lane::kClient}));
    refused += scanned.ok() ? 0 : 1;
    ASSERT_TRUE(scanned.Is(ErrorCode::kCorrupt) || *scanned == Sorted(*scanned, reverse));
    const auto found = Find(random.Pick(rows).key, trial % 2 == 0);
    ASSERT_TRUE(found.ok() || found.Is(ErrorCode::kCorrupt));
  }
  EXPECT_GT(refused, 0);
}

TEST(TableFormat, BytesAreAsDocumented) {
  TestStorage test;
  const std::vector<TableInfo> run =
      test.WriteRun({{"ship/1", Timestamp{300}, RowKind::kDelete, ""},
                     {"ship/1", Timestamp{200}, RowKind::kInline, "loaded"},
                     {"ship/22", Timestamp{250}, RowKind::kPointer, "ptr"}});
  const TableInfo& table = run.front();

  const std::string_view expected =
      "e79034f525a5d1ef01"                    // The data block: checksum and version,
      "03000000050000000400000009000000"      // count and sizes,
      "000000000000000001c80000000000000001"  // four columns' bases and widths,
      "000000000000000001000000000000000001"
      "736869702f"                                          // the prefix,
      "00010204"                                            // suffix bounds,
      "640032"                                              // timestamps,
      "000102"                                              // kinds,
      "00000609"                                            // extent bounds,
      "31313232"                                            // suffixes
      "6c6f61646564707472"                                  // and payloads.
      "d4c0aacf701729f50101000000070000000000000040000000"  // The index block: header,
      "000000000000000000fa0000000000000000"
      "000000000000000000000000000000000001"
      "736869702f3232005d"                                  // entries
      "70000400000001000100101005004120040002140001020071"  // and filter.
      "200001800000020c0003020012200800802000000000000000"
      "2cea88d420043fb70101000000070000000000000000000000"  // The root: header
      "000000000000000000fa0000000000000000"
      "0000000000000000005d0000000000000001"
      "736869702f32320078";  // and entries.
  EXPECT_EQ(test.Hex(TestStorage::Name(table)), expected);
  EXPECT_EQ(table.first_key, "ship/1");
  EXPECT_EQ(table.last_key, "ship/22");
  EXPECT_EQ(table.oldest_ts, Timestamp{200});
  EXPECT_EQ(table.newest_ts, Timestamp{300});
  EXPECT_EQ(table.rows, 3);
  EXPECT_EQ(table.deletes, 1);
}

TEST(Filter, HoldsItsKeysAndRefusesNearlyAllOthers) {
  std::vector<uint64_t> hashes;
  for (const TestRow& row : NumberedRows(1'000, {})) hashes.push_back(KeyHash(row.key));
  const std::string filter = BuildFilter(hashes);

  for (const uint64_t hash : hashes) EXPECT_TRUE(FilterMayContain(filter, hash));
  int passed = 0;
  for (int i = 0; i < 100'000; ++i) passed += FilterMayContain(filter, KeyHash(std::to_string(i)));
  EXPECT_LT(passed, 500);
}

TEST(Table, IsTheSameWheneverItsBlocksAreCompressed) {
  TestStorage test({.block_bytes = 256});
  const ObjectId id{Timestamp{1}, 2};
  TableBuilder late(test.storage(), id);
  TableBuilder early(test.storage(), id);
  for (const TestRow& row : NumberedRows(1000, Timestamp{1})) {
    late.Add(row.view());
    early.Add(row.view());
    early.CompressDrafts();
  }
  EXPECT_EQ(std::move(early).Finish().bytes, std::move(late).Finish().bytes);
}

}  // namespace
}  // namespace varve
