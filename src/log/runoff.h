#pragma once

#include <optional>
#include <vector>

#include "base/task.h"
#include "log/record.h"

namespace varve {

// One candidate's part in choosing the start that follows an epoch. All who get an answer get the
// same start, whichever objects the store fails to show them (L13).
//
// At most one candidate wins each round: it enters its name, finds the round's turnstile down,
// raises it, and reads its own name back. The winner pledges a start, which must be the one that
// the latest earlier round pledged, if any did. That start is chosen if the next round's turnstile
// is still down afterwards.
class Runoff {
 public:
  // How many more requests in a row lie between a claim and its start, with latches.
  static constexpr int kRequests = 6;

  Runoff(Store& store, ClusterId cluster, std::vector<Round> rounds)
      : store_(store), cluster_(cluster), rounds_(std::move(rounds)) {}

  // The steps that use no round up. Choose takes them if this has not.
  Task<Status> Enter();

  // Gives the chosen start, which may be a rival's. Unset if a rival cut in, and then another call
  // tries the next round. After a failure, or if the task is cancelled, another call goes on.
  Task<Result<std::optional<Record>>> Choose(Record own);

  // Whether to give up now would waste a round.
  bool holds_round() const { return raised_ > round_; }

 private:
  enum class Stage : uint8_t { kOutside, kEntered, kWon, kWritten, kChosen };

  Task<Result<uint64_t>> Read(const std::string& name);
  Task<Result<Copies>> Raise(Latch latch);
  Task<Result<Record>> ReadPledged(Round round);
  // The start that the latest round before this one pledged.
  Task<Result<std::optional<Record>>> ReadEarlierPledge();
  Task<Result<bool>> IsUsed(Round round);
  Task<Status> TakeLastPledge();
  Task<Status> Win(Record own);
  Task<Status> Pledge();

  Store& store_;
  const ClusterId cluster_;
  const std::vector<Round> rounds_;
  size_t round_ = 0;
  size_t raised_ = 0;  // So many turnstiles, from the first on.
  Stage stage_ = Stage::kOutside;
  uint64_t name_ = 0;
  Record pledged_;
};

}  // namespace varve
