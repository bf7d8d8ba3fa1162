// All that clients sent and got in one run, and the faults that it met. The checks see nothing else
// of the cluster, apart from its leaders, and what nodes would show in INFO.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "layers/panel.h"
#include "session/session.h"
#include "sim/run/trouble.h"

namespace varve::sim {

struct Operation;

// A commit, which may be sent more than once if it has a token. Unless it can write nothing, it
// also puts a key of its own, its marker, which is never deleted. So in the end the marker's
// version tells whether and when it committed, whatever its client was told.
struct Write {
  Commit commit;
  std::string marker;
  // The different write whose token this one misuses.
  const Write* token_owner = nullptr;
  std::vector<const Operation*> copies;
  std::optional<Timestamp> committed;
};

inline constexpr std::string_view kMarkerPrefix = "marker/";

// Each kind of request, with its answer.
struct CommitCall {
  Write* write = nullptr;
  Receipt answer;
};

// Any other command.
struct AdminCall {
  Command command;
  Receipt answer;
};

struct GetCall {
  When when;
  std::vector<std::string> keys;
  ValueRange part;
  Entries answer;
};

struct RangeCall {
  When when;
  RangeQuery query;
  Page answer;
};

struct HashCall {
  When when;
  KeyRange range;
  Digest answer;
};

struct HistoryCall {
  std::string key;
  size_t limit = 0;
  std::vector<HistoryEntry> answer;
};

struct ChangesCall {
  Timestamp since;
  ChangeQuery query;
  Duration block{};
  ChangePage answer;
};

struct CursorsCall {
  std::vector<FeedCursor> answer;
};

struct PinsCall {
  std::vector<PinStatus> answer;
};

struct CheckpointCall {
  CheckpointId answer;
};

struct StepDownCall {
  std::string successor;
  Done answer;
};

using Call = std::variant<CommitCall, AdminCall, GetCall, RangeCall, HashCall, HistoryCall,
                          ChangesCall, CursorsCall, PinsCall, CheckpointCall, StepDownCall>;

struct Operation {
  template <typename T>
  const T* As() const {
    return std::get_if<T>(&call);
  }
  bool ok() const { return answered != WorldTime::max() && !error; }
  bool Is(ErrorCode code) const { return error && error->code == code; }
  // For a write: it took no effect, and never will.
  bool refused() const { return error && error->code != ErrorCode::kUnknown; }

  // For a write: the leader took its deadline to have passed, though its own clock said otherwise.
  bool presumed_late() const {
    return Is(ErrorCode::kOverloaded) &&
           error->message.find("may have passed") != std::string::npos;
  }

  // Whether it is a read that found no place between two writes, because of this error.
  bool Unplaced(ErrorCode cause) const;

  // Whether the leader must judge it.
  bool writes() const {
    return As<CommitCall>() != nullptr || As<AdminCall>() != nullptr ||
           As<CheckpointCall>() != nullptr || As<StepDownCall>() != nullptr;
  }
  // For a read that names a `when`.
  std::optional<When> when() const;
  // The timestamp in a successful answer, if it has one.
  std::optional<Timestamp> ts() const;

  Call call;
  size_t connection = 0;
  std::string node;
  WorldTime sent;
  WorldTime answered = WorldTime::max();
  std::optional<Error> error;
  // When its connection was opened.
  WorldTime connected;
  // When a read last started again, having waited for memory. kForever while it waits.
  WorldTime restarted{};
  // The memory that its last try was charged for.
  size_t charged = 0;
};

template <typename T>
const T* CommandOf(const Operation& operation) {
  const auto* call = operation.As<AdminCall>();
  return call == nullptr ? nullptr : std::get_if<T>(&call->command);
}

struct HorizonSighting {
  WorldTime when;
  Timestamp horizon;
};

// The cluster's clock, as a leaseholder read it.
struct ClockSighting {
  WorldTime when;
  Timestamp clock;
};

// What a node would have read at the true date of `when`. Unset if it would have refused.
struct DateSighting {
  WorldTime when;
  std::optional<Timestamp> ts;
  // The errors of wall clocks that the store's whole seconds and its delay may have hidden, from a
  // little before the date until it was read.
  Lead hidden_error;
};

// A line of the calendar along which every batch landed late.
struct LateRun {
  Timestamp until;
  Duration held{};
};

// Batches whose leader never logged their confirmation.
struct Doubt {
  Timestamp until;  // The next leader began here.
  WorldTime seen;   // It had begun by then.
};

struct History {
  Settings first_settings;
  Duration longest_lease{};  // Of the settings that nodes have had.
  // Both in the order first sent.
  std::deque<Operation> operations;
  std::deque<Write> writes;
  std::list<Trouble> troubles;
  std::vector<StoppedClock> stopped_clocks;
  std::map<std::string, Duration> worst_wall_errors;  // So far, by node.
  std::map<Duration, WorldTime> walls_wrong_until;    // By their error.
  std::map<uint64_t, Candidacy> candidacies;          // By the epoch's nonce.
  std::map<PanelId, Seating> seatings;
  std::vector<HorizonSighting> horizons;
  std::vector<ClockSighting> clocks;
  std::vector<DateSighting> dates;
  // Where the clock had last stepped, as it does at each change of leader, and when that was seen.
  std::map<Timestamp, WorldTime> steps;
  // By the timestamp before each batch that landed late, what the clock said as it took effect.
  std::map<Timestamp, Timestamp> holds;
  std::map<Timestamp, LateRun> late_runs;  // By where they begin.
  std::map<Timestamp, Doubt> doubts;       // By where they begin.
  // When each step was sent to the log, since its leader may die before it is seen.
  std::vector<WorldTime> step_times;
  // What the clock had gained by some of its timestamps: as far as was dated by then, and in all.
  std::map<Timestamp, Lead> gains;
  // Exactly what it had gained by each step, and by the close of each batch that was seen.
  std::map<Timestamp, Duration> readings;
  std::map<CheckpointId, Timestamp> cuts;
  // When each manifest was first sent to the store.
  std::map<std::string, WorldTime> manifests;
  // When a node was first seen to serve from a checkpoint that had been collected.
  std::map<std::pair<std::string, CheckpointId>, WorldTime> stranded;
  // The broken promises found so far.
  std::vector<std::string> violations;

  template <typename... Args>
  void Violate(fmt::format_string<Args...> format, Args&&... args) {
    violations.push_back(fmt::format(format, std::forward<Args>(args)...));
  }
  // Freezes are noted with no end, since a kill or the end of any one of them ends them all.
  void EndFreezes(const std::string& node, WorldTime now);
  // Ends them for a process that runs on, which only now meets the troubles that waited for it.
  void Thaw(const std::string& node, WorldTime now);
  // Records a violation unless `holds`.
  void Expect(bool holds, const Operation& operation, std::string_view promise);
};

std::string Describe(const Operation& operation);

}  // namespace varve::sim
