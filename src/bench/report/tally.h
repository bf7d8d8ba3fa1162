// Counts and waits, from the threads that measure them to the one that reports.
#pragma once

#include <array>
#include <initializer_list>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "base/result.h"

namespace varve::bench {

enum class Kind : uint8_t { kLatestRead, kPastRead, kWrite, kDocumentRead, kDocumentWrite };

using Kinds = std::initializer_list<Kind>;
inline constexpr Kinds kReads = {Kind::kLatestRead, Kind::kPastRead};
inline constexpr Kinds kDocuments = {Kind::kDocumentRead, Kind::kDocumentWrite};
inline constexpr Kinds kAllKinds = {Kind::kLatestRead, Kind::kPastRead, Kind::kWrite,
                                    Kind::kDocumentRead, Kind::kDocumentWrite};

using Tenths = std::chrono::duration<int64_t, std::deci>;

struct Tally {
  struct Failures {
    uint64_t count = 0;
    std::string example;
  };

  Histogram& WaitsAt(size_t node, Kind kind);
  Histogram Waits(size_t node, Kinds kinds) const;
  Histogram Waits(Kinds kinds) const;
  uint64_t failed() const;

  void NoteFailure(const Error& error);
  void NoteRead(size_t node, Tenths due, double wait_ms);
  void Merge(const Tally& other);

  std::vector<std::array<Histogram, kAllKinds.size()>> nodes;
  Histogram send_delay;  // From when a request was due until the generator sent it.
  uint64_t commits = 0;
  uint64_t conflicts = 0;
  uint64_t routed_reads = 0;  // Those that were sent to the owner of their key.
  uint64_t scan_rows = 0;
  uint64_t document_bytes_read = 0;
  uint64_t document_bytes_written = 0;
  std::map<std::string, Failures> failures;  // By error word.
  // By node, and by the tenth of a second in which the reads were due. Kept only if a node is
  // paused.
  std::map<std::pair<size_t, int64_t>, double> longest_read_ms;
};

// By the second in which the requests were due. The warm-up's are negative.
using Tallies = std::map<int64_t, Tally>;

// Any thread may use it.
class TallyBox {
 public:
  void Put(Tallies tallies) {
    const std::scoped_lock lock(mutex_);
    box_.push_back(std::move(tallies));
  }
  std::vector<Tallies> TakeAll() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(box_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<Tallies> box_;
};

// When the load starts, when its warm-up is over, and when it stops.
struct Schedule {
  int64_t SecondOf(Instant when) const {
    return std::chrono::floor<std::chrono::seconds>(when - measured_from).count();
  }

  Tenths TenthOf(Instant when) const { return std::chrono::floor<Tenths>(when - measured_from); }

  Instant start;
  Instant measured_from;
  Instant end;
};

}  // namespace varve::bench
