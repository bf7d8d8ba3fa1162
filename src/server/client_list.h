#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/executor.h"
#include "base/read_budget.h"
#include "base/task.h"

namespace varve::resp {

struct Client;

// Reaches a node's connections, each on its own thread. Any executor may call.
class ClientList {
 public:
  // True to close the client's connection.
  using Visitor = std::function<bool(const Client&)>;
  // Calls the visitor for each of one thread's clients.
  using Tour = std::function<void(const Visitor&)>;

  // The tour runs on the caller's executor, which must also be the one to destroy it.
  void Add(std::weak_ptr<Tour> tour);

  // Visits one thread after another. The visitor may outlive a caller that is cancelled.
  Task<> ForEach(Visitor visitor) const;
  // What `describe` says of each client, in order of id. It is charged to `room` before it is
  // gathered, at first for so many `expected` lines, and fails as the charge does.
  using Describer = std::function<std::pair<int64_t, std::string>(const Client&)>;
  Task<Result<std::string>> Gather(Describer describe, size_t expected,
                                   ReadBudget::Reservation& room) const;

 private:
  using Tours = std::vector<std::pair<Executor*, std::weak_ptr<Tour>>>;

  Tours tours() const;

  mutable std::mutex mutex_;
  Tours tours_;
};

}  // namespace varve::resp
