#pragma once

#include <functional>
#include <list>
#include <optional>

#include "base/async.h"
#include "base/read_budget.h"
#include "proposal/evidence.h"
#include "session/gateway.h"

namespace varve {

// Gathers the evidence for one connection's commits, within the memory that its reads would get.
// The first lookup waits for room in the budget. Others run ahead in room that nobody is short of,
// or else wait here, in order, for one to end. Cancel its tasks before destroying it.
class LookupLine {
 public:
  LookupLine(Gateway& gateway, ReadBudget& budget) : gateway_(gateway), budget_(budget) {}

  // `commit` must outlive the task.
  Task<Result<Evidence>> LookUp(const Commit& commit);
  // For other work of preparing a commit. `work` begins once there is room for `bytes`.
  Task<Status> RunInRoom(size_t bytes, std::function<Task<Status>()> work);
  bool backed_up() const { return !waiting_.empty(); }

 private:
  using Room = std::optional<ReadBudget::Reservation>;

  template <typename Work>
  std::invoke_result_t<Work> Run(size_t bytes, Work work);
  bool TryToStart(Room& room, size_t bytes);
  Task<Status> AwaitTurn(Room& room, size_t bytes);
  void WakeFirst() const;

  Gateway& gateway_;
  ReadBudget& budget_;
  size_t running_ = 0;
  size_t ahead_bytes_ = 0;
  std::list<Promise<Done>> waiting_;
};

}  // namespace varve
