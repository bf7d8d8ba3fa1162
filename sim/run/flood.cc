#include "sim/run/flood.h"

namespace varve::sim {
namespace {

constexpr Duration kStarvation = 6s;

}  // namespace

Flood::Flood(Stage& stage, Requests requests) : stage_(stage), requests_(std::move(requests)) {
  if (!stage.plan.overload) return;
  const Overload& overload = *stage.plan.overload;
  scope_.Spawn(NarrowLinks(overload));
  while (clients_.size() < overload.writers) {
    scope_.Spawn(Pour(clients_.emplace_back(stage), &Flood::AnyWrite, overload.write_gap));
  }
  Client& steady = clients_.emplace_back(stage);
  for (size_t i = 0; i < overload.fixed_depth; ++i) scope_.Spawn(KeepOneInFlight(steady));
  scope_.Spawn(StarveReader(clients_.emplace_back(stage)));
}

// Every node's, so that a failover is no way out.
Task<> Flood::NarrowLinks(Overload overload) {
  SimNetwork& network = stage_.network();
  for (const Machine& machine : stage_.machines) {
    network.NarrowInto(machine.name(), overload.bytes_in_per_second);
    network.NarrowOutOf(machine.name(), overload.bytes_out_per_second);
  }
  stage_.Note(Harm::kLinksNarrow, "", stage_.plan.duration);
  co_await Sleep(stage_.plan.duration);
  stage_.Note(Harm::kLinksNarrow, "", network.Widen());
}

// Few faults last long enough for a backlog of reads to use up its patience.
Task<> Flood::StarveReader(Client& client) {
  co_await Sleep(random_.Between(0s, stage_.plan.duration - kStarvation));
  Machine& machine = random_.Pick(stage_.machines);
  client.MoveTo(machine);
  scope_.Spawn(Pour(client, &Flood::AnyRead, 150ms));
  if (random_.Chance(0.5)) co_return;
  const SimStore::Trap tables(stage_.store(), {StoreOp::kGet, "tables/", machine.name()},
                              Fate::kHold);
  const SimStore::Trap blobs(stage_.store(), {StoreOp::kGet, "blobs/", machine.name()},
                             Fate::kHold);
  co_await Sleep(kStarvation);
}

Task<> Flood::Pour(Client& client, Draw draw, Duration mean_gap) {
  while (stage_.world().now() < stage_.plan.duration) {
    co_await Sleep(random_.Between(0s, 2 * mean_gap));
    if (!client.connected()) client.MoveAnywhere();
    if (client.connected()) std::ignore = client.Send((this->*draw)(client));
  }
}

Task<> Flood::KeepOneInFlight(Client& client) {
  co_await Sleep(1s);
  while (stage_.world().now() < stage_.plan.duration) {
    // Or a node that is not overloaded would commit thousands.
    const Future<Done> rested = Sleep(2s);
    if (!client.connected()) client.MoveAnywhere();
    if (client.connected()) co_await client.Send(AnyWrite(client));
    co_await rested;
  }
}

Call Flood::AnyWrite(Client& client) {
  // Any writer's, answered or not. No overload outlasts a token.
  if (!with_tokens_.empty() && random_.Chance(0.1)) {
    return CommitCall{
        *(with_tokens_.end() - static_cast<ptrdiff_t>(random_.Spread(1, with_tokens_.size())))};
  }
  Op put{OpKind::kPut, requests_.Key(),
         requests_.Noise(random_.Between(1, 2 * Overload::kMeanValueBytes), 1)};
  Write& write =
      client.Prepare(random_.Chance(0.9) ? Commit{{std::move(put)}} : requests_.AnyOpOn(put.key));
  if (random_.Chance(0.1)) {
    write.commit.token = write.marker;
    with_tokens_.push_back(&write);
  }
  return CommitCall{&write};
}

Call Flood::AnyRead(Client& /*client*/) {
  const When when = requests_.AnyWhen();
  if (random_.Chance(0.2)) return RangeCall{when, requests_.AnyQuery()};
  return requests_.AnyGet(when);
}

}  // namespace varve::sim
