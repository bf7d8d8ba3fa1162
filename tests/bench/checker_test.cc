// Each test feeds the checker replies as a node would send them: right ones, which it must accept,
// and then a wrong one, which it must catch.
#include <gmock/gmock.h>

#include "bench/workload/requests.h"

namespace varve::bench {
namespace {

using Verb = Op::Verb;

constexpr int64_t kLoaded = 100;

class Checker : public testing::Test {
 protected:
  explicit Checker(Share share = {}) : ledger_(dataset_, share, observations_) {
    ledger_.NoteLoaded(0, {kLoaded});
  }

  Write Send(Write write) {
    BeginWrite(ledger_, write);
    return write;
  }
  Write Send(Verb verb, uint64_t key = 1) { return Send({.ops = {{.verb = verb, .key = key}}}); }
  void Ack(const Write& write, int64_t ts) {
    CheckWrite(ledger_, write, std::string_view(fmt::format(":{}\r\n", ts)));
  }
  void Fail(const Write& write, ErrorCode code, uint64_t named = 1) {
    CheckWrite(ledger_, write, Error{code, Quoted(dataset_.Key(named))});
  }

  void Answer(const Read& read, int64_t ts, std::optional<std::string> value, int64_t version) {
    const std::string bulk = value ? fmt::format("${}\r\n{}", value->size(), *value) : "$-1";
    CheckRead(ledger_, read,
              fmt::format("*2\r\n:{}\r\n*1\r\n*2\r\n{}\r\n:{}\r\n", ts, bulk, version));
  }
  // A read of key 1 at `ts`.
  void Saw(int64_t ts, WriteId write, int64_t version) {
    Answer({.key = 1, .at = Timestamp{ts}}, ts, dataset_.Value(1, write), version);
  }
  void SawNothing(int64_t ts) { Answer({.key = 1, .at = Timestamp{ts}}, ts, std::nullopt, 0); }

  // A scan of keys 1 to 4 at 150, whose pages hold the loaded values of these keys.
  void Scanned(const std::vector<std::vector<uint64_t>>& pages, int64_t page_ts = 150) {
    ScanCheck check(ledger_, {150}, 1, 5);
    for (const std::vector<uint64_t>& keys : pages) {
      std::deque<std::string> bytes;
      client::Page page{.ts = {page_ts}};
      if (&keys != &pages.back()) page.next = "more";
      for (const uint64_t key : keys) {
        page.rows.push_back({bytes.emplace_back(dataset_.Key(key)),
                             bytes.emplace_back(dataset_.Value(key, 0)),
                             {kLoaded}});
      }
      check.Check(page);
    }
  }

  // What the checker has objected to since the last call.
  std::string Objected() {
    const std::vector<std::string> all = observations_.examples();
    return fmt::format(
        "{}", fmt::join(all.begin() + std::exchange(seen_, std::ssize(all)), all.end(), "\n"));
  }

