// Stored data must open in every later release. If one of these fails, the format version must
// rise, with a migration.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/envelope.h"
#include "log/batch.h"
#include "log/identity.h"
#include "log/roots.h"

namespace varve {
namespace {

std::string Hex(const Bytes& bytes) { return absl::BytesToHexString(std::string(bytes.view())); }

TEST(LogFormat, Batch) {
  const Batch batch{.closed = {{100}, 2us},
                    .verdicts = {{.id = {7, 8},
                                  .receipt = {{99}, 1},
                                  .mutations = {{Space::kRows, "k", RowKind::kInline, Bytes("v")}}},
                                 {.id = {7, 9}, .refusal = Error{ErrorCode::kConflict, "no"}}},
                    .checkpoint = CheckpointRef{{3}, 4},
                    .cut = true};
  EXPECT_EQ(Hex(Encode(batch)),
            "640202"
            "070800630101"
            "00016b010176"
            "07090104026e6f000000"
            "0001030401");
}

TEST(LogFormat, Records) {
  Record record{
      .position = {{1, 2}, {5}}, .confirmed = {4}, .lease = 9us, .body = BatchPart{Bytes("b")}};
  EXPECT_EQ(RecordName(record.position), "log/0000000000000001-0000000000000002/0000000000000005");
  EXPECT_EQ(ParseRecordName(RecordName(record.position)), record.position);
  EXPECT_EQ(Hex(Encode(record)), "01020504090000016201");
  record.body = Fence{{{2, 3}, "n", "h:1"}};
  EXPECT_EQ(Hex(Encode(record)), "010205040900010203016e03683a31");
}

TEST(LogFormat, RootAndIdentity) {
  EXPECT_EQ(RootName(26), "roots/000000000000001a");
  EXPECT_EQ(Hex(Encode(Root{1, {{2}, 3}, {5}, {6}, {4}})), "010203050604");
  EXPECT_EQ(Hex(Seal({}, "cluster", Identity{{1}, "s"})), "564152564501ce968ac2f6ac8ae0010173");
}

TEST(LogFormat, RecordDoesNotPassForAnotherSlot) {
  const Record record{.position = {{1, 2}, {5}}, .confirmed = {4}};
  const Bytes object = SealRecord({1}, record);
  EXPECT_TRUE(UnsealRecord({1}, record.position, object).ok());
  EXPECT_TRUE(UnsealRecord({1}, record.next(), object).Is(ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace varve
