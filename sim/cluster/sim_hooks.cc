#include "sim/cluster/sim_hooks.h"

#include <stdexcept>

namespace varve::sim {

Future<Done> SimHooks::Pause(std::string_view point) {
  Process& process = Process::Current();
  for (sim::Pause* pause : pauses_) {
    if (pause->point_ != point || pause->parked_ == pause->limit_) continue;
    if (!pause->node_.empty() && pause->node_ != process.name()) continue;
    ++pause->parked_;
    pause->last_node_ = process.name();
    return pause->released_.Wait();
  }
  const Duration stall = stall_ ? stall_(process) : 0s;
  if (stall > 0s && watcher_) watcher_(process, point, stall);
  return stall > 0s ? Sleep(stall) : Future<Done>::Ready({});
}

void SimHooks::Reached(std::string_view name) {
  auto found = branches_.find(name);
  if (found == branches_.end()) found = branches_.emplace(name, 0).first;
  ++found->second;
  if (branch_watcher_) branch_watcher_(name);
}

Pause::Pause(std::string point, std::string node, size_t limit)
    : point_(std::move(point)), node_(std::move(node)), limit_(limit) {
  hooks_.pauses_.push_back(this);
}

std::string Pause::WaitUntilReached() {
  if (!hooks_.world_.RunUntil([this] { return parked_ > 0; }, 2min)) {
    throw std::runtime_error("no task reached " + point_);
  }
  return last_node_;
}

void Pause::Release() {
  hooks_.pauses_.remove(this);
  released_.Notify();
}

}  // namespace varve::sim
