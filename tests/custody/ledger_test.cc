#include "custody/ledger.h"

#include <filesystem>
#include <fstream>

#include "tests/store/harness.h"

namespace varve {
namespace {

class LedgerTest : public testing::Test {
 protected:
  template <typename T>
  T Await(Future<T> future) {
    return loop_.Run(
        [](Future<T> pending) -> Task<T> { co_return co_await pending; }(std::move(future)));
  }

  std::unique_ptr<Ledger> Entered(ProcessId process) {
    std::unique_ptr<Ledger> ledger = LedgerIn(cache_.path());
    EXPECT_EQ(Message(Await(ledger->Enter(process))), "OK");
    return ledger;
  }

  EventLoop loop_;
  TemporaryDirectory cache_;
};

TEST_F(LedgerTest, HoldsTheProcessesThatHaveEnded) {
  Entered(1);
  Entered(2);
  const auto heir = LedgerIn(cache_.path());
  EXPECT_EQ(Await(heir->HasEnded(1)), Ended::kCertainly);
  EXPECT_EQ(Await(heir->HasEnded(2)), Ended::kCertainly);
  EXPECT_EQ(Await(heir->HasEnded(3)), Ended::kUnknown);
}

TEST_F(LedgerTest, TakesNoEntryInMemory) {
  EXPECT_THAT(Message(Await(LedgerIn("/dev/shm")->Enter(1))), testing::HasSubstr("use a volume"));
}

TEST_F(LedgerTest, HoldsNoProcessWhileOneRuns) {
  auto first = Entered(1);
  const auto second = LedgerIn(cache_.path());
  EXPECT_EQ(Await(second->HasEnded(1)), Ended::kUnknown);
  EXPECT_FALSE(Await(second->Enter(2)).ok());
  first.reset();
  EXPECT_EQ(Await(second->HasEnded(1)), Ended::kCertainly);
}

TEST_F(LedgerTest, ACopyHoldsNobody) {
  const auto original = Entered(1);
  const TemporaryDirectory copy;
  std::filesystem::copy(cache_ / "ledger", copy / "ledger");
  EXPECT_EQ(Await(LedgerIn(copy.path())->HasEnded(1)), Ended::kUnknown);
}

TEST_F(LedgerTest, AnEntryFromAnotherBootOrDeviceProvesNoDeath) {
  Entered(1);
  std::string line;
  std::string boot;
  std::string device;
  std::getline(std::ifstream(cache_ / "ledger"), line) >> boot >> device;
  for (const std::string& scope : {"  other " + device + "\n", "  " + boot + " 0\n"}) {
    std::ofstream(cache_ / "ledger") << line << '\n' << scope;
    EXPECT_EQ(Await(LedgerIn(cache_.path())->HasEnded(1)), Ended::kProbably) << scope;
  }
  // As 0.3.0 wrote it.
  std::ofstream(cache_ / "ledger") << line << '\n';
  EXPECT_EQ(Await(LedgerIn(cache_.path())->HasEnded(1)), Ended::kProbably);
}

TEST_F(LedgerTest, OneThatWasDeletedIsMadeAgain) {
  auto first = Entered(1);
  std::filesystem::remove(cache_ / "ledger");
  EXPECT_EQ(Await(LedgerIn(cache_.path())->HasEnded(1)), Ended::kUnknown);
  EXPECT_EQ(Message(Await(first->Enter(1))), "OK");
  first.reset();
  EXPECT_EQ(Await(LedgerIn(cache_.path())->HasEnded(1)), Ended::kCertainly);
}

TEST_F(LedgerTest, ATornEntryHidesNoLaterOne) {
  Entered(1);
  std::filesystem::resize_file(cache_ / "ledger", 20);
  Entered(2);
  const auto heir = LedgerIn(cache_.path());
  EXPECT_EQ(Await(heir->HasEnded(1)), Ended::kUnknown);
  EXPECT_EQ(Await(heir->HasEnded(2)), Ended::kCertainly);
}

}  // namespace
}  // namespace varve
