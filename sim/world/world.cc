#include "sim/world/world.h"

#include <algorithm>
#include <tuple>

#include "base/envelope.h"
#include "sim/world/process.h"

namespace varve::sim {

World::World(uint64_t seed) : seed_(Random(seed).Next()) {}

World::~World() {
  for (const auto& process : processes_) process->Crash();
}

Process& World::AddProcess(std::string name, ClockError error) {
  return *processes_.emplace_back(std::make_unique<Process>(*this, std::move(name), error));
}

Random World::Stream(const std::string& name) {
  return Random(Checksum(name, seed_ + streams_[name]++));
}

bool World::Later(const Event& a, const Event& b) {
  return std::tie(a.when, a.order) > std::tie(b.when, b.order);
}

void World::At(WorldTime when, Callback event) {
  events_.push_back({when, events_added_++, std::move(event)});
  std::ranges::push_heap(events_, Later);
}

bool World::Step(WorldTime limit) {
  if (events_.empty() || events_.front().when > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  std::ranges::pop_heap(events_, Later);
  Event event = std::move(events_.back());
  events_.pop_back();
  now_ = std::max(now_ + 1ns, event.when);
  Note(now_.count());
  ++events_run_;
  event.run();
  return true;
}

void World::RunFor(Duration duration) {
  std::ignore = RunUntil([] { return false; }, duration);
}

bool World::RunUntil(const std::function<bool()>& done, Duration limit) {
  const WorldTime end = now_ + limit;
  while (!done()) {
    if (!Step(end)) return done();
  }
  return true;
}

}  // namespace varve::sim
