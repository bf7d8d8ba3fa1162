#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "bench/workload/popularity.h"
#include "generator/driver.h"
#include "generator/ledger.h"
#include "generator/socket.h"

namespace varve::peers {

using Clock = std::chrono::steady_clock;

// Connections that share a duty.
struct Crew {
  Duty duty{};
  std::vector<uint16_t> ports;
  uint32_t connections = 1;
  uint32_t depth = 1;  // Requests in a batch.
  uint32_t value_bytes = 0;
  // Draws the keys. Without it the crew takes each key from `next_key` to `end_key` once.
  std::optional<bench::Zipf> popularity;
  std::atomic<uint32_t> next_key = 0;
  uint32_t end_key = 0;
};

struct Tally {
  void Merge(const Tally& other);

  uint64_t reads = 0;  // Or rows scanned.
  uint64_t writes = 0;
  Histogram read_waits;
  Histogram write_waits;
  uint64_t faults = 0;  // Errors, and wrong or missing answers.
  std::string first_fault;
};

// One connection in a closed loop: it sends a batch, and checks every answer to it.
class Caller final : private Driver::Host {
 public:
  Caller(MakeDriver make_driver, uint16_t port, Crew& crew, Ledger& ledger, Tally& tally,
         uint64_t seed);

  const Socket& socket() const { return socket_; }
  const Crew& crew() const { return crew_; }
  bool busy() const { return busy_; }

  // False if the crew has run out of keys.
  bool Ask();
  void Receive();

 private:
  void DrawKeys();
  void TakeKeys();
  void Check(const Item& item, std::string_view value);
  const Item* NextItem();

  void Send(std::string_view bytes) override;
  void OnValue(std::string_view value) override;
  void OnWritten(int64_t version) override;
  void OnRow(std::string_view key, std::string_view value) override;
  void OnError(std::string_view message) override;
  void OnDone() override;

  Crew& crew_;
  Ledger& ledger_;
  Tally& tally_;
  SplitMix random_;
  const bench::Ranking ranking_;
  Socket socket_;
  const std::unique_ptr<Driver> driver_;

  bool busy_ = true;
  Clock::time_point asked_at_;
  std::vector<uint32_t> keys_;
  std::vector<Item> batch_;
  std::vector<bool> scanned_;
  size_t expected_ = 0;
  size_t answered_ = 0;
};

}  // namespace varve::peers
