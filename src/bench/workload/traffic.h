#pragma once

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "bench/report/tally.h"
#include "bench/scenario.h"
#include "bench/workload/mix.h"
#include "client/guide.h"

namespace varve::bench {

// When a request is due that would be due at `even` under a steady rate. The first tenth of each
// second has `burst` times the mean rate, from 1 to 10, and the rest of it has what is left.
std::chrono::duration<double> InBursts(std::chrono::duration<double> even, double burst);

// One thread's reads and writes. The loop is open: each request is due at a set time, whatever
// became of those before it, and its wait runs from then.
class Traffic {
 public:
  // Its requests for one dataset.
  struct Load {
    Ledger* ledger = nullptr;
    double reads_per_s = 0;
    double writes_per_s = 0;
    uint64_t read_connections = 1;
    uint64_t write_connections = 1;
    Mix::Options mix;
  };

  // Its requests go to `nodes` in turn. One may be listed twice. If the scenario shares
  // connections, all requests use the first load's reading connections.
  Traffic(const Scenario& scenario, const Target& target, std::vector<size_t> nodes,
          std::span<const Load> loads, TallyBox& box);

  // Returns once every request has been answered or has failed.
  Task<> Run(Schedule schedule);

 private:
  // Connections that take turns, and that take turns over the nodes.
  struct Pool {
    std::deque<client::Connection> connections;
    // To all serving nodes in turn, and dialled only for a routed read, or in the place of a node
    // that is avoided.
    std::deque<client::Connection> spares;
    size_t turn = 0;
    size_t spare_turn = 0;
  };
  // Requests of one kind at one rate. In the main job each lane has its own pool, or a read of the
  // past would queue behind a LATEST read that waits for a leader.
  struct Lane {
    Mix* mix = nullptr;
    Pool* pool = nullptr;
    Kind kind = Kind::kWrite;
    std::chrono::duration<double> interval{};
    Instant start;
    uint64_t sent = 0;
  };
  struct Sent {
    Instant due;
    size_t node;
    Kind kind;
  };

  void OpenPool(uint64_t connections, const Target& target);
  Instant Due(const Lane& lane) const;
  Instant NextDue() const;
  // Sends what is due, up to a limit that leaves time for the replies.
  void SendDue(Lane& lane);
  // Sends the lane's next request to the node whose turn it is, or to another if that is avoided.
  void SendNext(Lane& lane, Instant due);
  // Sends it to its key's owner instead, if there is one.
  void SendRead(Lane& lane, client::Connection* connection, Sent sent);
  // The place among the serving nodes of the one that should read `key` in the place of `node`.
  std::optional<size_t> OwnerOf(std::string_view key, size_t node);
  void SendWrite(Mix& mix, client::Connection& connection, Sent sent);
  // After an outage, every timestamp that the driver has seen may be too old for a deadline.
  Task<> ReadClock(client::Connection& connection);
  Tally& Record(const Sent& sent, const Result<std::string_view>& reply);
  // Keeps requests from a node whose connection failed, until it answers again.
  Task<> Avoid(size_t node);

  const Scenario& scenario_;
  TallyBox& box_;
  const std::vector<size_t> nodes_;
  const std::vector<size_t> serving_;
  const std::vector<std::string> addresses_;
  std::map<size_t, client::Guide> guides_;  // For each of `nodes_`, whose zones may differ.
  std::deque<Mix> mixes_;
  Schedule schedule_;
  Tallies tallies_;
  uint64_t unanswered_ = 0;
  Timestamp clock_;  // The newest that ReadClock found.
  std::vector<bool> avoided_;
  std::deque<Pool> pools_;
  std::vector<Lane> lanes_;
  TaskScope tasks_;
};

}  // namespace varve::bench
