#include "session/read_pipeline.h"

#include <algorithm>
#include <ranges>

#include <absl/cleanup/cleanup.h>

#include "base/counter.h"
#include "base/hooks.h"
#include "cluster/context/context.h"
#include "store/absence.h"

namespace varve {
namespace {

// One connection gives way to the others after opening this many reads.
constexpr size_t kOpenedPerTurn = 64;
// A page that has waited this long for memory is cut short, so that the line behind it soon ends.
constexpr Duration kLongWaitForRoom = 2s;
constexpr size_t kRowsAfterLongWait = 256;

Counter shed_reads("shed_reads", "Reads that were refused early, since the store was overloaded");

Error Lagging(Duration waited, const View& view) {
  const std::string why =
      waited > 0s ? fmt::format("could not catch up within {} ms", waited / 1ms)
                  : "is behind, and the reads before this one on its connection waited in vain";
  return MakeError(ErrorCode::kLagging,
                   "this node {}; it has applied timestamp {}. Try another node", why,
                   view.applied_ts());
}

Error NotTried() {
  REACHED("read.no_patience_to_fetch");
  return {ErrorCode::kUnavailable,
          "the reads before it on this connection waited in vain for the store, so this one was "
          "not tried"};
}

Error Shed() {
  shed_reads.Add();
  return {ErrorCode::kUnavailable,
          "this node is asked for more than the store can send it, so this read was not tried; "
          "send fewer"};
}

// The ReadBudget lets only a few of these run at once, and a scan cannot go on without one.
bool IsLargePage(const Read& read) {
  const auto* range = std::get_if<RangeQuery>(&read.query);
  return range != nullptr && range->limit >= kDefaultPageRows;
}

Error Unplaced(const Error& cause) {
  return MakeError(ErrorCode::kLagging,
                   "this node cannot read between the writes before and after this read ({}); send "
                   "it again",
                   ErrorWord(cause.code));
}

}  // namespace

void SearchGroup::Add(ReadPipeline& pipeline, Read& read) {
  if (reads_.size() == reads_.capacity() ||
      searches_.size() + read.searches_.size() > searches_.capacity()) {
    Run();
  }
  for (Search& search : read.searches_) searches_.push_back(&search);
  reads_.emplace_back(&pipeline, &read);
}

void SearchGroup::Run() {
  if (!searches_.empty()) Search::Advance(searches_);
  for (const auto& [pipeline, read] : reads_) pipeline->Continue(*read);
  searches_.clear();
  reads_.clear();
}

ReadPipeline::ReadPipeline(Gateway& gateway, ReadBudget& budget, ReadBudget::Reservation& room,
                           WritePipeline& writes, Callback on_progress)
    : gateway_(gateway),
      budget_(budget),
      room_(room),
      writes_(writes),
      on_progress_(std::move(on_progress)),
      patience_(gateway.node().tuning().patience),
      store_(*gateway.shared().environment.storage.store),
      depth_({.bulk_depth = kMostOpen}) {}

void ReadPipeline::Add(Read& read, Instant arrived) {
  read.number_ = ++added_;
  read.writes_before_ = writes_.taken();
  read.request_ = {read.when, arrived, gateway_.shared().started_at};
  if (NeedsProof(read)) newest_arrival_ = arrived;
  reads_.push_back(read);
  depth_.OnRequest(arrived, first().request_.arrived, size());
  // A deep pipeline is empty for a moment if all of its replies leave together.
  read.lone_ = !std::exchange(overlapped_, size() > 1) && size() == 1;
  read.spared_ = IsLargePage(read);
  // In an overload, such a client's reads pile up in its socket, and then look like a bulk load.
  if (keeps_sending_ && size() == 1) keeps_sending_ = store_.client_line().IsOverload();
  keeps_sending_ |= depth_.IsSurplus(size());
  if (next_ == reads_.end()) next_ = reads_.iterator_to(read);
  gateway_.CountRead();
  gateway_.Visit(*this);
}

Read& ReadPipeline::Pop() {
  Read& read = first();
  if (read.stage_ == Stage::kUnopened) {
    ++next_;
    parked_.Cancel();
    parked_view_.reset();
  } else {
    --open_;
  }
  if (to_try_again_ == &read) to_try_again_ = nullptr;
  read.task_.Cancel();
  read.own_room_.reset();
  reads_.pop_front();
  turn_.reset();
  unplaced_since_.reset();
  room_is_taken_ = awaiting_room_ = false;
  if (empty()) {
    width_ = kMostOpen;
  } else {
    if (ahead_bytes_ + 2 * read.charged < ReadBudget::kMostAheadBytes) ++width_;
    gateway_.Visit(*this);
  }
  return read;
}

Task<Status> ReadPipeline::RunAlone(Read& read, Instant arrived) {
  INVARIANT(empty(), "a read that runs alone has none before it");
  callers_bytes_ = room_.used();
  Add(read, arrived);
  const absl::Cleanup leave = [this] {
    Pop();
    callers_bytes_.reset();
    caller_.reset();
  };
  gateway_.VisitNow(*this);
  if (finished() == nullptr) co_await caller_.emplace().future();
  co_return read.status;
}

bool ReadPipeline::LetsWriteGo() {
  // Reads that are about to start again may wait long for memory, and need new timestamps then.
  if (to_try_again_ != nullptr) return false;
  bool would_keep_ts = false;
  for (const Read& read : reads_ | std::views::reverse) {
    if (read.overtaken_) break;
    const When when = read.when;
    if (read.stage_ != Stage::kUnopened) {
      // One that is running may yet do so, and take the later ones with it.
      would_keep_ts |= when.kind != When::Kind::kAt;
      write_waits_ = would_keep_ts && read.stage_ == Stage::kRunning;
      if (write_waits_) return false;
      continue;
    }
    // Only a LATEST read is placed, since any other must be answered even with no leader.
    const bool may_be_placed = when.kind == When::Kind::kLatest && !writes_.idle();
    const bool is_past = when.kind == When::Kind::kAt && !when.is_date &&
                         when.ts <= gateway_.TakeView()->applied_ts();
    if (!may_be_placed && !is_past && read.status.ok()) return false;
  }
  return true;
}

// LATEST reads between two writes do not hold up the second. An empty commit is sent in their
// place, and they are made at its timestamp, which lies between those of the writes.
void ReadPipeline::Overtake() {
  INVARIANT(LetsWriteGo(), "a read must not see a later write");
  std::shared_ptr<Read::Place> place;
  for (Read& read : reads_ | std::views::reverse) {
    if (std::exchange(read.overtaken_, true)) break;
    if (read.when.kind == When::Kind::kAt || !read.status.ok()) continue;
    if (read.stage_ != Stage::kUnopened) {
      if (!PLANTED_BUG("overtaken_read_moves_on")) read.kept_ts_ = read.found.ts;
      continue;
    }
    if (!place) place = std::make_shared<Read::Place>();
    read.place_ = place;
  }
  if (!place) return;
  tasks_.Spawn(AwaitPlace(writes_.Submit(Commit{}), place));
  gateway_.Visit(*this);
}

Task<> ReadPipeline::AwaitPlace(Future<Result<Receipt>> verdict,
                                std::shared_ptr<Read::Place> place) {
  REACHED("read.placed_between_writes");
  const Result<Receipt> receipt = co_await verdict;
  if (!*place) *place = receipt.ok() ? Result<Timestamp>(receipt->ts) : receipt.error();
  gateway_.Visit(*this);
}

void ReadPipeline::GiveUpPlace(const Error& cause) {
  if (empty() || !first().place_ || *first().place_) return;
  *first().place_ = cause;
  gateway_.Visit(*this);
}

void ReadPipeline::Allow(size_t reads) {
  if (reads == 0) unplaced_since_.reset();
  if (std::exchange(allowed_, reads) < reads && next_ != reads_.end()) gateway_.Visit(*this);
}

void ReadPipeline::OnTurn(SearchGroup& group, const ViewPtr& view, Instant now) {
  if (to_try_again_ != nullptr) TryAgainFrom(*std::exchange(to_try_again_, nullptr));
  awaiting_view_ = false;
  // A read that has begun its turn, or has waited for room, sees it through.
  const size_t allowed = std::max<size_t>(allowed_, turn_ || room_is_taken_ || callers_bytes_);
  const size_t most = awaiting_room_ ? 0 : std::min(allowed, kMostOpen);
  for (size_t opened = 0; next_ != reads_.end() && open_ < most; ++opened) {
    if (to_try_again_ != nullptr || !Admit(*next_)) break;
    if (opened == kOpenedPerTurn) return gateway_.Visit(*this);
    if (!OpenNext(group, view, now)) break;
  }
  if (awaiting_view_ && NeedsProof(*next_) && asked_for_ < newest_arrival_) {
    gateway_.RequestProof(asked_for_ = newest_arrival_);
  }
  if (awaiting_view_ && LacksOwnDate(next_->request_, *view)) {
    gateway_.shared().date_demand.Request(next_->request_.arrived);
  }
}

// A read that cannot start now waits in its connection, which slows a client that keeps to its
// depth. That does not work on one that keeps sending, nor for a lone read. Once the overload has
// lasted, their reads are answered from memory alone.
bool ReadPipeline::Admit(Read& read) {
  const StoreLine line = store_.client_line();
  const bool may_start = open_ < width_ && !line.IsTooLongFor(open_);
  const bool may_shed = (keeps_sending_ || (read.lone_ && size() == 1)) && !read.spared_;
  read.shed_ = !may_start && may_shed && line.IsOverload();
  return may_start || read.shed_ || open_ == 0;
}

// Even a read at a timestamp may need one, to be told that it is in the future.
bool ReadPipeline::NeedsProof(const Read& read) const {
  return read.request_.when.kind == When::Kind::kLatest || !gateway_.shared().freezes.counted();
}

void ReadPipeline::OnSearched() {
  if (empty()) return;
  if (finished() == nullptr) CheckTime(Now());
  const bool timed = (turn_ || first().place_) && finished() == nullptr;
  if (awaiting_view_ || timed) gateway_.Watch(*this, awaiting_view_);
  if (callers_bytes_) {
    if (caller_ && finished() != nullptr) caller_->Set({});
  } else if (std::exchange(progressed_, false) || finished() != nullptr) {
    on_progress_();
  }
}

bool ReadPipeline::OpenNext(SearchGroup& group, const ViewPtr& view, Instant now) {
  Read& read = *next_;
  if (read.status.ok() && !FollowsWrites(read)) return false;
  Result<Snapshot> snapshot = read.status.ok() ? Choose(read, view, now) : read.status.error();
  if (snapshot.Is(ErrorCode::kNotYet)) return false;
  progressed_ = true;
  ++next_;
  if (snapshot.ok()) {
    read.opened_at = now;
    read.Open(*std::move(snapshot), RoomFor(read));
    // A date settles sooner than this, so the node was paused, and did not lag.
    if (turn_ && std::exchange(turn_->settling, false) && open_ == 0 &&
        Elapsed(turn_->began, now) > kRequestTimeout / 2) {
      turn_.reset();
    }
    if (open_++ == 0 && turn_ && !turn_->opened) {
      turn_->opened = now;
      // Earlier failures may have been forgotten while it caught up.
      turn_->to_fetch = patience_.For(ReadPatience::kFetch, now);
    }
    group.Add(*this, read);
  } else {
    ++open_;
    Finish(read, snapshot.error());
  }
  return true;
}

bool ReadPipeline::FollowsWrites(Read& read) {
  if (read.place_) {
    const Read::Place& place = *read.place_;
    if (!place) return false;
    place->ok() ? void(read.kept_ts_ = **place) : void(read.status = Unplaced(place->error()));
    read.place_.reset();
  }
  if (read.overtaken_ || read.when.kind == When::Kind::kAt || writes_.idle()) return true;
  if (!awaiting_writes_) tasks_.Spawn(AwaitWrites());
  return false;
}

Task<> ReadPipeline::AwaitWrites() {
  awaiting_writes_ = true;
  co_await writes_.Drain();
  awaiting_writes_ = false;
  gateway_.Visit(*this);
}

// Fails with kNotYet if the read must wait.
Result<Snapshot> ReadPipeline::Choose(Read& read, const ViewPtr& turn_view, Instant now) {
  ViewPtr held;
#if VARVE_TESTING
  if (Hooks::installed != nullptr) {
    if (parked_.empty() && !parked_view_) parked_.Spawn(TakeViewWithPauses());
    if (!parked_view_) return NotYet();
    held = std::move(parked_view_);
    now = Now();
  }
#endif
  const ViewPtr& view = held ? held : turn_view;
  ReadRequest& request = read.request_;
  if (read.kept_ts_) request.when = When::At(*read.kept_ts_);
  Result<Timestamp> ts = ChooseTimestamp(request, *view, now, gateway_.shared().freezes.counted());
  if (ts.ok() && read.tripped_ && IsStranded(read, *view)) {
    if (view->last_loss >= read.tripped_->miss.number) return read.tripped_->damage;
    ts = NotYet();
  }
  if (ts.ok()) {
    Result<Snapshot> snapshot = Snapshot::At(view, *ts);
    const bool lost_its_place =
        snapshot.Is(ErrorCode::kTooOld) && read.kept_ts_ && read.when.kind != When::Kind::kAgo;
    if (lost_its_place) return Unplaced(snapshot.error());
    return snapshot;
  }
  // If this thread was held up, its View may be out of date though the node is not.
  const bool outdated = ts.Is(ErrorCode::kLagging) && view != gateway_.TakeView();
  if (!outdated && !ts.Is(ErrorCode::kNotYet)) return ts.error();
  if (view != gateway_.TakeView()) {
    gateway_.Visit(*this);
  } else if (!read.tripped_ && patience_.For(ReadPatience::kCatchUp, now) == 0s) {
    REACHED("read.no_patience_to_catch_up");
    return Lagging(0s, *view);
  }
  awaiting_view_ = true;
  return NotYet();
}

bool ReadPipeline::IsStranded(const Read& read, const View& view) {
  return read.tripped_ && view.checkpoint->id() <= read.tripped_->miss.checkpoint;
}

Task<> ReadPipeline::TakeViewWithPauses() {
  PAUSE_POINT("read.before_view");
  ViewPtr view = gateway_.TakeView();
  PAUSE_POINT("read.view_taken");
  if (PLANTED_BUG("view_taken_in_two_steps") && view != gateway_.TakeView()) {
    // An old checkpoint under ingest that has since been pruned.
    auto torn = std::make_shared<View>(*gateway_.TakeView());
    torn->checkpoint = view->checkpoint;
    view = std::move(torn);
  }
  parked_view_ = std::move(view);
  if (!gateway_.visiting()) gateway_.Visit(*this);
  co_return;
}

ReadBudget::Reservation& ReadPipeline::RoomFor(Read& read) {
  if (open_ > 0) return read.own_room_.emplace(budget_, ahead_bytes_);
  if (std::exchange(room_is_taken_, true) || callers_bytes_) {
    room_.Refund(room_.used() - std::min(room_.used(), callers_bytes_.value_or(0)));
  } else {
    room_.Release();
  }
  return room_;
}

void ReadPipeline::Continue(Read& read) {
  if (std::optional<Status> status = read.TakeFromMemory()) return EndTry(read, *std::move(status));
  read.task_.Spawn(Fetch(read));
}

Task<> ReadPipeline::Fetch(Read& read) {
  Read::Refusal refusal = read.shed_ ? Shed : nullptr;
  read.untried_ = patience_.For(ReadPatience::kFetch, Now()) == 0s;
  if (read.untried_) refusal = NotTried;
  // A read that runs ahead stays on the serving thread, which is no place for a filter.
  const auto* range = std::get_if<RangeQuery>(&read.query);
  if (read.own_room_ && range != nullptr && range->filter) {
    EndTry(read, Error{ErrorCode::kOverloaded, "a filtered page waits for its turn"});
  } else {
    EndTry(read, co_await read.Fetch(refusal, gateway_.scans()));
  }
  const bool frees_write = std::exchange(write_waits_, false);
  progressed_ |= frees_write;
  if ((&read == &first() || frees_write) && !gateway_.visiting()) gateway_.Visit(*this);
}

void ReadPipeline::EndTry(Read& read, Status status) {
  read.charged = read.room_->used();
  bool again = false;
  if (status.Is(ErrorCode::kOverloaded)) {
    read.spared_ |= read.shed_ && read.own_room_;  // Or it would be let in again at once.
    again = read.own_room_ || (room_.MustWait(status) && !callers_bytes_);
    read.tripped_.reset();
  } else if (status.Is(ErrorCode::kNotFound) || status.Is(ErrorCode::kCorrupt)) {
    // V6: the object may have been collected because this node was slow to move on.
    REACHED("read.object_missing");
    const View& tried = read.snapshot().view();
    const CheckpointId id = tried.checkpoint->id();
    const bool missing = status.Is(ErrorCode::kNotFound);
    read.tripped_ = {missing ? tried.misses->Report(id) : Misses::Miss{.checkpoint = id},
                     missing ? MissingFrom(store_, status.error().message) : status.error(),
                     read.TakeProgress()};
    again = missing || !IsStranded(read, *gateway_.TakeView());
  }
  if (!again) return Finish(read, std::move(status));
  if (to_try_again_ == nullptr || read.number_ < to_try_again_->number_) to_try_again_ = &read;
  gateway_.Visit(*this);
}

void ReadPipeline::Finish(Read& read, Status status) {
  if (!status.ok() && !status.Is(ErrorCode::kOverloaded) && turn_ && &read == &first()) {
    const Instant now = Now();
    patience_.OnFailure(ReadPatience::kCatchUp, turn_->began, turn_->opened.value_or(now));
    patience_.OnFailure(ReadPatience::kFetch, turn_->opened.value_or(now), now);
  }
  read.status = std::move(status);
  read.stage_ = Stage::kFinished;
  read.Close();
}

// The later reads go too: they must not have older timestamps, nor hold memory while it waits.
void ReadPipeline::TryAgainFrom(Read& read) {
  const bool lacked_room = !read.tripped_;
  const bool ran_ahead = read.own_room_.has_value();
  const Reads::iterator from = reads_.iterator_to(read);
  for (Read& later : std::ranges::subrange(from, std::exchange(next_, from))) {
    if (&later != &read && PLANTED_BUG("later_reads_keep_timestamps")) {
      later.kept_ts_ = later.found.ts;
    }
    later.DropResult();
    later.DropBuffers();
    later.stage_ = Stage::kUnopened;
    --open_;
  }
  parked_.Cancel();
  parked_view_.reset();
  progressed_ = true;
  if (!lacked_room) return;
  width_ = std::max<size_t>(open_, 1);
  if (ran_ahead) REACHED("read.ran_too_far_ahead");
  if (!ran_ahead) read.task_.Spawn(AwaitRoom(read));
}

Task<> ReadPipeline::AwaitRoom(Read& read) {
  awaiting_room_ = true;
  turn_.reset();
  unplaced_since_.reset();
  read.OnWaitForRoom(false);
  const Instant began = Now();
  read.status = co_await room_.Wait();
  if (auto* range = std::get_if<RangeQuery>(&read.query);
      range != nullptr && Elapsed(began, Now()) > kLongWaitForRoom) {
    range->limit = std::min(range->limit, kRowsAfterLongWait);
  }
  read.OnWaitForRoom(read.status.ok());
  awaiting_room_ = false;
  gateway_.Visit(*this);
}

void ReadPipeline::CheckTime(Instant now) {
  Read& read = first();
  if (read.place_ && !unplaced_since_ && allowed_ > 0 && !awaiting_room_ &&
      writes_.answered() >= read.writes_before_) {
    unplaced_since_ = now;
  }
  const bool running = read.stage_ == Stage::kRunning;
  if ((!running && !awaiting_view_) || to_try_again_ == &read) return;
  if (!turn_) {
    turn_ = {unplaced_since_.value_or(now), patience_.For(ReadPatience::kCatchUp, now),
             patience_.For(ReadPatience::kFetch, now)};
    if (running || read.tripped_) turn_->opened = now;
    turn_->settling =
        !turn_->opened && read.when.is_date && read.when.ts <= gateway_.TakeView()->applied_ts();
  }
  const Turn turn = *turn_;
  Instant deadline = turn.began + turn.to_catch_up;
  if (turn.opened) deadline = std::min(*turn.opened + turn.to_fetch, turn.began + kRequestTimeout);
  // It keeps to memory, and so needs no patience, though it may take several turns.
  if (running && read.untried_) deadline = turn.began + kRequestTimeout;
  if (running) {
    const uint64_t bytes = read.transfer_bytes() + read.keys.size() * ReadBudget::kRowBytes;
    deadline =
        std::max(deadline + TransferTime(read.fetched_bytes_), turn.began + TransferTime(bytes));
  }
  if (now < deadline) return;
  // The node was paused while it waited for the log to date the read, or it would have answered.
  if (turn.settling && !turn.opened && now > turn.began + kRequestTimeout + 500ms)
    return turn_.reset();

  // The store is not to blame if catching up left it little of the time.
  const Duration behind = Elapsed(turn.began, turn.opened.value_or(deadline));
  Error error = TimedOut();
  if (read.tripped_) {
    const ViewPtr view = gateway_.TakeView();
    if (!running && !IsStranded(read, *view)) error = Lagging(Elapsed(turn.began, now), *view);
  } else if (!turn.opened ||
             (behind > kRequestTimeout / 2 && now >= turn.began + kRequestTimeout)) {
    error = Lagging(behind, *gateway_.TakeView());
  }
  if (!running) {
    ++next_;
    ++open_;
    awaiting_view_ = false;
  }
  read.DropResult();
  Finish(read, std::move(error));
}

}  // namespace varve
