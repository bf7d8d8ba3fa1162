#pragma once

#include <vector>

#include "bench/report/narrator.h"
#include "bench/report/tally.h"
#include "bench/scenario.h"
#include "bench/workload/requests.h"
#include "client/pin.h"

namespace varve::bench {

struct ScanRecord {
  Timestamp ts;
  uint64_t rows = 0;
  uint64_t pickups = 0;  // Times that it went on over a newer checkpoint.
  Duration took{};
  Duration behind{};  // Its pace, when it ended.
  bool finished = false;
};

// Runs one pinned scan of the shipments after another, each paced and checked. A scan is one cursor
// on one connection, as any user of the client would have it.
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
  Task<Status> PinAndScan(size_t turn, ScanRecord& record);
  Task<Status> Scan(client::Client& client, uint64_t first, const client::Pin& pin,
                    ScanRecord& record);
  void Report(Tally tally);

  Ledger& ledger_;
  const Scenario& scenario_;
  const Target& target_;
  Schedule schedule_;
  TallyBox& box_;
  Narrator narrator_;
};

}  // namespace varve::bench
