#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "layers/view_cell.h"

namespace varve {

// Reads a clock that runs on while this machine is frozen: its hypervisor's. It may fail.
using HostClock = std::function<std::optional<Timestamp>()>;

// The clock of which the operator says that it runs on through any freeze.
enum class TrustedClock : uint8_t { kNone, kHosts, kOwn };

// Notices that the machine has stood still together with its monotonic clock, as a virtual machine
// can, and has the node act as after any pause (F10): what it knew of the leader is that much
// older, and after a long freeze the writes that it holds are too stale to send. Each effect only
// makes the node more careful, so a false alarm is safe. Any thread may call.
class Freezes {
 public:
  // `host_clock` may be null. It shows freezes even if it is not trusted to show them all.
  Freezes(ViewCell& views, HostClock host_clock, TrustedClock trusted = TrustedClock::kHosts)
      : views_(views), host_clock_(std::move(host_clock)), trusted_(trusted) {}

  // Whether no freeze can go unnoticed, so that a read may rely on a lease or the lag
  // (F11).
  bool counted() const {
    return trusted_ == TrustedClock::kOwn ||
           (trusted_ == TrustedClock::kHosts && host_clock_ && !host_clock_failed_);
  }

  // Call after taking a request, before trusting the monotonic clock to answer it, and in between
  // often enough for drift to hide little.
  void CheckHostClock() {
    if (host_clock_) CompareWithHost();
  }
  bool has_host_clock() const { return host_clock_ != nullptr; }

  // Call before acting on anything that a leader stamped with `time`.
  void CheckStamp(ClusterTime time);
  // The cluster's clock had not passed `time` at `at`, or not by much. Later stamps are compared
  // with this. Records cannot serve, since a replay would move it on in steps too small to notice.
  // A node that has heard no leader has only the log's end, which is old if the log stands still,
  // and is not used if freezes are counted.
  enum class Source : uint8_t { kLeader, kEndOfLog };
  void SetReference(ClusterTime time, Instant at, Source source = Source::kLeader);
  bool has_reference() const;

  // The monotonic clock is proved to have missed at least `lost`.
  void Report(Duration lost);

  // `handler`, unless null, runs on the thread that notices a long freeze, before that goes on.
  void OnLongFreeze(std::function<void()> handler);

  // When a freeze was last noticed, and when one that was longer than kLongPause.
  Instant noticed_at() const { return noticed_at_; }
  Instant long_noticed_at() const { return long_noticed_at_; }
  // How much time the monotonic clock has missed in all.
  Duration lost() const { return lost_; }

 private:
  struct Reference {
    Timestamp steady;
    Instant at;
    Source source = {};
  };

  void CompareWithHost();
  void ReportLocked(Duration lost, bool proved = true);
  void NoteLongFreeze(Instant now);

  ViewCell& views_;
  const HostClock host_clock_;
  const TrustedClock trusted_;
  std::atomic<bool> host_clock_failed_ = false;
  const Instant made_at_ = Now();

  // Written under `mutex_`.
  std::atomic<Instant> noticed_at_ = kLongAgo;
  std::atomic<Instant> long_noticed_at_ = kLongAgo;
  std::atomic<Duration> lost_{};
  std::atomic<Instant> compared_at_ = kLongAgo;
  std::atomic<Timestamp> host_origin_;  // The host's clock when the monotonic one read zero.

  mutable std::mutex mutex_;
  std::optional<Reference> reference_;
  Duration lost_since_reference_{};
  std::function<void()> on_long_freeze_;
};

}  // namespace varve
