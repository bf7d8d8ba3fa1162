#pragma once

#include <optional>
#include <string>

#include "log/receipt.h"
#include "proposal/command.h"
#include "sequencer/census.h"
#include "sequencer/retention.h"

namespace varve {

// Decides the commands that are not commits: those of pins, cursors, indexes, settings, the format,
// checkpoints and the lead. It does no I/O and reads no clock.
class Administration {
 public:
  struct Outcome {
    Result<Receipt> receipt;
    // The next batch must carry the state. Even a refusal may have discounted a standstill in it.
    bool changes_state = false;
    bool wants_cut = false;
    // The node that is to lead next. An empty name lets any node take over.
    std::optional<std::string> successor;
  };

  // It changes `state`, which is the state as sequenced. `leader` is this node's name.
  Administration(ClusterState& state, StandstillWatch& standstills, const Census& census,
                 std::string leader, int64_t epoch_number)
      : state_(state),
        standstills_(standstills),
        census_(census),
        leader_(std::move(leader)),
        epoch_number_(epoch_number) {}

  // `now` is the command's timestamp.
  Outcome Decide(const Command& command, ClusterTime now);

 private:
  static Outcome Run(const Commit& commit, ClusterTime now);
  static Outcome Run(const PurgeRange& purge, ClusterTime now);
  static Outcome Run(const CutNow& command, ClusterTime now);
  Outcome Run(const HandOver& command, ClusterTime now);
  Outcome Run(const CreateIndex& command, ClusterTime now);
  Outcome Run(const DropIndex& command, ClusterTime now);
  // For each command that has a Change.
  Outcome Run(const auto& command, ClusterTime now);

  Result<Receipt> Change(const AddPin& command, ClusterTime now);
  Result<Receipt> Change(const RenewPin& command, ClusterTime now);
  Result<Receipt> Change(const RemovePin& command, ClusterTime now);
  Result<Receipt> Change(const MoveCursor& command, ClusterTime now);
  Result<Receipt> Change(const Configure& command, ClusterTime now);
  Result<Receipt> Change(const RaiseFormat& command, ClusterTime now);

  ClusterState& state_;
  StandstillWatch& standstills_;
  const Census& census_;
  const std::string leader_;
  const int64_t epoch_number_;
};

}  // namespace varve
