#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/transport.h"
#include "sim/world/process.h"

namespace varve::sim {

struct NetworkConditions {
  // One way.
  Duration least_latency = 50us;
  Duration most_latency = 500us;
  // The network takes this many bytes that the receiver has not read.
  size_t socket_bytes = 256 * kKiB;
};

// Links that behave like TCP connections. A process's address is its name. The network outlives
// its transports and the world's last event.
class SimNetwork {
 public:
  explicit SimNetwork(World& world) : world_(world) {}

  // Handlers run on the process's first executor, or for accepted links for proofs on `proofs`.
  std::unique_ptr<Transport> Listen(Process& process, Executor* proofs = nullptr);

  NetworkConditions& conditions() { return conditions_; }

  // What `from` sends to `to` stalls in silence, and so do new links between them, until unblocked.
  void Block(const std::string& from, const std::string& to) { blocked_.emplace(from, to); }
  void Unblock(const std::vector<std::pair<std::string, std::string>>& blocks);
  void Heal();

  // From now on, all that this address is sent or sends takes turns at this rate.
  void NarrowInto(const std::string& address, uint64_t bytes_per_second) {
    inbound_[address] = {bytes_per_second};
  }
  void NarrowOutOf(const std::string& address, uint64_t bytes_per_second) {
    outbound_[address] = {bytes_per_second};
  }
  // Ends all narrowing. What was already sent is no faster, and takes the time returned.
  Duration Widen();

  // `watcher` is told of each message of the shared cache: who asked, and how long it will travel.
  void WatchCacheTraffic(std::function<void(const std::string& asker, Duration)> watcher) {
    cache_watcher_ = std::move(watcher);
  }

  // Changes the last byte of the next message that `from` sends to `to`.
  void DamageNext(const std::string& from, const std::string& to) { damaging_.emplace(from, to); }

  // Resets the links that this address has now. What was on its way is lost.
  void BreakLinks(const std::string& address);

 private:
  class Listener;
  class SimLink;
  struct End;
  struct Bottleneck {
    uint64_t bytes_per_second = 0;
    // By the address at the other end. Those that have something to send share the rate equally.
    std::map<std::string, WorldTime> busy_until;

    // When the bytes will have passed.
    WorldTime Pass(const std::string& other, size_t bytes, WorldTime now);
  };

  // Only once the ends have doubled, since a large cluster has a link for each pair of nodes.
  void ForgetClosedEnds();
  // Sends what has waited for a partition to end.
  void PumpAll();
  // Starts delivering what was sent to `end`, unless that is under way.
  void Pump(const std::shared_ptr<End>& end);
  void Arrive(const std::shared_ptr<End>& end);
  void ReportConnection(const std::shared_ptr<End>& dialler);
  void Accept(const std::shared_ptr<End>& end);
  void Send(const std::shared_ptr<End>& to, std::optional<Bytes> message);

  World& world_;
  NetworkConditions conditions_;
  std::map<std::string, Listener*> listeners_;
  std::set<std::pair<std::string, std::string>> blocked_;
  std::set<std::pair<std::string, std::string>> damaging_;
  std::map<std::string, Bottleneck> inbound_;
  std::map<std::string, Bottleneck> outbound_;
  std::list<std::shared_ptr<End>> ends_;
  size_t ends_kept_ = 0;
  std::function<void(const std::string&, Duration)> cache_watcher_;
};

}  // namespace varve::sim
