#include "server/scan_table.h"

#include <gtest/gtest.h>

#include "net/event_loop.h"

namespace varve::resp {
namespace {

class ScanTableTest : public testing::Test {
 protected:
  EventLoop loop_;
  Executor::Enter enter_{loop_};
  ScanTable table_{2};
};

TEST_F(ScanTableTest, ACursorCanBeSentAgain) {
  const uint64_t cursor = table_.Add({Timestamp{5}, "k"});
  EXPECT_LT(cursor, uint64_t{1} << 53);
  EXPECT_EQ(table_.Use(cursor).value().after_key, "k");
  EXPECT_EQ(table_.Use(cursor).value().ts, Timestamp{5});
  EXPECT_FALSE(table_.Use(cursor + 1));
}

TEST_F(ScanTableTest, AFastScanDoesNotPushOutASlowOne) {
  const uint64_t slow = table_.Add({});
  for (int page = 0; page < 100; ++page) ASSERT_TRUE(table_.Use(table_.Add({})));
  EXPECT_TRUE(table_.Use(slow));
}

TEST_F(ScanTableTest, AbandonedScansAreForgottenOldestFirst) {
  const uint64_t oldest = table_.Add({});
  const uint64_t next = table_.Add({});
  table_.Add({});
  EXPECT_FALSE(table_.Use(oldest));
  EXPECT_TRUE(table_.Use(next));
}

}  // namespace
}  // namespace varve::resp