  Dataset dataset_{Dataset::Kind::kShipments, 10, 7};
  Observations observations_;
  Ledger ledger_;
  ptrdiff_t seen_ = 0;
};

#define EXPECT_ACCEPTED() EXPECT_EQ(Objected(), "")
#define EXPECT_CAUGHT(text) EXPECT_THAT(Objected(), testing::HasSubstr(text))

TEST_F(Checker, CatchesAStaleValueAndOneFromTheFuture) {
  Ack(Send(Verb::kPut), 110);
  Saw(109, 0, kLoaded);
  Saw(110, 1, 110);
  EXPECT_ACCEPTED();
  Saw(110, 0, kLoaded);
  EXPECT_CAUGHT("a read at 110 found write 0 with version 100, but it was write 1");
  Saw(109, 1, 110);
  EXPECT_CAUGHT("a read at 109 gave a value with version 110");
}

TEST_F(Checker, CatchesALostKeyAndARevivedOne) {
  Ack(Send(Verb::kDelete), 110);
  SawNothing(110);
  EXPECT_ACCEPTED();
  SawNothing(109);
  EXPECT_CAUGHT("found nothing, but it was write 0");
  Saw(120, 0, kLoaded);
  EXPECT_CAUGHT("but it was deleted at 110");
}

TEST_F(Checker, CatchesAValueAndVersionThatDoNotBelongTogether) {
  Ack(Send(Verb::kPut), 110);
  Saw(120, 0, 110);
  EXPECT_CAUGHT("found write 0 with version 110");
  Saw(120, 1, 111);
  EXPECT_CAUGHT("found write 1 with version 111");
  Answer({.key = 1}, 120, std::nullopt, 110);
  EXPECT_CAUGHT("gave nil with version 110");
}

TEST_F(Checker, CatchesDamagedBytesAndAnotherKeysValue) {
  std::string damaged = dataset_.Value(1, 0);
  damaged[100] ^= 1;
  for (const std::string& value : {damaged, dataset_.Value(2, 0), std::string()}) {
    Answer({.key = 1}, 120, value, kLoaded);
    EXPECT_CAUGHT("never its value");
  }
}

TEST_F(Checker, CatchesAReplyOfTheWrongShapeOrTimestamp) {
  CheckRead(ledger_, {.key = 1}, "+OK\r\n");
  EXPECT_CAUGHT("unexpected shape");
  CheckWrite(ledger_, Send(Verb::kPut), std::string_view("+OK\r\n"));
  EXPECT_CAUGHT("unexpected shape");
  Answer({.key = 2, .at = Timestamp{120}}, 121, dataset_.Value(2, 0), kLoaded);
  EXPECT_CAUGHT("a read at 120 was answered at 121");
}

TEST_F(Checker, CatchesLatestThatMissesAWriteOfAnyKey) {
  const Read sent_before{.key = 1, .acknowledged = observations_.acknowledged()};
  Ack(Send(Verb::kPut, 2), 110);
  Answer(sent_before, 105, dataset_.Value(1, 0), kLoaded);
  EXPECT_ACCEPTED();
  Answer({.key = 1, .acknowledged = observations_.acknowledged()}, 105, dataset_.Value(1, 0),
         kLoaded);
  EXPECT_CAUGHT("LATEST was 105, but a commit at 110");
}

TEST_F(Checker, CatchesACommitBelowATimestampThatWasAlreadyRead) {
  Saw(120, 0, kLoaded);
  Ack(Send(Verb::kPut, 2), 115);
  EXPECT_CAUGHT("committed at 115, but was sent after 120 was closed");
}

TEST_F(Checker, CatchesTwoWritesOfAKeyAtOneTimestamp) {
  const Write first = Send(Verb::kPut);
  Ack(Send(Verb::kPut), 110);
  Ack(first, 110);
  EXPECT_CAUGHT("it became write 1 with version 110, but at 110 it was write 2");
}

TEST_F(Checker, JudgesAReadOnceTheWritesInFlightAreSettled) {
  const Write first = Send(Verb::kPut);
  const Write second = Send(Verb::kDelete);
  Saw(125, 1, 120);
  SawNothing(115);
  Ack(first, 120);
  Ack(second, 110);
  EXPECT_ACCEPTED();

  const Write third = Send(Verb::kPut);
  Saw(140, 1, 120);
  EXPECT_ACCEPTED();
  Ack(third, 130);
  EXPECT_CAUGHT("a read at 140 found write 1");
}

TEST_F(Checker, CatchesTheValueOfAWriteThatWasRefused) {
  const Write write = Send(Verb::kPut);
  Saw(120, 1, 110);
  Fail(write, ErrorCode::kOverloaded);
  EXPECT_CAUGHT("found write 1 with version 110, but it was write 0");
}

TEST_F(Checker, WriteInDoubtMayAppearButThenMustStay) {
  Fail(Send(Verb::kPut), ErrorCode::kUnknown);
  Saw(105, 0, kLoaded);
  Saw(120, 1, 110);
  EXPECT_ACCEPTED();
  Saw(130, 0, kLoaded);
  EXPECT_CAUGHT("but it was write 1 with version 110");
}

TEST_F(Checker, WriteInDoubtMayNotRewriteWhatWasRead) {
  Fail(Send(Verb::kPut), ErrorCode::kUnknown);
  Saw(115, 0, kLoaded);
  Saw(120, 1, 110);
  EXPECT_CAUGHT("it became write 1 with version 110, but at 115 it was write 0");
}

TEST_F(Checker, DoubtExcusesOnlyWhatTheWriteCouldCause) {
  Fail(Send(Verb::kPut), ErrorCode::kUnknown);
  SawNothing(120);
  EXPECT_CAUGHT("found nothing");
  Fail(Send(Verb::kDelete), ErrorCode::kUnknown);
  SawNothing(121);
  EXPECT_ACCEPTED();
  SawNothing(119);
  EXPECT_CAUGHT("found nothing");
}

TEST_F(Checker, CatchesACommitWhoseKeyWasNotAsItsVerbRequires) {
  Ack(Send(Verb::kInsert), 110);
  EXPECT_CAUGHT("'absent' committed at 110");
  Ack(Send(Verb::kDelete), 120);
  EXPECT_ACCEPTED();
  Ack(Send(Verb::kDelete), 130);
  EXPECT_CAUGHT("'present' committed at 130");
  Ack(Send(Verb::kUpdate), 140);
  EXPECT_CAUGHT("'present' committed at 140");
}

TEST_F(Checker, CatchesTwoWinnersOfOneVersionInEitherOrderOfReplies) {
  const Write update{.ops = {{.verb = Verb::kUpdate, .key = 1, .version = Timestamp{kLoaded}}}};
  const Write first = Send(update);
  Ack(Send(update), 120);
  EXPECT_ACCEPTED();
  Ack(first, 110);
  EXPECT_CAUGHT("'present version 100' committed at 120");
}

TEST_F(Checker, CatchesACommitWhoseReadAtOrCheckWasOutOfDate) {
  Ack(Send(Verb::kPut), 110);
  Ack(Send({.ops = {{.key = 2}, {.key = 1}}, .read_at = Timestamp{105}}), 120);
  EXPECT_CAUGHT("shipment/000000001: a write with the condition 'unchanged since 105' committed");
  Ack(Send({.ops = {{.key = 3}, {.verb = Verb::kCheck, .key = 1, .version = Timestamp{110}}}}),
      130);
  EXPECT_CAUGHT("'version 110' committed at 130");
}

TEST_F(Checker, CatchesHalfOfACommit) {
  Ack(Send({.ops = {{.key = 1}, {.key = 2}}}), 110);
  Saw(110, 1, 110);
  EXPECT_ACCEPTED();
  Answer({.key = 2}, 110, dataset_.Value(2, 0), kLoaded);
  EXPECT_CAUGHT("shipment/000000002");
}

TEST_F(Checker, ConflictNeedsAMomentAtWhichItsConditionWasFalse) {
  const Write racer = Send(Verb::kDelete);
  Fail(Send(Verb::kUpdate), ErrorCode::kConflict);
  Ack(racer, 110);
  Ack(Send(Verb::kInsert), 120);
  EXPECT_ACCEPTED();
  Fail(Send(Verb::kUpdate), ErrorCode::kConflict);
  EXPECT_CAUGHT("'present' got CONFLICT, but it was write 3");
}

TEST_F(Checker, CatchesAConflictThatRestsOnAWriteThatNeverCommitted) {
  const Write discarded = Send(Verb::kDelete);
  Fail(Send(Verb::kUpdate), ErrorCode::kConflict);
  Ack(Send(Verb::kDelete), 110);  // Sent after the refusal, so no excuse for it.
  Fail(discarded, ErrorCode::kNoLeader);
  EXPECT_CAUGHT("got CONFLICT");
}

TEST_F(Checker, CatchesAConflictThatNamesAnotherKey) {
  Fail(Send(Verb::kInsert), ErrorCode::kConflict, 2);
  EXPECT_CAUGHT("named none of the write's keys");
}

TEST_F(Checker, AcceptsAScanThatLeavesOutOnlyWhatWasDeleted) {
  Ack(Send(Verb::kDelete, 2), 150);
  Ack(Send(Verb::kDelete, 3), 151);
  Scanned({{1}, {}, {3, 4}, {}});
  EXPECT_ACCEPTED();
  Scanned({{1, 2, 3, 4}});
  EXPECT_CAUGHT("but it was deleted at 150");
}

TEST_F(Checker, CatchesAScanThatSkipsAKeyOrEndsEarly) {
  Scanned({{1}, {3, 4}});
  EXPECT_CAUGHT("shipment/000000002: a read at 150 found nothing");
  Scanned({{1, 2}, {3}});
  EXPECT_CAUGHT("shipment/000000004: a read at 150 found nothing");
}

TEST_F(Checker, CatchesAScanThatRepeatsAKeyOrLeavesItsBoundsOrTimestamp) {
  Scanned({{1, 2}, {2, 3, 4}});
  EXPECT_CAUGHT("and then gave 'shipment/000000002'");
  Scanned({{1, 2, 3, 4, 5}});
  EXPECT_CAUGHT("and then gave 'shipment/000000005'");
  Scanned({{1, 2, 3, 4}}, 151);
  EXPECT_CAUGHT("a scan at 150 got a page at 151");
}

class CheckerOfEvenKeys : public Checker {
 protected:
  CheckerOfEvenKeys() : Checker({.index = 0, .count = 2}) {}
};

TEST_F(CheckerOfEvenKeys, ChecksOnlyTheBytesOfAnotherDriversKey) {
  Saw(120, 9, 110);
  Scanned({{2, 4}});
  EXPECT_ACCEPTED();
  Answer({.key = 1}, 120, dataset_.Value(3, 9), 110);
  EXPECT_CAUGHT("never its value");
  Scanned({{1, 2, 3}});
  EXPECT_CAUGHT("shipment/000000004");
}

}  // namespace
}  // namespace varve::bench
