#include "cluster/context/context.h"

#include "base/hooks.h"
#include "cluster/context/sharing.h"

namespace varve {
namespace {

constexpr Duration kMemberMemory = 10min;
constexpr Duration kAwaitedMemory = 2s;

Member WithDiskOf(const Cache& cache, Member member) {
  member.cache_disk_bytes = cache.disk_budget();
  return member;
}

}  // namespace

NodeShared::NodeShared(NodeEnvironment environment, Member self, Tuning tuning)
    : environment(environment),
      self(WithDiskOf(*environment.storage.cache, std::move(self))),
      tuning(tuning),
      packer(BlobPacker::Create(environment.storage, *environment.background,
                                [this] { return views.Load()->applied_ts(); })),
      members_({this->self}) {}

std::vector<Member> NodeShared::members() const {
  const std::lock_guard lock(mutex_);
  return members_;
}

std::vector<Member> NodeShared::recent_members() const {
  const std::lock_guard lock(mutex_);
  std::vector<Member> recent = members_;
  for (const auto& [name, left] : left_) {
    if (Now() < left.second + kMemberMemory) recent.push_back(left.first);
  }
  return recent;
}

Allowance NodeShared::allowance() const {
  const std::lock_guard lock(mutex_);
  return allowance_;
}

void NodeShared::SetAllowance(const Allowance& allowance) {
  const std::lock_guard lock(mutex_);
  allowance_ = allowance;
}

void NodeShared::NoteCaller(Member caller) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::find(members_, caller.name, &Member::name) != members_.end()) return;
  auto& entry = left_[caller.name];
  entry = {std::move(caller), Now()};
}

std::string NodeShared::awaited() const {
  const std::lock_guard lock(mutex_);
  return Now() < awaited_at_ + kAwaitedMemory ? awaited_ : "";
}

void NodeShared::NoteAwaited(std::string names) {
  const std::lock_guard lock(mutex_);
  awaited_ = std::move(names);
  awaited_at_ = Now();
}

void NodeShared::SetMembers(std::vector<Member> members) {
  std::vector<std::string> addresses;
  addresses.reserve(members.size());
  for (const Member& member : members) addresses.push_back(member.peer_address);
  const bool by_zone = AllKnowRanges(members);
  std::unique_lock lock(mutex_);
  std::erase_if(left_,
                [](const auto& left) { return Now() >= left.second.second + kMemberMemory; });
  for (const Member& member : members_) left_[member.name] = {member, Now()};
  for (const Member& member : members) left_.erase(member.name);
  members_ = std::move(members);
  lock.unlock();
  Cache& cache = *environment.storage.cache;
  // The cache still uses for a while those that have left.
  cache.SetStrangers(by_zone ? StrangersTo(self, recent_members()) : std::set<std::string>());
  cache.SetMembers(std::move(addresses), views.Load()->leadership->peer_address);
}

NodeContext::NodeContext(NodeShared& shared)
    : shared(shared),
      roots(*shared.environment.storage.store, shared.environment.storage.cluster),
      forwarder(shared.views, shared.freezes, shared.tuning),
      replica(shared.environment, shared.tuning, shared.views, roots,
              {.on_stamp = [&shared](ClusterTime time) { shared.freezes.CheckStamp(time); },
               .on_verdicts =
                   [this](const std::vector<Verdict>& verdicts) {
                     forwarder.OnVerdicts(verdicts, replica.applied_slot());
                   },
               .on_new_epoch =
                   [this] {
                     forwarder.OnNewEpoch();
                     if (role != nullptr) role->OnLogMoved();
                   },
               .on_skip =
                   [this] {
                     forwarder.OnSkip();
                     if (role != nullptr) role->OnLogMoved();
                   },
               .on_layers_changed =
                   [this] {
                     scrubber.OnPickup();
                     if (role != nullptr) role->OnLayersChanged();
                   }}) {}

std::vector<Member> NodeContext::OtherFollowers() const {
  std::vector<Member> peers = shared.recent_members();
  // A starting node may be asked before it has read the store.
  const auto& leader = replica.view().leadership;
  std::erase_if(peers, [&](const Member& member) {
    return member.name == shared.self.name || (leader && member.name == leader->name);
  });
  return peers;
}

Stance NodeContext::Answer(const Greeting& greeting) {
  // A node that has yet to hear from a leader has no other way to learn whom to dial.
  shared.NoteCaller(greeting.caller);
  Stance stance = role != nullptr ? role->OnGreeting(greeting) : Stance{};
  if (replica.view().leading) stance.holds = replica.view().leadership->epoch.number;
  stance.held_up = starvation.held_up();
  return stance;
}

Holds NodeContext::holds() {
  // The second planted bug needs this fault as well as one in FetchPiece.
  const bool holds_none =
      PLANTED_BUG("collection_waits_for_nobody") || PLANTED_BUG("read_trips_over_collection");
  return {holds_none ? CheckpointId::Max() : replica.OldestHeld(),
          shared.open_tickets.Oldest(replica.view().applied_ts()), shared.packer->short_of_room()};
}

}  // namespace varve
