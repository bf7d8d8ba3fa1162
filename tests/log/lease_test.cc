#include "log/lease.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

constexpr Instant kBegin{1h};

Record Stating(Duration lease, int64_t slot, int64_t confirmed) {
  return {.position = {{1, 10}, {slot}}, .confirmed = {confirmed}, .lease = lease};
}

TEST(Lease, RunsFromTheReadingOfTheRecordThatItConfirmsAndAllowsForDrift) {
  Lease lease;
  EXPECT_EQ(lease.over_at(), kLongAgo);
  lease.OnRecord(Stating(1s, 1, 0), kBegin);
  EXPECT_EQ(lease.over_at(), kBegin + 1050ms);
  lease.OnRecord(Stating(1s, 2, 1), kBegin + 250ms);
  EXPECT_EQ(lease.over_at(), kBegin + 1050ms);
  lease.OnRecord(Stating(1s, 3, 2), kBegin + 900ms);
  EXPECT_EQ(lease.over_at(), kBegin + 1300ms);
}

TEST(Lease, IsShortenedOnlyByARecordThatIsKnownToBeConfirmed) {
  Lease lease;
  lease.OnRecord(Stating(20s, 1, 0), kBegin);
  lease.OnRecord(Stating(1s, 2, 1), kBegin);
  lease.OnRecord(Stating(1s, 3, 1), kBegin);
  EXPECT_EQ(lease.over_at(), kBegin + 21s);
  lease.OnRecord(Stating(1s, 4, 2), kBegin);
  EXPECT_EQ(lease.over_at(), kBegin + 1050ms);
}

TEST(Lease, EndsWithAHandoverThatIsNotYetConfirmed) {
  Lease lease;
  lease.OnRecord(Stating(20s, 1, 0), kBegin);
  Record last = Stating(0s, 2, 0);
  last.handover.emplace();
  lease.OnRecord(last, kBegin);
  EXPECT_EQ(lease.over_at(), kLongAgo);
}

}  // namespace
}  // namespace varve
