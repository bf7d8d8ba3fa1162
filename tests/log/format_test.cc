// Stored data must open in every later release. If one of these fails, the format version must
// rise, with a migration.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/envelope.h"
#include "base/split_mix.h"
#include "catalog/format2.h"
#include "catalog/identity.h"
#include "catalog/roots.h"
#include "log/batch.h"
#include "migration/old_batch.h"

namespace varve {
namespace {

std::string Hex(const Bytes& bytes) { return absl::BytesToHexString(std::string(bytes.view())); }

TEST(LogFormat, Batch) {
  const Batch batch{.closed = {{100}, 2us},
                    .verdicts = {{.id = {7, 8},
                                  .receipt = {{99}, 1},
                                  .mutations = {{Space::kRows, "k", RowKind::kInline, "v"}}},
                                 {.id = {7, 9}, .refusal = Error{ErrorCode::kConflict, "no"}}},
                    .checkpoint = CheckpointRef{{3}, 4},
                    .cut = true};
  EXPECT_EQ(Hex(Encode(batch)),
            "640202"
            "070800630101"
            "00016b010176"
            "07090104026e6f000000"
            "00010304010000");
}

TEST(LogFormat, Records) {
  Record record{
      .position = {{1, 2}, {5}}, .confirmed = {4}, .lease = 9us, .body = BatchPart{Bytes("b")}};
  EXPECT_EQ(RecordName(record.position), "log/0000000000000001-0000000000000002/0000000000000005");
  EXPECT_EQ(ParseRecordName(RecordName(record.position)), record.position);
  EXPECT_EQ(Hex(Encode(record)), "010205040900000001620100");
  record.body = EpochStart{{{2, 3}, "n", "h:1"}, {1, 2}};
  EXPECT_EQ(Hex(Encode(record)), "01020504090000010203016e03683a31010200");
  EXPECT_EQ(NameOf({7}, record), "epochs/0000000000000001-0000000000000007.start");
  record.body = CompressedPart{{Bytes("z")}};
  EXPECT_EQ(Hex(Encode(record)), "0102050409000002017a0100");
  record.panel = {{1, 3}, {{7, "n", "h"}}};
  EXPECT_EQ(Hex(Encode(record)), "0102050409000101030107016e01680002017a0100");
}

TEST(LogFormat, RecordGivesBackEachOfItsBatches) {
  const std::vector<BatchPart> pieces = {{Encode(Batch{.closed = {{7}}})},
                                         {Encode(Batch{.closed = {{8}}, .cut = true})}};
  const Record record = RecordOf({{1, 2}, {5}}, pieces);
  EXPECT_EQ(Hex(Encode(record)),
            "0102050000000000100700000000000000080000000001000001080000010800000000");
  const Result<Record> read = UnsealRecord({1}, record.position, SealRecord({1}, record));
  ASSERT_TRUE(read.ok());
  BatchAssembler assembler;
  const Result<std::vector<Batch>> batches = assembler.Add(*read);
  ASSERT_TRUE(batches.ok());
  ASSERT_EQ(batches->size(), 2);
  EXPECT_EQ(batches->front().closed.ts, Timestamp{7});
  EXPECT_TRUE(batches->back().cut);
}

TEST(LogFormat, RecordThatIsSmallerThanItsPiecesIsCorrupt) {
  const Record record{.position = {{1, 2}, {5}}, .body = BatchPart{Bytes("b")}, .piece_bytes = {2}};
  EXPECT_TRUE(UnsealRecord({1}, record.position, SealRecord({1}, record)).Is(ErrorCode::kCorrupt));
}

TEST(LogFormat, CompressedRecordIsReadAsThePartItHolds) {
  const BatchPart part{Bytes(std::string(100'000, 'a')), false};
  const Record record{.position = {{1, 2}, {5}}, .confirmed = {4}, .body = part};
  const Bytes object = SealRecord({1}, Compressed(record));
  EXPECT_LT(object.size(), 1000);
  const Result<Record> read = UnsealRecord({1}, record.position, object);
  ASSERT_TRUE(read.ok());
  EXPECT_EQ(Encode(*read), Encode(record));
}

TEST(LogFormat, PartThatDoesNotCompressIsStoredAsItIs) {
  std::string noise;
  for (SplitMix random(1); noise.size() < 10'000;) noise += static_cast<char>(random.Next());
  const Record record{.body = BatchPart{Bytes(noise)}};
  EXPECT_EQ(Encode(Compressed(record)), Encode(record));
}

TEST(LogFormat, FrameThatIsCutShortOrTooLargeIsCorrupt) {
  const Record sound = Compressed({.body = BatchPart{Bytes(std::string(100'000, 'a'))}});
  const Bytes frame = std::get<CompressedPart>(sound.body).part.bytes;
  // The second is a frame's header, which claims 4 GiB.
  for (const Bytes& bad :
       {frame.Slice(0, frame.size() - 1), Bytes("\x28\xb5\x2f\xfd\xa0\xff\xff\xff\xff")}) {
    const Record record{.position = {{1, 2}, {5}}, .confirmed = {4}, .body = CompressedPart{{bad}}};
    EXPECT_TRUE(
        UnsealRecord({1}, record.position, SealRecord({1}, record)).Is(ErrorCode::kCorrupt));
  }
}

TEST(LogFormat, RootAndIdentity) {
  EXPECT_EQ(RootName(26), "roots/000000000000001a");
  EXPECT_EQ(Hex(Encode(Root{1, {{2}, 3}, {7, 8}, {5}, {6}, true})), "010203070805060100");
  EXPECT_EQ(Hex(Encode(format2::Root{{}, 1, {{2}, 3}, {5}, {6}, {4}})), "010203050604");
  EXPECT_EQ(Hex(Seal({}, "cluster", format2::Identity{{1}, "s"}, 1)),
            "564152564501ce968ac2f6ac8ae0010173");
}

TEST(LogFormat, RecordDoesNotPassForAnotherSlot) {
  const Record record{.position = {{1, 2}, {5}}, .confirmed = {4}};
  const Bytes object = SealRecord({1}, record);
  EXPECT_TRUE(UnsealRecord({1}, record.position, object).ok());
  EXPECT_TRUE(UnsealRecord({1}, record.next(), object).Is(ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace varve
