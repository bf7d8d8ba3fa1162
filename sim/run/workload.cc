#include "sim/run/workload.h"

namespace varve::sim {
namespace {

// Tokens are promised for this long after the commit, which is no earlier than the first send.
constexpr Duration kTokenPromise = 60s;

}  // namespace

Workload::Workload(Stage& stage) : requests_(stage), flood_(stage, requests_.Split()) {
  Random random = stage.world().Stream("workload");
  const std::vector<Actor::Action> actions = Actor::DrawActions(random);
  while (actors_.size() < stage.plan.clients)
    actors_.emplace_back(stage, requests_.Split(), actions);
  for (auto left = random.OneOf<size_t>({0, 1, 3}); left > 0; --left)
    consumers_.emplace_back(stage, requests_.Split(), fmt::format("consumer-{}", left));
  for (auto left = random.OneOf<size_t>({0, 0, 1, 2}); left > 0; --left)
    index_users_.emplace_back(stage, requests_.Split());
}

bool Workload::finished() const {
  return flood_.finished() && std::ranges::all_of(actors_, &Actor::finished) &&
         std::ranges::all_of(consumers_, &Consumer::finished) &&
         std::ranges::all_of(index_users_, &IndexUser::finished);
}

std::vector<Actor::Action> Actor::DrawActions(Random& random) {
  std::vector<Action> actions = Skewed<Action>(
      random, {&Actor::Read, &Actor::Scan, &Actor::Audit, &Actor::WriteOnce,
               &Actor::WriteThenReadElsewhere, &Actor::ReadThenWrite, &Actor::WriteWithToken,
               &Actor::Pipeline, &Actor::PipelineReads, &Actor::UsePin});
  actions.insert(actions.end(), {&Actor::WriteOnce, &Actor::WriteOnce, &Actor::Read});
  if (random.Chance(0.6)) actions.push_back(&Actor::Administer);
  return actions;
}

Actor::Actor(Stage& stage, Requests requests, std::vector<Action> actions)
    : stage_(stage), requests_(std::move(requests)) {
  scope_.Spawn(Run(client_, std::move(actions)));
}

Task<> Actor::Run(Client& client, std::vector<Action> actions) {
  while (stage_.world().now() < stage_.plan.duration) {
    if (random_.Chance(0.7)) co_await Think();
    if (!client.connected() || random_.Chance(0.1)) client.MoveAnywhere();
    if (client.connected()) co_await (this->*random_.Pick(actions))(client);
  }
}

Task<const Operation*> Actor::Try(Client& client, Call call) {
  return Await(client, client.Send(std::move(call)));
}

Task<const Operation*> Actor::Await(Client& client, Future<const Operation*> answer) {
  const Operation* operation =
      co_await std::move(answer).OrAt(Now() + random_.Spread(20ms, 5s), nullptr);
  if (operation != nullptr) co_return operation->ok() ? operation : nullptr;
  random_.Chance(0.1) ? client.HangUp() : client.MoveAnywhere();
  co_return nullptr;
}

Task<> Actor::Read(Client& client) { co_await Try(client, requests_.AnyGet(requests_.AnyWhen())); }

Task<> Actor::Scan(Client& client) { return ScanAt(client, requests_.AnyWhen()); }

Task<> Actor::ScanAt(Client& client, When when) {
  RangeQuery query = requests_.AnyQuery();
  for (size_t pages = random_.Spread(1, 16); pages > 0; --pages) {
    if (const Operation* read = co_await Try(client, RangeCall{when, query})) {
      const Page& page = read->As<RangeCall>()->answer;
      if (!page.next) break;
      when = When::At(page.ts);
      (query.reverse ? query.range.upper : query.range.lower) = {*page.next, false};
    }
    if (random_.Chance(0.3)) client.MoveAnywhere();
    if (random_.Chance(0.3)) co_await Think();
  }
}

Task<> Actor::Audit(Client& client) {
  co_await Try(client, random_.OneOf<Call>({HistoryCall{requests_.Key(), random_.Spread(1, 100)},
                                            HashCall{requests_.AnyWhen(), requests_.AnyRange()},
                                            PinsCall{}}));
}

Task<> Actor::WriteOnce(Client& client) {
  const bool harmless = random_.Chance(0.1);
  Commit commit = harmless ? requests_.HarmlessCommit() : requests_.AnyCommit();
  for (int bit = 32; Op & op : commit.ops) {
    if (op.kind == OpKind::kIncrement && random_.Chance(0.5)) LetFailAlone(op, bit++);
  }
  co_await Try(client, CommitCall{&client.Prepare(std::move(commit), harmless)});
}

Task<> Actor::WriteThenReadElsewhere(Client& client) {
  co_await WriteOnce(client);
  client.MoveAnywhere();
  co_await Try(client, requests_.AnyGet(When::Latest()));
}

Task<> Actor::ReadThenWrite(Client& client) {
  const std::string key = requests_.Key();
  const Operation* read = co_await Try(client, GetCall{requests_.AnyWhen(), {key}});
  if (read == nullptr) co_return;
  if (random_.Chance(0.5)) co_await Think();
  Commit commit = requests_.AnyOpOn(key);
  commit.read_at = read->ts();
  co_await Try(client, CommitCall{&client.Prepare(std::move(commit))});
}

Task<> Actor::WriteWithToken(Client& client) {
  Commit commit = requests_.AnyCommit();
  commit.token = fmt::format("token-{}", stage_.history.writes.size());
  if (!commit.not_after && random_.Chance(0.5)) AddDeadline(commit, requests_.AnyDeadline());
  Write& write = client.Prepare(commit);
  if (commit.not_after && random_.Chance(0.3)) scope_.Spawn(DeliverLate(write));
  const Instant end = Now() + kTokenPromise;
  bool acknowledged = false;
  for (size_t copies = random_.Between(1, 4); copies > 0 && Now() < end; --copies) {
    Future<const Operation*> answer = client.Send(CommitCall{&write});
    if (random_.Chance(0.8)) acknowledged |= co_await Await(client, std::move(answer)) != nullptr;
    if (random_.Chance(0.3)) co_await Sleep(random_.Spread(1ms, stage_.plan.duration / 2));
    client.MoveAnywhere();
  }
  if (!acknowledged || Now() >= end || random_.Chance(0.8)) co_return;
  Write& impostor = client.Prepare(commit);
  impostor.token_owner = &write;
  co_await Try(client, CommitCall{&impostor});
}

Task<> Actor::DeliverLate(Write& write) {
  const auto left = std::chrono::floor<Duration>(stage_.plan.duration - stage_.world().now());
  co_await Sleep(random_.Between(0s, std::max(left, Duration{})));
  proxy_.MoveAnywhere();
  std::ignore = proxy_.Send(CommitCall{&write});
}

Task<> Actor::Pipeline(Client& client) {
  const std::string key = requests_.Key();
  for (size_t left = random_.Spread(1, 24); left > 0; --left) {
    if (random_.Chance(0.15)) {
      std::ignore = client.Send(GetCall{random_.OneOf({When::Latest(), When::Recent()}), {key}});
    } else {
      Commit commit = random_.Chance(0.7) ? requests_.AnyOpOn(key) : requests_.AnyCommit();
      std::ignore = client.Send(CommitCall{&client.Prepare(std::move(commit))});
    }
    if (random_.Chance(0.2)) co_await Sleep(random_.Spread(10us, 50ms));
  }
  co_await Try(client, GetCall{When::Recent(), {key}});
}

// As an application that has one connection would send.
Task<> Actor::PipelineReads(Client& client) {
  const double write_share = random_.OneOf({0.0, 0.1, 0.4});
  for (size_t left = random_.Spread(1, 24); left > 0; --left) {
    const When when = random_.Chance(0.5) ? When::Latest() : requests_.AnyWhen();
    if (random_.Chance(write_share)) {
      std::ignore = client.Send(CommitCall{&client.Prepare(requests_.AnyCommit())});
    } else if (random_.Chance(0.7)) {
      std::ignore = client.Send(requests_.AnyGet(when));
    } else {
      std::ignore = client.Send(random_.OneOf<Call>(
          {RangeCall{when, requests_.AnyQuery()}, HistoryCall{requests_.Key(), 10}}));
    }
    if (random_.Chance(0.1)) co_await Sleep(random_.Spread(10us, 50ms));
  }
  co_await Try(client, requests_.AnyGet(When::Recent()));
}

Task<> Actor::UsePin(Client& client) {
  const Timestamp ts = requests_.PastTime();
  const Operation* granted = co_await Try(client, AdminCall{AddPin{ts, random_.Spread(1s, 5min)}});
  if (granted == nullptr) co_return;
  const int64_t id = granted->As<AdminCall>()->answer.number;
  do {
    co_await Think();
    co_await ScanAt(client, When::At(ts));
  } while (random_.Chance(0.4) &&
           co_await Try(client, AdminCall{RenewPin{id, random_.Spread(1s, 1min)}}) != nullptr);
  if (random_.Chance(0.6)) co_await Try(client, AdminCall{RemovePin{id}});
}

Task<> Actor::Administer(Client& client) {
  const SettingSpec& spec = random_.Pick(kSettingSpecs);
  Configure setting{{{std::string(spec.name), DrawSetting(random_, stage_.plan, spec)}}};
  if (const uint32_t deputies = stage_.plan.settings.deputies; deputies > 0) {
    setting.deputies = random_.OneOf({0U, deputies, deputies});
  }
  const std::string successor = random_.Chance(0.5) ? random_.Pick(stage_.machines).name() : "";
  co_await Try(client, random_.OneOf<Call>({AdminCall{setting}, CheckpointCall{}, CheckpointCall{},
                                            StepDownCall{successor}}));
}

}  // namespace varve::sim
