#include "layers/blob_list.h"

#include <map>

#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/split_mix.h"

namespace varve {
namespace {

ObjectId Id(uint64_t number) { return {Timestamp{static_cast<int64_t>(number / 3)}, number}; }

TEST(BlobList, AgreesWithAMapAsItGrowsAndShrinks) {
  SplitMix random(1);
  std::map<ObjectId, BlobInfo> model;
  BlobList list;
  for (int round = 0; round < 300; ++round) {
    const double removed_share = round / 50 % 2 == 0 ? 0.1 : 0.98;
    const uint64_t first = random.Below(2000);
    std::vector<BlobInfo> changes;
    for (uint64_t number = first; number < first + 700; number += 1 + random.Below(1 + round % 9)) {
      const uint64_t live = random.Chance(removed_share) ? 0 : 1 + random.Below(100);
      changes.push_back({Id(number), 100 + random.Below(900), live, false, random.Chance(0.01)});
      model[Id(number)] = changes.back();
      if (live == 0) model.erase(Id(number));
    }
    const BlobList before = list;
    const Bytes encoded_before = Encode(before);
    list = list.With(changes);
    ASSERT_EQ(Encode(before), encoded_before);

    std::vector<BlobInfo> expected;
    BlobList::Totals totals;
    for (const auto& [id, blob] : model) {
      expected.push_back(blob);
      totals.Add({1, blob.size, blob.live_bytes, blob.draining ? blob.live_bytes : 0, blob.size});
    }
    ASSERT_EQ(Encode(list), Encode(expected));
    ASSERT_EQ(Encode(list.totals()), Encode(totals));
    ASSERT_EQ(list.begin().Skip(list.size()), list.end());
    for (const BlobInfo& change : changes) {
      ASSERT_EQ(list.Find(change.id) != nullptr, model.contains(change.id));
    }
    std::erase_if(expected, [](const BlobInfo& blob) { return !blob.draining; });
    ASSERT_EQ(Encode(list.Draining()), Encode(expected));
  }
}

TEST(BlobList, SharesTheMemoryOfWhatHasNotChanged) {
  std::vector<BlobInfo> blobs;
  while (blobs.size() < 10'000) blobs.push_back({Id(blobs.size()), 9, 1});
  const BlobList before(blobs);
  const BlobList after = before.WithDraining(std::vector{Id(5000)});
  const auto copied = [&](const BlobInfo& blob) { return before.Find(blob.id) != &blob; };
  EXPECT_EQ(std::ranges::count_if(after, copied), 64);
  EXPECT_TRUE(after.Find(Id(5000))->draining);
}

}  // namespace
}  // namespace varve
