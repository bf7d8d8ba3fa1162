#include "sim/run/requests.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "sim/run/filters.h"

namespace varve::sim {
namespace {

// A small alphabet makes keys that are prefixes and neighbours of each other.
std::string DrawKey(Random& random) {
  std::string key;
  for (size_t left = random.Between(1, 4); left > 0; --left) {
    key += random.OneOf({'\0', 'a', 'b', 'z', '\xff'});
  }
  if (random.Chance(0.01)) key.resize(kMaxKeyBytes, 'k');
  return key;
}

}  // namespace

Requests::Requests(Stage& stage)
    : stage_(stage),
      random_(stage.world().Stream("requests")),
      kinds_(
          Skewed<OpKind>(random_, {OpKind::kPut, OpKind::kInsert, OpKind::kUpdate, OpKind::kDelete,
                                   OpKind::kDel, OpKind::kCheck, OpKind::kIncrement})) {
  kinds_.insert(kinds_.end(), 4, OpKind::kPut);
  while (keys_.size() < stage.plan.keys) keys_.push_back(DrawKey(random_));
}

Requests Requests::Split() {
  Requests other = *this;
  other.random_ = random_.Split();
  other.expiries_.Reseed(expiries_);
  return other;
}

Timestamp Requests::PastTime() {
  const std::deque<Operation>& operations = stage_.history.operations;
  const size_t back = random_.Spread(1, operations.size() + 1) - 1;
  for (auto operation = operations.rbegin() + static_cast<ptrdiff_t>(back);
       operation != operations.rend(); ++operation) {
    if (const auto ts = operation->ts()) return *ts - random_.OneOf({0us, 0us, 1us});
  }
  return World::kGenesis;
}

Deadline Requests::AnyDeadline() {
  return {PastTime() + random_.Spread(10ms, 2 * kTokenLifetime),
          random_.OneOf({DeadlineKind::kNotAfter, DeadlineKind::kMaxTs})};
}

When Requests::AnyWhen() {
  const std::vector<HorizonSighting>& horizons = stage_.history.horizons;
  const Timestamp horizon = horizons.empty() ? Timestamp{1} : horizons.back().horizon;
  return random_.OneOf(
      {When::Latest(), When::Latest(), When::Latest(), When::Recent(), When::Recent(),
       When::At(PastTime()), When::At(PastTime()), When::At(PastTime() + random_.Spread(1us, 5s)),
       When::At(horizon + random_.OneOf({-1us, 0us, 1us})), When::Ago(random_.Spread(1us, 10s))});
}

KeyRange Requests::AnyRange() {
  KeyRange range;
  for (std::optional<Bound>* bound : {&range.lower, &range.upper}) {
    if (random_.Chance(0.6)) continue;
    *bound = {random_.Chance(0.7) ? Key() : DrawKey(random_), random_.Chance(0.5)};
  }
  if (random_.Chance(0.3)) range.prefix = Key().substr(0, random_.Between(1, 2));
  return range;
}

RangeQuery Requests::AnyQuery() {
  return MaybeFiltered(
      {AnyRange(), random_.Chance(0.5), random_.Spread(1, 200), random_.Chance(0.2)});
}

GetCall Requests::AnyGet(When when) {
  GetCall get{when};
  for (size_t left = random_.Spread(1, 8); left > 0; --left) get.keys.push_back(Key());
  const size_t most = stage_.plan.most_value_bytes;
  if (random_.Chance(0.2)) get.part = {random_.Spread(1, most) - 1, random_.Spread(1, most) - 1};
  return get;
}

Bytes Requests::Value() {
  if (random_.Chance(0.3)) return Bytes(std::to_string(random_.Below(1'000'000)));
  const size_t size = random_.Spread(1, stage_.plan.most_value_bytes) - 1;
  return MaybeAsJson(Noise(size, random_.OneOf({1, 16})));
}

Bytes Requests::Noise(size_t size, size_t stride) {
  std::string value(size, '\0');
  for (size_t i = 0; i < value.size(); i += stride) value[i] = static_cast<char>(random_.Next());
  return Bytes(std::move(value));
}

Timestamp Requests::LastSeenVersion(const std::string& key) const {
  for (const Operation& operation : std::views::reverse(stage_.history.operations)) {
    const auto* get = operation.As<GetCall>();
    if (get == nullptr || !operation.ok()) continue;
    const auto found = std::ranges::find(get->keys, key);
    if (found != get->keys.end()) return get->answer.entries.at(found - get->keys.begin()).version;
  }
  return {};
}

Op Requests::AnyOp(std::string key) {
  Op op{random_.Pick(kinds_), std::move(key)};
  if (op.kind <= OpKind::kUpdate) op.value = Value();
  if (op.kind == OpKind::kIncrement) op.delta = random_.OneOf<int64_t>({1, 1, -7, INT64_MAX});
  if (random_.Chance(op.kind == OpKind::kCheck ? 0.7 : 0.1)) {
    op.if_version = LastSeenVersion(op.key);
  }
  if (random_.Chance(0.05)) op.read_at = PastTime();
  return op;
}

Commit Requests::AnyCommit() {
  std::set<std::string> keys = {Key()};
  const bool bulk = random_.Chance(0.05);
  for (size_t left = bulk ? 30 : random_.Spread(1, 3) - 1; left > 0; --left) keys.insert(Key());
  Commit commit;
  for (const std::string& key : keys) {
    if (!bulk) {
      commit.ops.push_back(AnyOp(key));
    } else if (random_.Chance(0.3)) {
      commit.ops.push_back({OpKind::kDel, key});
    } else {
      commit.ops.push_back({OpKind::kPut, key, Value()});
    }
  }
  if (random_.Chance(0.1)) commit.read_at = PastTime();
  if (random_.Chance(0.15)) AddDeadline(commit, AnyDeadline());
  return expiries_.AddTo(std::move(commit));
}

Commit Requests::HarmlessCommit() {
  if (random_.Chance(0.3)) return {{{OpKind::kDel, "never written"}}};
  const std::string key = Key();
  return {{{OpKind::kCheck, key, {}, LastSeenVersion(key)}}};
}

}  // namespace varve::sim
