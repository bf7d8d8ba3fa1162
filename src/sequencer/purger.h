#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proposal/command.h"
#include "sequencer/checkpointer.h"
#include "sequencer/collector.h"

namespace varve {

// Carries out clients' PURGEs (C5). It keeps nothing in the log: a client's node asks again and
// again until it is told the end, so a new leader simply starts over. The purges that are waiting
// share all but their rewriting of tables.
class Purger {
 public:
  struct Handlers {
    // Has a cut marked soon, at or after the timestamp that it gives.
    std::function<Timestamp()> ask_for_cut;
    // Says which live node has yet to scrub its caches by this checkpoint. Empty if none has.
    std::function<std::string(CheckpointId)> unscrubbed;
  };

  // It reads tables on `reading`.
  Purger(const ViewCell& views, Checkpointer& checkpointer, Collector& collector, Executor& reading,
         Handlers handlers);

  // Begins the purge if its id is new. Says whether it is done, or why it has failed.
  Result<bool> Poll(const PurgeRange& purge);

 private:
  struct Request {
    // Its client has gone.
    bool forsaken() const;

    KeySpan keys;
    Instant polled_at;
    std::optional<Status> outcome;
  };
  using Round = std::vector<std::shared_ptr<Request>>;
  // As EraseSome.
  using Eraser = std::function<Task<Result<TreeEdit>>(Job, std::optional<KeySpan>& left)>;

  Task<> Loop();
  // It settles the requests that fail alone.
  Task<Status> Run(Round round);
  Task<Status> CheckNothingHolds(const KeySpan& keys);
  Task<Status> EraseTimersAndEntries(const Round& round);
  Task<Status> DrainBlobs(std::vector<ObjectId> blobs, const Round& round);
  Task<Status> Collect(CheckpointId purged, Slot cut);
  Task<Status> AwaitScrubbing(CheckpointId purged);

  Task<Status> AwaitCheckpoint();
  // Until no object with this ticket or an earlier one can gain a reference.
  Task<Status> CloseTickets(Timestamp last);
  // Tries a step several times.
  Task<Status> Step(Checkpointer::Work work);
  // Takes such steps until none of `keys` is left.
  Task<Status> StepThrough(KeySpan keys, Eraser eraser, Round round);
  const Manifest& newest() const { return checkpointer_.base()->manifest(); }

  const ViewCell& views_;
  Checkpointer& checkpointer_;
  Collector& collector_;
  Executor& reading_;
  const Handlers handlers_;
  std::map<uint64_t, std::shared_ptr<Request>> requests_;
  Round waiting_;
  Signal arrived_;
  TaskScope tasks_;
};

}  // namespace varve
