#include "cluster/node.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/limits.h"
#include "cluster/context/context.h"
#include "cluster/deputies/ages.h"
#include "cluster/deputies/deputy.h"
#include "cluster/following/follower.h"
#include "cluster/leading/checkpoint_watch.h"
#include "cluster/leading/leader.h"
#include "cluster/old_log.h"
#include "cluster/owner.h"
#include "store/absence.h"

namespace varve {
namespace {

Counter elections_won("elections_won", "Epochs that this node has led");

constexpr Duration kStartPatience = 10s;
constexpr Duration kRetirePatience = 3s;
constexpr Duration kWitnessInterval = 100ms;
constexpr Duration kHostClockInterval = 50ms;

// The newest root's manifest may be collected before it has been read, but only after a later root
// has been written.
Task<Status> LoadFirstCheckpoint(NodeContext& context) {
  const Status loaded = co_await context.replica.LoadNewestRoot();
  if (!loaded.Is(ErrorCode::kNotFound)) co_return loaded;
  const Storage& storage = context.shared.environment.storage;
  CO_ASSIGN_OR_RETURN(const Root root, co_await context.roots.Newest());
  if (!(co_await LoadManifest(storage, root.checkpoint)).Is(ErrorCode::kNotFound)) co_return loaded;
  CO_ASSIGN_OR_RETURN(const Root newest, co_await context.roots.Newest());
  if (newest.number != root.number) co_return loaded;
  co_return MissingFrom(
      *storage.store,
      fmt::format(
          "the store has lost {}, which {} names, or one of its deltas, or else a later root",
          ManifestName(root.checkpoint), context.roots.NameOf(root.number)));
}

template <typename T>
Task<Result<T>> Patiently(Task<Result<T>> (*step)(NodeContext&), NodeContext& context) {
  Instant deadline = Instant::max();
  for (Backoff backoff(20ms, 500ms);; co_await backoff.Wait()) {
    // A store that is only slow is waited for.
    const auto stalled_at = [&context, began = Now()] {
      return std::max(began, context.roots.answered_at()) + kStartPatience;
    };
    const Result<T> result = co_await Within(stalled_at, step(context));
    if (result.ok() || result.Is(ErrorCode::kCorrupt) || Now() >= deadline) co_return result;
    // It runs from the first failure, which a pause of this process may have caused.
    deadline = std::min(deadline, Now() + kStartPatience);
  }
}

// Tells `role` of the replica's events while the result lives.
auto Assume(NodeContext& context, Role& role) {
  context.role = &role;
  return absl::Cleanup([&context] { context.role = nullptr; });
}

}  // namespace

Node::Node(NodeEnvironment environment, Member self, Tuning tuning) {
  environment.storage.progress = &job_progress_;
  self.keeps_log = environment.seat_log != nullptr;
  shared_ = std::make_unique<NodeShared>(environment, std::move(self), tuning);
}

Node::~Node() = default;

Task<Status> Node::Start() {
  if (!context_) {
    context_ = std::make_unique<NodeContext>(*shared_);
    tasks_.Spawn(ServeAsOwner(*shared_));
    std::ignore = RunOn(*shared_->environment.proofs, [this] { return ServeAsDeputy(*shared_); });
  }
  for (bool ready = false; !ready;) {
    CO_RETURN_IF_ERROR(co_await Patiently(LoadFirstCheckpoint, *context_));
    CO_ASSIGN_OR_RETURN(const bool faces_old_log, co_await Patiently(FacesOldLog, *context_));
    if (!faces_old_log) break;
    CO_ASSIGN_OR_RETURN(ready, co_await ApplyOldLog(*context_));
  }
  shared_->started_at = Now();
  // If all nodes are starting, none leads, and this is the one address that they all know.
  if (const std::string address = view()->leadership->peer_address; !address.empty()) {
    shared_->environment.storage.cache->MeetAt(address);
  }
  if (freezes().has_host_clock()) tasks_.Spawn(WatchHostClock());
  tasks_.Spawn(WatchStarvation());
  tasks_.Spawn(Run());
  tasks_.Spawn(WatchCheckpoints(*context_));
  tasks_.Spawn(KeepAgesDated(*context_));
  co_return kOk;
}

Task<> Node::Run() {
  for (;;) {
    {
      Follower follower(*context_);
      const auto role = Assume(*context_, follower);
      co_await follower.Run();
    }
    const int64_t epoch = context_->replica.view().leadership->epoch.number;
    context_->last_led = epoch;
    elections_won.Add();
    spdlog::info("{} leads epoch {}", self().name, epoch);
    Leader leader(*context_);
    const auto role = Assume(*context_, leader);
    if (context_->retiring) leader.OnRetire();
    const std::string reason = co_await leader.Run();
    spdlog::info("{} no longer leads epoch {}: {}", self().name, epoch, reason);
  }
}

void Node::Inform(std::function<Task<>(LogPosition)> note) {
  tasks_.Spawn(KeepInformed(std::move(note)));
}

Task<> Node::KeepInformed(std::function<Task<>(LogPosition)> note) const {
  for (const Replica& replica = context_->replica;; co_await Sleep(kWitnessInterval)) {
    if (!replica.view().leader_has_written) continue;
    co_await note({replica.view().leadership->epoch, replica.applied_slot()});
  }
}

Task<> Node::WatchHostClock() const {
  for (;; co_await Sleep(kHostClockInterval)) freezes().CheckHostClock();
}

Task<> Node::WatchStarvation() const {
  for (;;) {
    const Instant began = Now();
    co_await Sleep(Starvation::kSleep);
    context_->starvation.OnWoken(Elapsed(began, Now()));
  }
}

Task<> Node::Retire() {
  context_->retiring = true;
  if (!view()->leading) co_return;
  const Instant deadline = Now() + kRetirePatience;
  const Epoch epoch = view()->leadership->epoch;
  const bool alone = members().size() == 1;
  context_->role->OnRetire();
  const auto done = [&] {
    return alone ? context_->replica.tailer().tail().handover.has_value()
                 : view()->leadership->epoch != epoch;
  };
  while (context_ && !done() && Now() < deadline) co_await Sleep(5ms);
}

void Node::Stop() {
  tasks_.Cancel();
  context_.reset();
}

void Node::Submit(std::vector<Submission> submissions) {
  if (context_) context_->forwarder.Submit(std::move(submissions));
}

void Node::AskForCheckpoint() {
  const Instant now = Now();
  Submit({{.proposal = {.command = CutNow{}}, .arrived = now, .deadline = now + kRequestTimeout}});
}

const Member& Node::self() const { return shared_->self; }
const Tuning& Node::tuning() const { return shared_->tuning; }
std::string Node::awaited() const { return shared_->awaited(); }
bool Node::reads_await_date() const { return shared_->reads_await_date(); }
Freezes& Node::freezes() const { return shared_->freezes; }
ViewPtr Node::view() const { return shared_->views.Load(); }
Allowance Node::allowance() const { return shared_->allowance(); }
std::vector<Member> Node::members() const { return shared_->members(); }
std::vector<Member> Node::recent_members() const { return shared_->recent_members(); }

}  // namespace varve
