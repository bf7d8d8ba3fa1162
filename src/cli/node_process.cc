#include "cli/node_process.h"
#include "migration/rollback.h"

#include <algorithm>
#include <cstdlib>

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/limits.h"
#include "base/threads.h"
#include "cli/file_stamp.h"
#include "cli/store_trials.h"
#include "cli/store_wait.h"
#include "custody/log_walk.h"
#include "custody/reached.h"
#include "net/host_clock.h"

namespace varve {
namespace {

// With this many, compressing a record costs the leader less than sending it whole over loopback.
constexpr int64_t kManyLocalNodes = 8;
// Beyond this, writes would wait longer for their record than they gain by fewer.
constexpr Duration kRecordSpacingOnS3 = 25ms;

// Checkpoints and compactions take the CPU time that clients leave.
constexpr int kFlushNiceness = 5;
constexpr int kCompactionNiceness = 10;
// Compression is three quarters of their work.
constexpr size_t kCompressors = 4;

// For about a second after it has lost drives, MinIO says that it has no such bucket.
constexpr Duration kBucketPatience = 3s;
constexpr Duration kDrainPatience = 5s;
constexpr Duration kShortestDrain = 2s;
constexpr Duration kStuckAfter = 5s;
constexpr Duration kCaughtUpLag = 1s;
constexpr Duration kReplayStall = 1s;
constexpr Duration kLongestReplay = 30s;
constexpr Duration kReplayCheckInterval = 5ms;

// Of the file from which the node's service takes its environment. The node may not read it.
std::string EnvironmentStamp() {
  const char* file = std::getenv("VARVE_ENVIRONMENT_FILE");  // NOLINT(concurrency-mt-unsafe)
  return StampOfFiles({file != nullptr ? file : "/etc/varve/environment"});
}

Task<Done> RetireNode(Node& node) {
  co_await node.Retire();
  co_return kOk;
}

Task<> WatchIdentity(OwnedStore& store, Promise<Error> failure) {
  failure.Set(co_await store.AwaitLoss());
}

Task<> NoteIn(OwnedStore& store, LogPosition position) {
  store.Note(position);
  co_return;
}

std::optional<LogPosition> LastLedBy(const Node& node) {
  const ViewPtr view = node.view();
  if (!view->leading || view->last_batch.epoch != view->leadership->epoch) return std::nullopt;
  return LogPosition{view->last_batch.epoch, view->last_batch.slot};
}

// A node that took clients while it replayed the log would keep them all waiting. But one that is
// getting nowhere, for want of a leader or a store, must still serve what it has.
Task<> AwaitReplay(const Node& node) {
  const Instant deadline = Now() + kLongestReplay;
  Timestamp applied;
  for (Instant moved_at = Now();; co_await Sleep(kReplayCheckInterval)) {
    const ViewPtr view = node.view();
    const Instant now = Now();
    if (std::exchange(applied, view->applied_ts()) != view->applied_ts()) moved_at = now;
    if (view->Lag(now) < kCaughtUpLag || now >= std::min(moved_at + kReplayStall, deadline)) break;
  }
}

template <typename T>
std::vector<T*> AddressesOf(std::deque<EventLoop>& loops) {
  std::vector<T*> addresses;
  addresses.reserve(loops.size());
  for (EventLoop& loop : loops) addresses.push_back(&loop);
  return addresses;
}

}  // namespace

NodeProcess::NodeProcess(ServeOptions options, Secrets& secrets)
    : options_(std::move(options)),
      secrets_(secrets),
      environment_stamp_(EnvironmentStamp()),
      compressors_(kCompressors),
      serving_(ServingLoops(options_.threads)),
      ride_(protocol_, serving_.front(), {}) {
  protocol_.StartWatched("protocol");
  proofs_.StartWatched("proofs");
  for (EventLoop* loop : {&protocol_, &proofs_}) loop->Post(GoAheadOfOtherThreads);
  sharing_.Start("sharing");
  background_.Start("background");
  flush_.Start("flush", kFlushNiceness, &spare_time_);
  compaction_.Start("compaction", kCompactionNiceness, &spare_time_);
  for (EventLoop& loop : compressors_) loop.Start("compressor", kFlushNiceness, &spare_time_);
  for (size_t i = 0; i < serving_.size(); ++i) {
    serving_[i].StartWatched(fmt::format("serving-{}", i));
  }
}

Task<Error> NodeProcess::JudgeRefusal(Error error, bool has_worked, HiddenStoreGuard& guard) {
  const Refusal refusal = store_->TakeRefusal();
  const Error wrong_setting{ErrorCode::kInvalid, error.message};
  if (refusal == Refusal::kBucket && AbsenceIn(*store_) == Absence::kReported) {
    if (has_worked) co_return Error{ErrorCode::kNotFound, error.message};
    co_return co_await guard.Judge(wrong_setting, kBucketPatience);
  }
  co_return refusal == Refusal::kNone || has_worked ? error : wrong_setting;
}

Task<Result<Identity>> NodeProcess::CheckStore(HiddenStoreGuard& guard) {
  // A node that has never served may have been given the wrong store, and must say so.
  const bool has_served = ConfirmedNote::IsIn(options_.cache.directory);
  Result<Identity> identity = co_await ReadIdentity(*store_);
  const bool outwaits_misses = has_served && AbsenceIn(*store_) == Absence::kReported;
  const bool missed = identity.Is(ErrorCode::kNotFound);
  if (missed) {
    if (outwaits_misses) co_return identity;
    identity = co_await LoadIdentity(*store_);
  }
  if (identity.Is(ErrorCode::kNotFound)) {
    const Error empty = MakeError(ErrorCode::kUnavailable,
                                  "the store {} holds no cluster: make one with `varve init`",
                                  Quoted(options_.store.url));
    co_return co_await guard.Judge(empty);
  }
  if (identity.Is(ErrorCode::kInvalid) && co_await IsHalfMadeOrEmptied(*store_)) {
    const Error partial{ErrorCode::kUnavailable, identity.error().message};
    co_return co_await guard.Judge(partial, kBucketPatience);
  }
  if (identity.Is(ErrorCode::kUnavailable)) {
    const Error error = co_await JudgeRefusal(identity.error(), has_served, guard);
    if (!missed || error.code != ErrorCode::kUnavailable || store_->outage()) co_return error;
    co_return co_await guard.Judge(error, kBucketPatience);
  }
  CO_RETURN_IF_ERROR(identity);
  Status tried = outwaits_misses ? kOk : co_await AwaitFirstRoot(*store_);
  if (tried.Is(ErrorCode::kNotFound)) {
    const Error rootless{ErrorCode::kUnavailable, tried.error().message};
    co_return co_await guard.Judge(rootless);
  }
  if (tried.ok()) tried = co_await TryOutClusterStore(*store_);
  tried_out_ = tried.ok();
  if (tried.Is(ErrorCode::kUnavailable)) {
    co_return co_await JudgeRefusal(tried.error(), /*has_worked=*/true, guard);
  }
  std::ignore = store_->TakeRefusal();
  // Only a running node can make room. The store passed a trial when its cluster was made.
  if (tried.Is(ErrorCode::kFull)) {
    spdlog::warn("the store is full, and will be tried out once it has room: {}",
                 tried.error().message);
    co_return identity;
  }
  CO_RETURN_IF_ERROR(tried);
  co_return identity;
}

// With a directory for the log, a seat needs nothing of the cache's, which may then be lost freely.
Task<Status> NodeProcess::OpenSeat(ClusterId cluster) {
  if (options_.log_directory.empty()) {
    if (!options_.cache.directory.empty()) ledger_ = LedgerIn(options_.cache.directory);
    co_return kOk;
  }
  ledger_ = LedgerIn(options_.log_directory);
  CO_ASSIGN_OR_RETURN(std::unique_ptr<SeatDisk> disk, OpenSeatDisk(options_.log_directory));
  seat_log_ = std::make_unique<SeatLog>(std::move(disk), cluster);
  co_return co_await seat_log_->Load();
}

Task<Status> NodeProcess::CheckNote() {
  return OutwaitMisses<Done>(*store_, [this] { return note_->Check(*store_, format2::HasLost); });
}

// A disk that hangs must not keep the node down, but a note that comes late still stops it.
Task<> NodeProcess::KeepNote(bool checked) {
  const Status sound = checked ? kOk : co_await CheckNote();
  if (!sound.ok()) co_return failure_.Set(sound.error());
  protocol_.Call([this] { node_->Inform(std::bind_front(&ConfirmedNote::Note, &*note_)); });
}

void NodeProcess::WatchWrites(ClusterId cluster) {
  watches_.Spawn(owned_store_->failed_creates().KeepProbing(*owned_store_));
  watches_.Spawn(WalkLog(
      *owned_store_, cluster, [this] { return LastLedBy(*node_); },
      [this] { protocol_.Post([this] { node_->AskForCheckpoint(); }); }));
  // In a full store, it would take room that was made for the log.
  watches_.Spawn(KeepReached(*owned_store_, cluster, [this] {
    return node_->view()->state->store_full ? std::nullopt : LastLedBy(*node_);
  }));
}

Task<Status> NodeProcess::KeepTryingStore() {
  co_return co_await WatchStore(
      *store_, tried_out_, [this] { return node_->view()->leading; },
      [this] { return EnvironmentStamp() != environment_stamp_; });
}

void NodeProcess::OpenTransport(const Identity& identity, std::unique_ptr<Listener> listener) {
  secrets_.LearnStoreSecret(identity.secret);
  const PeerSecurity security{.secret = identity.secret,
                              .tls = options_.server.tls,
                              .passwords = secrets_.peer_passwords()};
  protocol_.Call([&] {
    transport_ = std::make_unique<TcpTransport>(std::move(listener), security,
                                                std::map{std::pair{PeerService::kCache, &sharing_},
                                                         {PeerService::kProof, &proofs_},
                                                         {PeerService::kDeputy, &proofs_}});
  });
}

Task<Status> NodeProcess::Start(NodePorts ports) {
  CO_ASSIGN_OR_RETURN(store_, OpenStore(options_.store));
  HiddenStoreGuard guard(*store_);
  const auto is_miss = [](const Error& error) { return error.code == ErrorCode::kNotFound; };
  CO_ASSIGN_OR_RETURN(
      const Identity identity,
      co_await OutwaitOutage<Identity>(*store_, [&] { return CheckStore(guard); }, is_miss));
  owned_store_.emplace(*store_, kIdentityName, identity.id);
  watches_.Spawn(WatchIdentity(*owned_store_, failure_));
  const Tuning tuning{
      .fan_out = options_.fan_out,
      .compress_from_nodes = ports.peer->endpoint().IsLoopback() ? kManyLocalNodes : 1,
      .sequencer = {.overlap_from = NamesS3(options_.store.url) ? kRecordSpacingOnS3 : 0s}};
  OpenTransport(identity, std::move(ports.peer));
  CacheOptions cache = options_.cache;
  cache.peers = {transport_.get(), &sharing_, ports.self.peer_address};
  cache.family = identity.family;
  CO_ASSIGN_OR_RETURN(cache_, Cache::Open(*store_, identity.id, cache));
  CO_RETURN_IF_ERROR(co_await OpenSeat(identity.id));
  read_ahead_ = std::make_unique<ReadAheadPool>(cache.memory_bytes);
  const auto locate = [this] {
    return Locate(*store_, options_.store.url, std::string(kIdentityName));
  };
  CO_ASSIGN_OR_RETURN(const Site site, co_await OutwaitMisses<Site>(*store_, locate));
  const Storage storage{.store = &*owned_store_,
                        .cache = cache_.get(),
                        .cluster = identity.id,
                        .read_ahead = read_ahead_.get(),
                        .site = site,
                        .family = identity.family};
  protocol_.Call([&] {
    node_ = std::make_unique<Node>(
        NodeEnvironment{.storage = storage,
                        .transport = transport_.get(),
                        .protocol = &protocol_,
                        .proofs = &proofs_,
                        .background = &background_,
                        .flush = &flush_,
                        .compaction = &compaction_,
                        .compressors = AddressesOf<Executor>(compressors_),
                        .ledger = ledger_.get(),
                        .seat_log = seat_log_.get(),
                        .host_clock = OpenHostClock(),
                        .trust_clock = options_.trust_clock,
                        .trust_host_clock = options_.trust_host_clock,
                        .store_answers = [this] { return owned_store_->answers(); },
                        .on_light_work = [this](bool light) { ride_.Allow(light); },
                        .on_fatal = [this](const Error& error) { failure_.Set(error); }},
        ports.self, tuning);
  });
  ServerOptions server = options_.server;
  server.cut_off_from_store = [this] { return reach_.cut_off(); };
  server.refused_folders = [this] { return owned_store_->failed_creates().refused(); };
  CO_ASSIGN_OR_RETURN(server.origin, co_await OutwaitMisses<std::optional<Origin>>(*store_, [&] {
                        return LoadOrigin(*store_, identity.id);
                      }));
  if (!server.origin) server.origin = identity.origin;
  if (!cache.directory.empty()) {
    note_.emplace(cache.directory, identity.id, server.origin.value_or(Origin{}).source);
  }
  const bool note_is_read = note_ && co_await note_->Read();
  if (note_is_read) CO_RETURN_IF_ERROR(co_await CheckNote());
  CO_RETURN_IF_ERROR(
      co_await OutwaitOutage<Done>(*store_, [&] { return CheckReached(*store_, identity.id); }));
  CO_RETURN_IF_ERROR(co_await OutwaitMisses<Done>(
      *store_, [this] { return RunOn(protocol_, [this] { return node_->Start(); }); }));
  protocol_.Call([this] { node_->Inform(std::bind_front(NoteIn, std::ref(*owned_store_))); });
  if (note_) watches_.Spawn(KeepNote(/*checked=*/note_is_read));
  watches_.Spawn(reach_.Watch(*owned_store_, *node_));
  WatchWrites(identity.id);
  co_await AwaitReplay(*node_);

  // Until now clients were refused, and so went elsewhere. A write that had waited at the port for
  // minutes could outlast its token (W6).
  CO_RETURN_IF_ERROR(ports.client->Listen());
  server_ = std::make_unique<Server>(*node_, *cache_, AddressesOf<EventLoop>(serving_),
                                     std::move(ports.client), std::move(server));
  spdlog::info("{} serves cluster {:016x} to clients at {} and to peers at {}", ports.self.name,
               identity.id.value, ports.self.client_address, ports.self.peer_address);
  co_return kOk;
}

Task<> NodeProcess::Drain() {
  draining_ = true;
  if (!server_) co_return;
  // With no successor, what this node has received can be answered only while it leads.
  const bool alone = std::ranges::none_of(node_->members(), [this](const Member& member) {
    return member.may_lead && member.name != options_.name;
  });
  if (alone) co_await server_->Drain(kDrainPatience);
  const Instant began = Now();
  co_await RunOn(protocol_, [this] { return RetireNode(*node_); });
  // The wait for a successor counts, unless a pause has left too little time to answer clients.
  const Duration left = std::max(kDrainPatience - Elapsed(began, Now()), kShortestDrain);
  if (!alone) co_await server_->Drain(left);
}

Task<> NodeProcess::Stop() {
  watches_.Cancel();
  if (server_) co_await server_->Stop();
  server_.reset();
  protocol_.Call([this] {
    protocol_.tasks().Cancel();
    if (node_) node_->Stop();
    if (transport_) transport_->OnAccept(PeerService::kLeader, nullptr);
  });
  for (EventLoop& loop : serving_) loop.Stop();
  for (EventLoop* loop : {&protocol_, &proofs_, &background_, &flush_, &compaction_, &sharing_})
    loop->Stop();
  for (EventLoop& loop : compressors_) loop.Stop();
}

Task<Status> NodeProcess::CheckLive() {
  const Promise<Status> answer;
  protocol_.Post([answer] { answer.Set(kOk); });
  co_return co_await answer.future().OrAt(
      Now() + kStuckAfter, Error{ErrorCode::kUnavailable, "the protocol thread is stuck"});
}

Status NodeProcess::CheckReady() const {
  if (draining_) return Error{ErrorCode::kUnavailable, "draining"};
  if (!server_) return Error{ErrorCode::kUnavailable, "starting"};
  if (options_.server.tls && options_.server.tls->expired()) {
    return Error{ErrorCode::kUnavailable, "certificate expired"};
  }
  if (node_->view()->Unvouched(Now()) > kMaxLag) return Error{ErrorCode::kLagging, "lagging"};
  if (reach_.cut_off()) return Error{ErrorCode::kUnavailable, "store unreachable"};
  has_indexes_ = has_indexes_ || node_->view()->checkpoint->indexed();
  if (!has_indexes_ || !cache_->stocked()) return Error{ErrorCode::kUnavailable, "warming"};
  return kOk;
}

Status NodeProcess::CheckReadyFollower() const {
  RETURN_IF_ERROR(CheckReady());
  if (node_->view()->leading) return Error{ErrorCode::kUnavailable, "leading"};
  return kOk;
}

std::vector<InfoField> NodeProcess::Info() const {
  return server_ ? server_->Info() : std::vector<InfoField>();
}

std::vector<Member> NodeProcess::Members() const {
  return server_ ? node_->recent_members() : std::vector<Member>();
}

}  // namespace varve
