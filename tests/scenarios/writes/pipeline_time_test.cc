// A write is answered within 4 s of its turn, however much time the write before it was allowed.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class WriteBehindALargeOne : public testing::Test {
 protected:
  Pending<Result<Receipt>> Put(std::string value) {
    return client_.SubmitAsync(Write(OpKind::kPut, "k", std::move(value)));
  }

  TestCluster cluster_;
  TestNode& node_ = cluster_.follower();
  TestClient client_ = node_.Connect();
};

TEST_F(WriteBehindALargeOne, GivesUpItsOwnUploadInTime) {
  SimStore::Trap first_upload(cluster_.store(), Creates("blobs/", node_, 1), Fate::kHold);
  auto large = Put(Large('a', 32 * kMiB));
  WaitUntilCaught(cluster_, first_upload);
  const SimStore::Trap second_upload(cluster_.store(), Creates("blobs/", node_, 1), Fate::kHold);
  auto next = Put(Large('b'));
  WaitUntilCaught(cluster_, second_upload);
  cluster_.RunFor(5s);
  first_upload.Release();
  ASSERT_EQ(Outcome(large.get()), "OK");

  cluster_.RunFor(3s);
  EXPECT_FALSE(next.ready());
  cluster_.RunFor(1s);
  ASSERT_TRUE(next.ready());
  EXPECT_EQ(Outcome(next.get()), "UNAVAILABLE");
}

TEST_F(WriteBehindALargeOne, GivesUpOnTheLeaderInTime) {
  const SimStore::Trap uploads(cluster_.store(), {.prefix = "blobs/"}, Fate::kFail);
  node_.Isolate();
  auto large = Put(Large('a', 32 * kMiB));
  auto next = Put("small");
  ASSERT_EQ(Outcome(large.get()), "UNAVAILABLE");

  cluster_.RunFor(4s);
  ASSERT_TRUE(next.ready());
  EXPECT_THAT(Outcome(next.get()), testing::AnyOf("NOLEADER", "UNKNOWN"));
}

}  // namespace
}  // namespace varve::sim
