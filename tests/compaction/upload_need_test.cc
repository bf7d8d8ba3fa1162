#include "compaction/upload_need.h"

#include <cmath>

#include <gtest/gtest.h>

namespace varve {
namespace {

double Need(const Backlog& backlog) { return UploadNeed(backlog, Tuning{}); }

TEST(UploadNeed, HasNoLimitOnceWritersCouldWait) {
  EXPECT_TRUE(std::isinf(Need({.inflow_bytes_per_second = 65 * kMiB})));
  EXPECT_TRUE(std::isinf(Need({.ingest_bytes = 448 * kMiB})));
  EXPECT_TRUE(std::isinf(Need({.flush_intervals = 0.5})));
  EXPECT_TRUE(std::isinf(Need({.runs_share = 2})));
}

TEST(UploadNeed, GrowsWhileCompactionNeverCatchesUp) {
  EXPECT_GT(Need({}), 0);
  EXPECT_GT(Need({.compacting = 20min}), 10 * Need({}));
}

TEST(UploadNeed, FlushOfIncompressibleRowsEndsBeforeWritesAreSlowed) {
  for (const size_t inflow : {8 * kMiB, 20 * kMiB, 60 * kMiB}) {
    Backlog backlog{.inflow_bytes_per_second = static_cast<double>(inflow),
                    .ingest_bytes = 256 * kMiB};
    for (double left = 256 * kMiB; left > 0; backlog.ingest_bytes += inflow / 100) {
      ASSERT_LT(Need(backlog), 4 * backlog.inflow_bytes_per_second);
      left -= Need(backlog) / 100;
    }
  }
}

}  // namespace
}  // namespace varve
