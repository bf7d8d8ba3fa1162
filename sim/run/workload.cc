#include "sim/run/workload.h"

namespace varve::sim {
namespace {

// Tokens are promised for this long after the commit, which is no earlier than the first send.
constexpr Duration kTokenPromise = 60s;

}  // namespace

Workload::Workload(Stage& stage) : stage_(stage), random_(stage.random()), requests_(stage) {
  std::vector<Action> actions =
      Skewed<Action>(random_, {&Workload::Read, &Workload::Scan, &Workload::Audit,
                               &Workload::WriteOnce, &Workload::WriteThenReadElsewhere,
                               &Workload::ReadThenWrite, &Workload::WriteWithToken,
                               &Workload::Pipeline, &Workload::PipelineReads, &Workload::UsePin});
  actions.insert(actions.end(), {&Workload::WriteOnce, &Workload::WriteOnce, &Workload::Read});
  if (random_.Chance(0.6)) actions.push_back(&Workload::Administer);
  while (clients_.size() < stage.plan.clients) {
    scope_.Spawn(Run(clients_.emplace_back(stage), actions));
  }
}

Task<> Workload::Run(Client& client, std::vector<Action> actions) {
  while (stage_.world().now() < stage_.plan.duration) {
    if (random_.Chance(0.7)) co_await Think();
    if (!client.connected() || random_.Chance(0.1)) client.MoveTo(stage_.AnyMachine());
    if (client.connected()) co_await (this->*random_.Pick(actions))(client);
  }
}

Task<const Operation*> Workload::Try(Client& client, Call call) {
  return Await(client, client.Send(std::move(call)));
}

Task<const Operation*> Workload::Await(Client& client, Future<const Operation*> answer) {
  const Operation* operation =
      co_await std::move(answer).OrAt(Now() + random_.Spread(20ms, 5s), nullptr);
  if (operation != nullptr) co_return operation->ok() ? operation : nullptr;
  random_.Chance(0.1) ? client.HangUp() : client.MoveTo(stage_.AnyMachine());
  co_return nullptr;
}

Task<> Workload::Read(Client& client) {
  co_await Try(client, requests_.AnyGet(requests_.AnyWhen()));
}

Task<> Workload::Scan(Client& client) { return ScanAt(client, requests_.AnyWhen()); }

Task<> Workload::ScanAt(Client& client, When when) {
  RangeQuery query = requests_.AnyQuery();
  for (size_t pages = random_.Spread(1, 16); pages > 0; --pages) {
    if (const Operation* read = co_await Try(client, RangeCall{when, query})) {
      const Page& page = read->As<RangeCall>()->answer;
      if (!page.next) break;
      when = When::At(page.ts);
      (query.reverse ? query.range.upper : query.range.lower) = {*page.next, false};
    }
    if (random_.Chance(0.3)) client.MoveTo(stage_.AnyMachine());
    if (random_.Chance(0.3)) co_await Think();
  }
}

Task<> Workload::Audit(Client& client) {
  co_await Try(client, random_.OneOf<Call>({HistoryCall{requests_.Key(), random_.Spread(1, 100)},
                                            HashCall{requests_.AnyWhen(), requests_.AnyRange()},
                                            PinsCall{}}));
}

Task<> Workload::WriteOnce(Client& client) {
  const bool harmless = random_.Chance(0.1);
  Commit commit = harmless ? requests_.HarmlessCommit() : requests_.AnyCommit();
  co_await Try(client, CommitCall{&client.Prepare(std::move(commit), harmless)});
}

Task<> Workload::WriteThenReadElsewhere(Client& client) {
  co_await WriteOnce(client);
  client.MoveTo(stage_.AnyMachine());
  co_await Try(client, requests_.AnyGet(When::Latest()));
}

Task<> Workload::ReadThenWrite(Client& client) {
  const std::string key = requests_.Key();
  const Operation* read = co_await Try(client, GetCall{requests_.AnyWhen(), {key}});
  if (read == nullptr) co_return;
  if (random_.Chance(0.5)) co_await Think();
  Commit commit{{requests_.AnyOp(key)}, read->ts()};
  co_await Try(client, CommitCall{&client.Prepare(std::move(commit))});
}

Task<> Workload::WriteWithToken(Client& client) {
  Commit commit = requests_.AnyCommit();
  commit.token = fmt::format("token-{}", stage_.history.writes.size());
  if (random_.Chance(0.5)) commit.not_after = requests_.AnyDeadline();
  Write& write = client.Prepare(commit);
  if (commit.not_after && random_.Chance(0.3)) scope_.Spawn(DeliverLate(write));
  const Instant end = Now() + kTokenPromise;
  bool acknowledged = false;
  for (size_t copies = random_.Between(1, 4); copies > 0 && Now() < end; --copies) {
    Future<const Operation*> answer = client.Send(CommitCall{&write});
    if (random_.Chance(0.8)) acknowledged |= co_await Await(client, std::move(answer)) != nullptr;
    if (random_.Chance(0.3)) co_await Sleep(random_.Spread(1ms, stage_.plan.duration / 2));
    client.MoveTo(stage_.AnyMachine());
  }
  if (!acknowledged || Now() >= end || random_.Chance(0.8)) co_return;
  Write& impostor = client.Prepare(commit);
  impostor.token_owner = &write;
  co_await Try(client, CommitCall{&impostor});
}

Task<> Workload::DeliverLate(Write& write) {
  const auto left = std::chrono::floor<Duration>(stage_.plan.duration - stage_.world().now());
  co_await Sleep(random_.Between(0s, std::max(left, Duration{})));
  proxy_.MoveTo(stage_.AnyMachine());
  std::ignore = proxy_.Send(CommitCall{&write});
}

Task<> Workload::Pipeline(Client& client) {
  const std::string key = requests_.Key();
  for (size_t left = random_.Spread(1, 24); left > 0; --left) {
    if (random_.Chance(0.15)) {
      std::ignore = client.Send(GetCall{random_.OneOf({When::Latest(), When::Recent()}), {key}});
    } else {
      Commit commit = random_.Chance(0.7) ? Commit{{requests_.AnyOp(key)}} : requests_.AnyCommit();
      std::ignore = client.Send(CommitCall{&client.Prepare(std::move(commit))});
    }
    if (random_.Chance(0.2)) co_await Sleep(random_.Spread(10us, 50ms));
  }
  co_await Try(client, GetCall{When::Recent(), {key}});
}

// As an application that has one connection would send.
Task<> Workload::PipelineReads(Client& client) {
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

Task<> Workload::UsePin(Client& client) {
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

Task<> Workload::Administer(Client& client) {
  const SettingSpec& spec = random_.Pick(kSettingSpecs);
  Configure setting{{{std::string(spec.name), DrawSetting(random_, stage_.plan, spec)}}};
  if (const uint32_t deputies = stage_.plan.settings.deputies; deputies > 0) {
    setting.deputies = random_.OneOf({0U, deputies, deputies});
  }
  const std::string successor = random_.Chance(0.5) ? stage_.AnyMachine().name() : "";
  co_await Try(client, random_.OneOf<Call>({AdminCall{setting}, CheckpointCall{}, CheckpointCall{},
                                            StepDownCall{successor}}));
}

}  // namespace varve::sim
