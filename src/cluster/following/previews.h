#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/messages/messages.h"

namespace varve {

// The records that the leader has previewed to this follower, and not yet released. It has the
// replica stage them one after another, so that their release leaves little to do (F14).
class Previews {
 public:
  // `on_staged` is told of each record, whether or not the replica could stage it.
  Previews(NodeContext& node, std::function<void(Slot)> on_staged);

  // Fails if no sound leader could have sent it.
  Status Add(Push push);
  std::optional<Push> Find(Slot slot) const;
  // As UnsealRecord, for any push. A record that was previewed is unsealed only once.
  Result<Record> Unseal(const Push& push) const;
  void ForgetUpTo(Slot slot);

 private:
  struct Entry {
    Push push;
    bool begun = false;
    std::optional<Record> record;
  };

  Task<> StageAll();

  NodeContext& node_;
  std::function<void(Slot)> on_staged_;
  std::deque<Entry> entries_;
  TaskScope staging_;
};

}  // namespace varve
