#pragma once

#include <vector>

#include "bench/narrator.h"
#include "bench/requests.h"
#include "bench/scenario.h"
#include "bench/tally.h"
#include "client/pin.h"

namespace varve::bench {

struct ScanRecord {
  Timestamp ts;
  uint64_t rows = 0;
  uint64_t pickups = 0;  // Times that it went on over a newer checkpoint.
  Duration took{};
  Duration behind{};  // Its slowest strand's pace, when that ended.
  bool finished = false;
};

// Runs one pinned scan of the shipments after another, each paced and checked. A fast scan is cut
// into strands, which different nodes serve side by side. So it keeps its pace over slow round
// trips, and fills no node's link.
class Dispatcher {
 public:
  Dispatcher(Ledger& ledger, const Scenario& scenario, const Target& target, Schedule schedule,
             TallyBox& box, Narrator narrator)
      : ledger_(ledger),
        scenario_(scenario),
        target_(target),
        schedule_(schedule),
        box_(box),
        narrator_(narrator) {}

  // Scans until the schedule ends, starting at the `turn`th node.
  Task<std::vector<ScanRecord>> Run(size_t turn);

 private:
  // Consecutive keys, read in order from the `turn`th node.
  struct Strand {
    size_t turn;
    uint64_t first;
    uint64_t keys;
    uint64_t page_rows;
    Instant start;
  };

  Task<Status> PinAndScan(size_t turn, ScanRecord& record);
  Task<Status> Scan(size_t turn, uint64_t first, const client::Pin& pin, ScanRecord& record);
  // Gives whether it reached its end before the schedule did.
  Task<Result<bool>> Follow(Strand strand, const client::Pin& pin, ScanRecord& record);
  void Report(Tally tally);

  Ledger& ledger_;
  const Scenario& scenario_;
  const Target& target_;
  Schedule schedule_;
  TallyBox& box_;
  Narrator narrator_;
};

}  // namespace varve::bench
