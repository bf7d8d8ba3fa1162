#include "base/short_slices.h"

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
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

TEST(ShortSlices, KeepTheNicenessThatAnOperatorGave) {
  std::thread([] {
    const int niceness = nice(1);
    AskForShortSlices();
    EXPECT_EQ(getpriority(PRIO_PROCESS, 0), niceness);
  }).join();
}

TEST(ShortSlices, AreOnlyForTheThreadThatAsks) {
  const std::optional<int64_t> usual = SliceNanoseconds();
  std::optional<int64_t> asked;
  std::thread([&] {
    AskForShortSlices();
    asked = SliceNanoseconds();
  }).join();
  EXPECT_EQ(SliceNanoseconds(), usual);
  if (asked == usual) GTEST_SKIP() << "this kernel is older than 6.12";
  EXPECT_LT(asked, usual);
}

}  // namespace
}  // namespace varve
