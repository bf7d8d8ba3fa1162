#include "custody/ledger.h"

#include <filesystem>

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
  EXPECT_TRUE(Await(heir->Holds(1)));
  EXPECT_TRUE(Await(heir->Holds(2)));
  EXPECT_FALSE(Await(heir->Holds(3)));
}

TEST_F(LedgerTest, HoldsNoProcessWhileOneRuns) {
  auto first = Entered(1);
  const auto second = LedgerIn(cache_.path());
  EXPECT_FALSE(Await(second->Holds(1)));
  EXPECT_FALSE(Await(second->Enter(2)).ok());
  first.reset();
  EXPECT_TRUE(Await(second->Holds(1)));
}

TEST_F(LedgerTest, ACopyHoldsNobody) {
  const auto original = Entered(1);
  const TemporaryDirectory copy;
  std::filesystem::copy(cache_ / "ledger", copy / "ledger");
  EXPECT_FALSE(Await(LedgerIn(copy.path())->Holds(1)));
}

TEST_F(LedgerTest, OneThatWasDeletedIsMadeAgain) {
  auto first = Entered(1);
  std::filesystem::remove(cache_ / "ledger");
  EXPECT_FALSE(Await(LedgerIn(cache_.path())->Holds(1)));
  EXPECT_EQ(Message(Await(first->Enter(1))), "OK");
  first.reset();
  EXPECT_TRUE(Await(LedgerIn(cache_.path())->Holds(1)));
}

TEST_F(LedgerTest, ATornEntryHidesNoLaterOne) {
  Entered(1);
  std::filesystem::resize_file(cache_ / "ledger", 20);
  Entered(2);
  const auto heir = LedgerIn(cache_.path());
  EXPECT_FALSE(Await(heir->Holds(1)));
  EXPECT_TRUE(Await(heir->Holds(2)));
}

}  // namespace
}  // namespace varve
