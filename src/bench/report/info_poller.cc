#include "bench/report/info_poller.h"

#include <algorithm>

#include "base/async.h"

namespace varve::bench {
namespace {

constexpr Duration kInterval = 250ms;
constexpr Duration kTimeout = 1s;

bool IsReported(std::string_view field) {
  return field.starts_with("varve_store_") || field.starts_with("used_cpu_") ||
         field.starts_with("varve_cache_peer_") || field == "varve_cache_store_bytes" ||
         field == "varve_cache_copied_bytes" || field == "varve_checkpoints_adopted" ||
         field == "varve_pruned_bytes" || field == "varve_horizon_ts" || field == "varve_epoch";
}

void Measure(NodeRecord& node, const client::Info& info, Duration since_last, int64_t second) {
  const int64_t memory = info.Integer("used_memory_rss");
  const size_t minute = std::max<int64_t>(second, 0) / 60;
  node.memory_bytes.resize(minute + 1);
  node.memory_bytes[minute] = std::max(node.memory_bytes[minute], memory);
  node.peak_memory_bytes = std::max(node.peak_memory_bytes, memory);
  node.lag.Add(std::chrono::milliseconds(info.Integer("varve_lag_ms")));
  node.watched += since_last;
  for (const auto& [field, text] : node.info.fields) {
    if (!IsReported(field)) continue;
    node.rises[field] += std::max(0.0, info.Real(field) - node.info.Real(field));
  }
  for (const char* cause : kSlowTurnCauses) {
    const std::string field = fmt::format("varve_slow_turn_{}_microseconds", cause);
    const double rise = info.Real(field) - node.info.Real(field);
    if (rise > 0 && !node.info.fields.empty()) node.slow_turn_ms[{cause, second}] += rise / 1000;
  }
}

}  // namespace

double NodeRecord::Rise(const std::string& field) const {
  const auto found = rises.find(field);
  return found == rises.end() ? 0 : found->second;
}

InfoPoller::InfoPoller(const Target& target, Schedule schedule)
    : schedule_(schedule), nodes_(target.addresses.size()) {
  for (size_t node = 0; node < nodes_.size(); ++node) {
    tasks_.Spawn(Watch(target.addresses[node], target.credentials, nodes_[node]));
  }
}

Task<> InfoPoller::Watch(std::string address, client::Credentials credentials,
                         NodeRecord& node) const {
  client::Connection connection(std::move(address), std::move(credentials));
  for (Instant last = Now(); Now() < schedule_.end; co_await Sleep(kInterval)) {
    Result<client::Info> info = co_await FetchInfo(connection, kTimeout);
    node.answering = info.ok();
    if (!info.ok()) continue;
    const double pickups = node.Rise("varve_checkpoints_adopted");
    if (Now() >= schedule_.measured_from) {
      const Duration since_last = Elapsed(last, Now());
      Measure(node, *info, since_last, schedule_.SecondOf(last + since_last / 2));
    }
    if (node.Rise("varve_checkpoints_adopted") > pickups) {
      node.pickup_seconds.insert({schedule_.SecondOf(last), schedule_.SecondOf(Now())});
    }
    node.info = *std::move(info);
    last = Now();
  }
}

}  // namespace varve::bench
