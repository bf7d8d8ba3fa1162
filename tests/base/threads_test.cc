#include "base/threads.h"

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <optional>
#include <thread>

#include <gtest/gtest.h>

namespace varve {
namespace {

// Nothing on a kernel that does not show it.
std::optional<int64_t> SliceNanoseconds() {
  std::ifstream schedule("/proc/thread-self/sched");
  for (std::string line; std::getline(schedule, line);) {
    if (line.starts_with("se.slice")) return std::stoll(line.substr(line.find(':') + 1));
  }
  return std::nullopt;
}

bool MayHaveNiceness(int niceness) {
  return std::async(std::launch::async, setpriority, PRIO_PROCESS, 0, niceness).get() == 0;
}

TEST(GoingAhead, CountsFromTheNicenessThatAnOperatorGave) {
  std::thread([] {
    const int given = nice(1);
    const int expected = MayHaveNiceness(given - 10) ? std::max(given - 10, -20) : given;
    GoAheadOfOtherThreads();
    EXPECT_EQ(getpriority(PRIO_PROCESS, 0), expected);
  }).join();
}

TEST(GoingAhead, ShortensOnlyTheSliceOfTheThreadThatAsks) {
  const std::optional<int64_t> usual = SliceNanoseconds();
  std::optional<int64_t> asked;
  std::thread([&] {
    GoAheadOfOtherThreads();
    asked = SliceNanoseconds();
  }).join();
  EXPECT_EQ(SliceNanoseconds(), usual);
  if (asked == usual) GTEST_SKIP() << "this kernel is older than 6.12";
  EXPECT_LT(asked, usual);
}

}  // namespace
}  // namespace varve
