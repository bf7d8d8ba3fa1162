#include <cmath>
#include <map>
#include <set>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "bench/workload/mix.h"
#include "bench/workload/traffic.h"

namespace varve::bench {
namespace {

TEST(Dataset, ShipmentsAreJsonOf200To1200BytesWithAMeanOf600) {
  const Dataset dataset(Dataset::Kind::kShipments, 20'000, 1);
  double bytes = 0;
  for (uint64_t key = 0; key < dataset.size(); ++key) {
    const WriteId write = key * 200'000;
    const std::string value = dataset.Value(key, write);
    ASSERT_TRUE(value.size() >= 200 && value.size() <= 1200) << value;
    ASSERT_EQ(nlohmann::json::parse(value)["rev"], write);
    ASSERT_EQ(dataset.Identify(key, value), write);
    bytes += static_cast<double>(value.size());
  }
  EXPECT_NEAR(bytes / 20'000, 600, 10);
}

TEST(Dataset, DocumentsAre4KbTo1MbWithAMeanOf75Kb) {
  const Dataset dataset(Dataset::Kind::kDocuments, 10'000, 1);
  double bytes = 0;
  for (uint64_t key = 0; key < dataset.size(); ++key) {
    const size_t size = dataset.Value(key, 0).size();
    ASSERT_TRUE(size >= 4'000 && size <= 1'000'000) << size;
    bytes += static_cast<double>(size);
  }
  EXPECT_NEAR(bytes / 10'000, 75'000, 4'000);
  EXPECT_EQ(dataset.Identify(3, dataset.Value(3, 8)), 8);
}

TEST(Dataset, SparseDocumentsAreMostlyZerosAndStillSealed) {
  const Dataset dataset(Dataset::Kind::kSparseDocuments, 100, 1);
  for (uint64_t key = 0; key < dataset.size(); ++key) {
    std::string value = dataset.Value(key, 2);
    EXPECT_LT(value.size() - std::ranges::count(value, '\0'), 300);
    EXPECT_EQ(dataset.Identify(key, value), 2);
    value[value.size() / 2] ^= 1;
    EXPECT_EQ(dataset.Identify(key, value), std::nullopt);
  }
}

TEST(Dataset, EachSeedHasValuesOfItsOwn) {
  const std::string value = Dataset(Dataset::Kind::kShipments, 9, 1).Value(3, 0);
  const Dataset other(Dataset::Kind::kShipments, 9, 2);
  EXPECT_NE(other.Value(3, 0).substr(40), value.substr(40));
  EXPECT_EQ(other.Identify(3, value), std::nullopt);
}

TEST(Zipf, DrawsEachRankAsOftenAsItsLawSays) {
  constexpr int kRanks = 1000;
  constexpr int kDraws = 1'000'000;
  for (const double exponent : {0.7, 0.99}) {
    const Zipf zipf(kRanks, exponent);
    SplitMix random(1);
    std::vector<int> draws(kRanks);
    for (int draw = 0; draw < kDraws; ++draw) ++draws.at(zipf.Draw(random));
    double weights = 0;
    for (int rank = 1; rank <= kRanks; ++rank) weights += std::pow(rank, -exponent);
    for (const int rank : {1, 2, 3, 10, 100, kRanks}) {
      const double expected = kDraws * std::pow(rank, -exponent) / weights;
      EXPECT_NEAR(draws[rank - 1], expected, 4 * std::sqrt(expected)) << rank;
    }
  }
}

TEST(Ranking, RanksEveryKeyOnce) {
  for (const uint64_t size : {1, 2, 1000, 1024, 30'030}) {
    Ranking ranking(size);
    ranking.MoveTo({1'799'148'221'123'456});
    std::set<uint64_t> keys;
    for (uint64_t rank = 0; rank < size; ++rank) keys.insert(ranking.Key(rank));
    EXPECT_EQ(keys.size(), size);
    EXPECT_EQ(*keys.rbegin(), size - 1);
  }
}

TEST(Ranking, PushesTheHottestKeyDownEachSecond) {
  Ranking ranking(1'000'000);
  ranking.MoveTo(Timestamp{} + 5s);
  const uint64_t hottest = ranking.Key(0);
  ranking.MoveTo(Timestamp{} + 6s);
  EXPECT_EQ(ranking.Key(Ranking::kNewcomers), hottest);
}

class MixTest : public testing::Test {
 protected:
  static constexpr Timestamp kLoaded = Timestamp{} + 1h;

  MixTest() {
    for (uint64_t batch = 0; batch < 10; ++batch) ledger_.NoteLoaded(batch, kLoaded);
  }

  Observations observations_;
  Ledger ledger_{{Dataset::Kind::kShipments, 30'000, 1}, {.index = 1, .count = 3}, observations_};
  Mix mix_{ledger_, {.loaded = kLoaded, .oldest_read = 50s}, 1};
};

TEST_F(MixTest, PastReadsAreUpTo50SecondsOldButNeverBeforeTheLoad) {
  for (const Duration age : {0s, 10s, 100s}) {
    observations_.NoteRead(kLoaded + age);
    std::set<Timestamp> times;
    for (int read = 0; read < 10'000; ++read) {
      times.insert(mix_.NextPastRead().at.value_or(Timestamp{}));
    }
    const Duration oldest = kLoaded + age - *times.begin();
    EXPECT_LE(oldest, std::min<Duration>(age, 50s));
    EXPECT_GE(oldest, std::min<Duration>(age, 50s) - 1s);
  }
}

TEST_F(MixTest, WritesThatDoNotRaceAllCommitInTheStatedProportions) {
  std::map<std::string, int> commands;
  for (int number = 1; number <= 100'000; ++number) {
    Write write = mix_.NextWrite();
    for (const Op& op : write.ops) ASSERT_TRUE(ledger_.share().Has(op.key));
    ++commands[BeginWrite(ledger_, write)[0]];
    CheckWrite(ledger_, write, std::string_view(fmt::format(":{}\r\n", kLoaded.value + number)));
    mix_.NoteCommitted(write);
  }
  EXPECT_EQ(observations_.wrong_answers(), 0);
  const std::map<std::string, int> percents = {
      {"UPDATE", 60}, {"PUT", 15}, {"INSERT", 10}, {"DELETE", 10}, {"COMMIT", 5}};
  for (const auto& [command, percent] : percents) {
    EXPECT_NEAR(commands[command], percent * 1000, 500) << command;
  }
}

TEST(Bursts, KeepEachSecondsRequestsAndTheirOrder) {
  for (const double burst : {1.0, 3.0, 10.0}) {
    std::map<int64_t, int> by_tenth;
    auto last = 0.0s;
    for (int request = 0; request < 1800; ++request) {
      const auto due = InBursts(1s * (request + 0.5) / 900, burst);
      ASSERT_GT(due, std::exchange(last, due));
      ++by_tenth[std::chrono::floor<Tenths>(due).count()];
    }
    for (int tenth = 0; tenth < 20; ++tenth) {
      EXPECT_EQ(by_tenth[tenth], tenth % 10 == 0 ? 90 * burst : 100 - (10 * burst)) << tenth;
    }
  }
}

}  // namespace
}  // namespace varve::bench
