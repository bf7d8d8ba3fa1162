#pragma once

#include <deque>
#include <vector>

#include "bench/mix.h"
#include "bench/scenario.h"
#include "bench/tally.h"

namespace varve::bench {

// One thread's reads and writes of one dataset. The loop is open: each request is due at a set
// time, whatever became of those before it, and its wait runs from then.
class Traffic {
 public:
  struct Options {
    std::vector<size_t> nodes;  // Its requests go to these in turn. One may be listed twice.
    double reads_per_s = 0;
    double writes_per_s = 0;
    uint64_t read_connections = 1;
    uint64_t write_connections = 1;
    Mix::Options mix;
    bool keeps_longest_reads = false;
  };

  Traffic(Ledger& ledger, const Target& target, const Options& options, TallyBox& box);

  // Returns once every request has been answered or has failed.
  Task<> Run(Schedule schedule);

 private:
  // Requests of one kind at a steady rate, taking turns over connections that take turns over the
  // nodes. Kinds share no connection, or a read of the past would queue behind a LATEST read that
  // waits for a leader.
  struct Lane {
    Instant due() const;

    Kind kind = Kind::kWrite;
    std::chrono::duration<double> interval{};
    Instant start;
    uint64_t sent = 0;
    std::deque<client::Connection> connections;
    // To all serving nodes in turn, and dialled only to take the requests of one that is avoided.
    std::deque<client::Connection> spares;
    size_t turn = 0;
    size_t spare_turn = 0;
  };
  struct Sent {
    Instant due;
    size_t node;
    Kind kind;
  };

  void Open(Kind kind, double per_s, uint64_t connections, const Target& target);
  Instant NextDue() const;
  // Sends what is due, up to a limit that leaves time for the replies.
  void SendDue(Lane& lane);
  // Sends the lane's next request to the node whose turn it is, or to another if that is avoided.
  void SendNext(Lane& lane);
  void SendRead(client::Connection& connection, Sent sent);
  void SendWrite(client::Connection& connection, Sent sent);
  Tally& Record(const Sent& sent, const Result<std::string_view>& reply);
  // Keeps requests from a node whose connection failed, until it answers again.
  Task<> Avoid(size_t node);

  Ledger& ledger_;
  TallyBox& box_;
  const std::vector<size_t> nodes_;
  const std::vector<size_t> serving_;
  const bool keeps_longest_reads_;
  Mix mix_;
  Schedule schedule_;
  Tallies tallies_;
  uint64_t unanswered_ = 0;
  std::vector<bool> avoided_;
  std::deque<Lane> lanes_;
  TaskScope tasks_;
};

}  // namespace varve::bench
