// Clients that keep sending whatever becomes of their earlier requests.
#pragma once

#include <list>
#include <map>

#include "tests/scenarios/stories.h"

namespace varve::sim {

inline constexpr Duration kTick = 10ms;

inline void SetStoreLatency(TestCluster& cluster, Duration latency) {
  cluster.store().conditions().least_latency = cluster.store().conditions().most_latency = latency;
}

inline Commit Row(int number) {
  return Write(OpKind::kPut, fmt::format("k{}", number % 100), std::string(1000, 'v'));
}

// Sends writes at a set rate, over 20 connections to each follower.
class Crowd {
 public:
  struct Tally {
    std::map<std::string, int> outcomes;
    Duration longest{};
  };

  explicit Crowd(TestCluster& cluster) : cluster_(cluster) {
    for (size_t i = 0; i < 40; ++i) clients_.push_back(cluster.follower(i % 2).Connect());
  }

  // Gives the answers that came meanwhile.
  Tally Offer(int per_second, Duration length) {
    Tally tally;
    for (const Duration end = now_ + length; now_ < end; now_ += kTick) {
      for (int i = 0; i < per_second * kTick / 1s; ++i, ++sent_) {
        waiting_.emplace_back(now_, clients_[sent_ % clients_.size()].SubmitAsync(Row(sent_)));
      }
      cluster_.RunFor(kTick);
      waiting_.remove_if([&](auto& write) {
        if (!write.second.ready()) return false;
        ++tally.outcomes[Outcome(write.second.get())];
        tally.longest = std::max(tally.longest, now_ - write.first);
        return true;
      });
    }
    return tally;
  }

 private:
  TestCluster& cluster_;
  std::deque<TestClient> clients_;
  std::list<std::pair<Duration, Pending<Result<Receipt>>>> waiting_;
  Duration now_{};
  int sent_ = 0;
};

}  // namespace varve::sim
