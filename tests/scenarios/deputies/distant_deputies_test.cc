// Deputies that are so far away that each of their answers is late.
#include "tests/scenarios/crowd.h"
#include "tests/scenarios/deputies/stories.h"

namespace varve::sim {
namespace {

using DistantDeputies = DeputiesTest;

// The simulated store queues nothing. On S3 the excess piles up ahead of the log's own looks.
TEST_F(DistantDeputies, CauseNoMoreLooksThanS3CanServe) {
  constexpr Duration kRequest = 30ms;
  constexpr uint64_t kServedInASecond = 32 * 1s / kRequest;
  SetStoreLatency(cluster_, kRequest);
  cluster_.network().conditions() = {.least_latency = 3ms, .most_latency = 3ms};
  const uint64_t before = cluster_.store().requests(StoreOp::kGet);
  for (int read = 0; read < 4000; ++read) {
    leader().GetAsync("k");
    cluster_.RunFor(250us);
  }
  const uint64_t looks = cluster_.store().requests(StoreOp::kGet) - before;
  EXPECT_LE(looks, kServedInASecond);
}

}  // namespace
}  // namespace varve::sim
