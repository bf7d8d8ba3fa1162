#include "sim/run/lasting_partition.h"

#include <set>

#include <spdlog/spdlog.h>

namespace varve::sim {
namespace {

constexpr Duration kStayTime = 15s;

// The promise in docs/guarantees.md.
Duration TimeToSettle(Duration latency) { return 10s + (latency > 300ms ? 20 * latency : 0s); }

// Faults that hold for as long as it lives: cut links, dead nodes, and a store that some nodes have
// lost and that may be slow for all.
class LastingPartition {
 public:
  explicit LastingPartition(Stage& stage) : stage_(stage) {
    Random& random = stage.random();
    // A slow store leaves time for only one change of leader, so only the leader's links are cut.
    // See journal/bugs/two-handovers-on-a-slow-store.md.
    const bool slow = random.Chance(0.25);
    if (slow) SlowStore(random.Between(100ms, 900ms));
    const double density = slow ? 0 : random.OneOf({0.0, 0.15, 0.3});
    const Machine& leader = stage.Leader();
    for (Machine& from : stage.machines) {
      for (const Machine& to : stage.machines) {
        if (&from != &to && random.Chance(&to == &leader ? 0.6 : density)) Block(from, to);
      }
      if (!slow && random.Chance(0.15)) Disable(from);
    }
  }

  ~LastingPartition() {
    stage_.network().Heal();
    stage_.store().conditions().least_latency = stage_.plan.store.least_latency;
    stage_.store().conditions().most_latency = stage_.plan.store.most_latency;
    for (Machine& machine : stage_.machines) {
      stage_.store().SetCutOff(machine.name(), false);
      if (!machine.running()) machine.Start();
    }
  }

  void Check() {
    const auto is_sound = std::bind_front(&LastingPartition::IsSound, this);
    if (std::ranges::none_of(stage_.machines, is_sound)) return;
    const Duration limit = TimeToSettle(stage_.store().conditions().most_latency);
    stage_.world().RunFor(limit);
    const Machine& leader = stage_.Leader();
    const bool leads = leader.serving() && leader.view()->leading && !disabled_.contains(&leader);
    const auto may_take_over = [&](Machine& each) { return IsSound(each) && !IsBarred(each); };
    if (!leads && std::ranges::none_of(stage_.machines, may_take_over)) return;
    if (!leads || !ServesMost(leader)) {
      return stage_.history.Violate("no node that most reach leads {} ms into a partition",
                                    limit / 1ms);
    }
    const Epoch epoch = leader.view()->leadership->epoch;
    stage_.world().RunFor(kStayTime);
    if (!leader.view()->leading || leader.view()->leadership->epoch != epoch) {
      stage_.history.Violate("{} does not keep the lead while a partition lasts", leader.name());
    }
  }

 private:
  // The rule is for a cluster that runs on such a store, so it gets time to adapt.
  void SlowStore(Duration latency) {
    spdlog::info("FAULT: the store takes up to {} ms", latency / 1ms);
    stage_.store().conditions().most_latency = latency;
    stage_.store().conditions().least_latency = latency * stage_.random().OneOf({5, 9}) / 10;
    stage_.world().RunFor(2 * TimeToSettle(latency));
  }

  void Block(const Machine& from, const Machine& to) {
    spdlog::info("FAULT: block {} to {}", from.name(), to.name());
    stage_.network().Block(from.name(), to.name());
    cuts_.insert({{&from, &to}, {&to, &from}});
  }

  void Disable(Machine& machine) {
    const bool kill = stage_.random().Chance(0.5);
    spdlog::info("FAULT: {} {}", machine.name(), kill ? "dies" : "loses the store");
    disabled_.insert(&machine);
    if (kill) return machine.Kill();
    stage_.store().SetCutOff(machine.name(), true);
  }

  bool Linked(const Machine& one, const Machine& other) const {
    return other.running() && !cuts_.contains({&one, &other});
  }

  // A node without the store cannot learn of a new leader, so it does not count as reaching one.
  bool IsSound(Machine& machine) const {
    const size_t reached_by = std::ranges::count_if(stage_.machines, [&](const Machine& other) {
      return Linked(machine, other) && !disabled_.contains(&other);
    });
    return machine.options().may_lead && !disabled_.contains(&machine) &&
           2 * reached_by > stage_.machines.size();
  }

  // It reaches no member of the last panel (D3).
  bool IsBarred(const Machine& machine) const {
    return std::ranges::any_of(stage_.history.seatings, [&](const auto& entry) {
      const auto speaks = [&](const Machine& other) {
        return Linked(machine, other) && std::ranges::count(entry.second.members, other.name()) > 0;
      };
      return entry.second.to == kForever && std::ranges::none_of(stage_.machines, speaks);
    });
  }

  // Dead nodes do not count, nor those that have neither this leader nor the store.
  bool ServesMost(const Machine& leader) const {
    int margin = 0;
    for (const Machine& other : stage_.machines) {
      if (Linked(leader, other)) {
        ++margin;
      } else if (!disabled_.contains(&other)) {
        --margin;
      }
    }
    return margin > 0;
  }

  Stage& stage_;
  std::set<std::pair<const Machine*, const Machine*>> cuts_;
  std::set<const Machine*> disabled_;
};

// Recovery has left it at 500 ms, which is less than a slow store takes to deliver a checkpoint.
Task<Status> RestoreCheckpointInterval(Stage& stage, Client& client) {
  const AdminCall call{Configure{{{"checkpoint-interval", Settings{}.checkpoint_interval}}}};
  client.MoveTo(stage.Leader());
  const Operation* operation = co_await client.Send(call);
  co_return operation->ok() ? kOk : Status(*operation->error);
}

}  // namespace

void CheckLastingPartitions(Stage& stage, Client& client) {
  if (stage.machines.size() == 1 || !stage.random().Chance(0.3)) return;
  TaskScope scope;
  Future<Status> restored = Start(scope, RestoreCheckpointInterval(stage, client));
  if (!stage.world().RunUntil([&] { return restored.ready(); }) || !restored.Take().ok()) {
    return stage.history.Violate("a cluster that has recovered takes no setting");
  }
  // A later one meets nodes that have just had their turns.
  do {
    LastingPartition(stage).Check();
    stage.world().RunFor(stage.random().Between(3s, 6s));
  } while (stage.history.violations.empty() && stage.random().Chance(0.3));
}

}  // namespace varve::sim
