#include "base/logging.h"

#include <unistd.h>

#include <array>
#include <csignal>
#include <stdexcept>
#include <thread>

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/invariant.h"

namespace varve {
namespace {

// Logs far more than the queue and a pipe hold. SIGALRM ends a process that hangs.
void Flood() {
  alarm(30);
  StartLogging();
  LogInBackground();
  for (int line = 0; line < 20'000; ++line) spdlog::warn("line {}", line);
}

// Gives the end that nobody reads.
int PipeStandardError() {
  std::array<int, 2> ends{};
  INVARIANT(pipe(ends.data()) == 0, "a pipe can be made");
  dup2(ends[1], STDERR_FILENO);
  return ends[0];
}

void FailAnInvariant() {
  Flood();
  INVARIANT_EQ(1 + 1, 3, "sums add up");
}

void Throw() {
  Flood();
  std::thread([] { throw std::runtime_error("out of luck"); }).join();
}

const testing::KilledBySignal kAborted(SIGABRT);

TEST(LoggingDeathTest, LastWordsFollowTheNewestLines) {
  EXPECT_EXIT(FailAnInvariant(), kAborted, "line 19999\n.*invariant failed: sums add up");
  EXPECT_EXIT(Throw(), kAborted, "line 19999\nuncaught exception: out of luck");
}

TEST(LoggingDeathTest, AFullPipeKeepsNoDyingProcessAlive) {
  EXPECT_EXIT((PipeStandardError(), FailAnInvariant()), kAborted, "");
  EXPECT_EXIT((PipeStandardError(), Throw()), kAborted, "");
}

TEST(LoggingDeathTest, AClosedPipeIsNoCauseOfDeath) {
  EXPECT_EXIT((close(PipeStandardError()), FailAnInvariant()), kAborted, "");
}

}  // namespace
}  // namespace varve
