// Each rung of the gate's ladder, with no cluster behind it.
#include "cluster/forwarding/write_gate.h"

#include <deque>

#include <gtest/gtest.h>

#include "base/limits.h"
#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

using Answer = Future<Result<Receipt>>;

class WriteGateTest : public testing::Test {
 protected:
  WriteGateTest() { gate_.OnConnected(WriteGate::Route::kLocal); }

  Answer Add(Command command = Commit{}, Duration time = kRequestTimeout, bool surplus = false) {
    Submission submission{.proposal = {.session = session_, .command = std::move(command)},
                          .arrived = Now(),
                          .deadline = Now() + time,
                          .client_wait = client_wait_,
                          .surplus = surplus};
    Answer answer = submission.answer.future();
    gate_.Add(std::move(submission), Now());
    return answer;
  }

  // The leader judges the oldest command that has passed, `delay` from now.
  void JudgeAfter(Duration delay) {
    WriteGate::Entry entry = std::move(passed_.front());
    passed_.pop_front();
    gate_.OnSent(entry, Now(), Timestamp{});
    box_.RunFor(delay);
    gate_.OnJudged(entry, Timestamp{} + delay, /*overloaded=*/false, Slot{}, Now());
    gate_.OnAnswered(entry);
    gate_.OnRecordApplied();
  }

  // Has a commit queue for a second, which leaves the window room for one at a time.
  void ShrinkWindow() {
    std::ignore = Add();
    gate_.Release();
    JudgeAfter(1s);
  }

  static Tuning WithNoSpareWindow() { return {.window_spare_bytes = 1}; }

  uint64_t session_ = 1;
  std::shared_ptr<ClientWait> client_wait_ = std::make_shared<ClientWait>();
  Sandbox box_;
  ViewCell views_;
  Freezes freezes_{views_, nullptr};
  Tuning tuning_ = WithNoSpareWindow();
  std::deque<WriteGate::Entry> passed_;
  WriteGate gate_{
      freezes_,
      tuning_,
      {.pass = [this](WriteGate::Entry entry) { passed_.push_back(std::move(entry)); },
       .on_room = [this] { gate_.Release(); },
       .too_late = [](const auto& /*entry*/) { return Error{ErrorCode::kNoLeader, "late"}; }}};
};

TEST_F(WriteGateTest, RefusesAtOnceWhileItsQueueIsFull) {
  tuning_.queue_bytes = 1;
  EXPECT_FALSE(Add().ready());
  Answer second = Add();
  ASSERT_TRUE(second.ready());
  EXPECT_TRUE(second.Take().Is(ErrorCode::kOverloaded));
}

TEST_F(WriteGateTest, PassesAPinsRenewalWhileItsQueueIsFull) {
  tuning_.queue_bytes = 1;
  std::ignore = Add();
  EXPECT_FALSE(Add(RenewPin{.id = 1, .lifetime = 1min}).ready());
  ASSERT_EQ(passed_.size(), 1);
  EXPECT_TRUE(std::holds_alternative<RenewPin>(passed_.back().submission.proposal.command));
}

TEST_F(WriteGateTest, RefusesACommitThatTheLeaderWouldFindTooLate) {
  Answer answer = Add();
  box_.RunFor(kRequestTimeout - Submission::kVerdictTime);
  gate_.Release();
  ASSERT_TRUE(answer.ready());
  EXPECT_TRUE(answer.Take().Is(ErrorCode::kNoLeader));
  EXPECT_TRUE(passed_.empty());
  EXPECT_TRUE(gate_.empty());
}

TEST_F(WriteGateTest, HoldsCommitsButNoOtherCommandWhileTheWindowIsFull) {
  ShrinkWindow();
  std::ignore = Add();
  const Answer held = Add();
  gate_.Release();
  EXPECT_EQ(passed_.size(), 1);
  std::ignore = Add(CutNow{});
  EXPECT_EQ(passed_.size(), 2);

  JudgeAfter(1ms);
  ASSERT_EQ(passed_.size(), 2);
  EXPECT_TRUE(std::holds_alternative<Commit>(passed_.back().submission.proposal.command));
  EXPECT_FALSE(held.ready());
}

TEST_F(WriteGateTest, RefusesACommitWhoseClientMayHaveTimedOutWhileItWasHeld) {
  ShrinkWindow();
  std::ignore = Add();
  Answer held = Add();
  gate_.Release();
  box_.RunFor(200ms);
  client_wait_->closed_at = Now();
  JudgeAfter(1ms);
  ASSERT_TRUE(held.ready());
  EXPECT_FALSE(held.Take().ok());
  EXPECT_TRUE(passed_.empty());
}

TEST_F(WriteGateTest, LetsTheLeadersSharePassAFullWindow) {
  ShrinkWindow();
  for (int i = 0; i < 3; ++i) std::ignore = Add();
  gate_.Release();
  ASSERT_EQ(passed_.size(), 1);
  gate_.AddShare(passed_.front().bytes);
  EXPECT_EQ(passed_.size(), 2);
}

TEST_F(WriteGateTest, PassesOverALateCommitOnlyForOneThatIsInTime) {
  ShrinkWindow();
  ShrinkWindow();
  const Duration too_little = Submission::kVerdictTime + 100ms;
  Answer late = Add(Commit{}, too_little);
  std::ignore = Add();
  gate_.Release();
  ASSERT_EQ(passed_.size(), 1);
  EXPECT_EQ(passed_.front().submission.deadline, Now() + kRequestTimeout);
  EXPECT_FALSE(late.ready());

  JudgeAfter(1s);
  gate_.Expire(Now());
  ASSERT_TRUE(late.ready());
  EXPECT_TRUE(late.Take().Is(ErrorCode::kNoLeader));

  std::ignore = Add(Commit{}, too_little);
  gate_.Release();
  EXPECT_EQ(passed_.size(), 1);
}

TEST_F(WriteGateTest, SendsAPassedOverCommitOnceItIsInTimeUnlessItsConnectionHasGoneOn) {
  ShrinkWindow();
  ShrinkWindow();
  for (const uint64_t session : {1, 2}) {
    session_ = session;
    std::ignore = Add(Commit{}, Submission::kVerdictTime + 200ms);
  }
  std::ignore = Add();
  gate_.Release();
  ASSERT_EQ(passed_.size(), 1);

  JudgeAfter(1ms);
  gate_.Expire(Now());
  gate_.Release();
  ASSERT_EQ(passed_.size(), 1);
  EXPECT_EQ(passed_.front().submission.proposal.session, 1);
  JudgeAfter(1ms);
  EXPECT_TRUE(passed_.empty());
}

TEST_F(WriteGateTest, ShedsOnlySurplusCommitsAndOnlyOnceOverloadHasLasted) {
  ShrinkWindow();
  const Answer early = Add(Commit{}, 1min, /*surplus=*/true);
  // Verdicts keep coming, but each commit has waited longer than the last.
  for (int i = 0; i < 100; ++i) std::ignore = Add(Commit{}, 1min);
  gate_.Release();
  Answer surplus = Add(Commit{}, 1min, /*surplus=*/true);
  const Answer patient = Add(Commit{}, 1min);
  while (!passed_.empty()) JudgeAfter(200ms);
  ASSERT_TRUE(surplus.ready());
  EXPECT_TRUE(surplus.Take().Is(ErrorCode::kOverloaded));
  EXPECT_FALSE(early.ready());
  EXPECT_FALSE(patient.ready());
}

}  // namespace
}  // namespace varve::sim
