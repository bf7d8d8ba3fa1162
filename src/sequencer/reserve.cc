#include "sequencer/reserve.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "compaction/blob_plan.h"
#include "proposal/command.h"

namespace varve {
namespace {

// The log's share and that of deletes are each an eighth of the data, up to these. A longer log
// needs fewer checkpoints.
constexpr uint64_t kSharesInData = 8;
constexpr uint64_t kMostLogBytes = 64 * kMiB;
constexpr uint64_t kMostDeleteBytes = 128 * kMiB;
// The one in use, the next, and one that a failed leader left.
constexpr uint64_t kManifestsAtOnce = 3;
// A file system gives the smallest record a whole block.
constexpr uint64_t kRecordFootprint = 4 * kKiB;
constexpr uint64_t kMostFillerBytes = 8 * kMiB;
// One upload at a time would be slower than the log.
constexpr size_t kHurriedUploads = 4;
// But commits wait for them all, so a narrow link gets only as many as it carries in this time.
constexpr Duration kHurriedTime = 500ms;

// A file system may run out of inodes first, and each record takes one. So once the log is this
// long, crumbs hold room for a minute of heartbeats.
constexpr Slot kCrumbsFromSlot{448};
constexpr size_t kCrumbs = 256;
// Before that, they hold room for the checkpoint that frees a short log.
constexpr size_t kFirstCrumbs = 64;
// After a head start, commits wait for a crumb after every so many records, or a quick log could
// take the last inodes.
constexpr Slot kCrumbsDueFromSlot{512};
constexpr size_t kRecordsForACrumb = 4;
// So they are made several at a time, to be well ahead of a log that has four records in flight.
constexpr size_t kCrumbsAtOnce = 8;
constexpr size_t kHurriedCrumbs = 32;
constexpr size_t kCrumbsForARecord = 4;
constexpr size_t kCrumbsForAJob = 16;

constexpr Duration kRetryPause = 500ms;
// A store may be slow to free what was deleted, and the whole reserve must not go meanwhile.
constexpr Duration kReleaseInterval = 100ms;
// A deleted file keeps its room until every node has closed it.
constexpr Duration kFreeingTime = 1500ms;
// How often a full store is tried for room that somebody else has made.
constexpr Duration kMeasureInterval = 1s;
// A measurement that an error has cut short is made again, but jobs must not wait for ever.
constexpr int kMeasureTries = 3;
// A job that works reads or stores something far more often than this.
constexpr Duration kFirstJobPatience = 20s;
// A search that fails fills the store for a moment, so the pause after each is twice the last.
constexpr Duration kFirstSeekPause = 1s;
constexpr Duration kLongestSeekPause = 10min;
// Ingest rises and falls with each checkpoint, so the reserve shrinks only to its peak over these.
constexpr int kIntervalsBeforeShrinking = 4;

}  // namespace

Reserve::Reserve(const ViewCell& views, const Census& census, const Tuning& tuning,
                 Executor& background, std::function<void()> on_change)
    : views_(views),
      census_(census),
      tuning_(tuning),
      background_(background),
      on_change_(std::move(on_change)),
      filler_(*views.Load()->checkpoint->storage().store),
      full_(views.Load()->state->store_full) {
  tasks_.Spawn(Run());
}

Room Reserve::room() const {
  if (full_ || uploads_fail_) return Room::kShort;
  return ran_short_ ? Room::kScarce : Room::kAmple;
}

Reserve::Shares Reserve::shares() const {
  const ViewPtr view = views_.Load();
  const Checkpoint& checkpoint = *view->checkpoint;
  if (!extent_ || extent_->first != checkpoint.id()) {
    extent_.emplace(checkpoint.id(), Extent::Of(checkpoint.manifest().tree));
  }
  Extent extent = extent_->second;
  // What is not yet applied may still need room in the log too.
  uint64_t flush = 2 * unapplied_bytes_;
  for (const auto& generation : view->generations) {
    flush += generation->sizes().flushed;
    extent.Add(*generation, checkpoint.storage().tuning);
  }
  const uint64_t share = extent.stored() / kSharesInData;
  return {.log = std::max(std::min(share, kMostLogBytes), tuning_.reserve_bytes) +
                 kManifestsAtOnce * extent.manifest,
          .flush = flush,
          .step = StepBytes(extent, checkpoint.storage().tuning),
          .deletes = std::max(std::min(share, kMostDeleteBytes), tuning_.reserve_bytes / 2)};
}

size_t Reserve::WantedCrumbs() const {
  return last_slot_ < kCrumbsFromSlot ? kFirstCrumbs : kCrumbs;
}

void Reserve::SetLastSlot(Slot slot) {
  last_slot_ = slot;
  if (slot >= kCrumbsDueFromSlot) ++records_with_crumbs_;
}

double Reserve::LogShareUsed(int64_t records) const {
  const Shares wanted = shares();
  const uint64_t used = records * kRecordFootprint + wanted.flush;
  // A reserve that is short has less than that share to give.
  uint64_t left = std::min(wanted.log, room_left_);
  if (measured_ && filler_.crumbs() < WantedCrumbs() / 2) {
    left = std::min(left, filler_.crumbs() / 3 * kRecordFootprint);
  }
  const uint64_t share = std::min(wanted.log, used + left + 1);
  return static_cast<double>(used) / static_cast<double>(share);
}

// Where there was room for few, keeping them all for an election would bring one about.
Task<> Reserve::LendCrumbs(size_t count) {
  most_crumbs_ = std::max(most_crumbs_, filler_.crumbs());
  return filler_.ReleaseCrumbs(count, std::min(filler_.last_crumbs(), most_crumbs_ / 3));
}

Task<> Reserve::MakeRoom(uint64_t bytes) {
  ++shortages_;
  if (Now() < released_at_ + kReleaseInterval) co_return;
  released_at_ = Now();
  co_await filler_.Release(bytes);
  co_await LendCrumbs(kCrumbsForARecord);
  if (sought_bytes_ > 0) co_await EndSearch();
  if (filler_.bytes() < shares().all()) SetFull(true);
}

bool Reserve::Covers() {
  if (full() || !listed_) return true;
  const Shares wanted = shares();
  if (filler_.bytes() < wanted.all() || filler_.crumbs() < WantedCrumbs()) wake_.Notify();
  // The first writes of a new cluster do not wait.
  commits_wait_ = wanted.flush + wanted.log / 2 > std::max(filler_.bytes(), wanted.log);
  hurried_ |= commits_wait_;
  if (const size_t due = records_with_crumbs_ / kRecordsForACrumb; due > 0) {
    commits_wait_ |= filler_.crumbs() < std::min(kFirstCrumbs + due, kCrumbs);
  }
  return !commits_wait_;
}

Status Reserve::Admit(const Verdict& verdict) {
  if (!full()) return kOk;
  uint64_t bytes = 0;
  for (const Mutation& mutation : verdict.mutations) {
    if (mutation.space == Space::kRows && mutation.kind != RowKind::kDelete) return StoreIsFull();
    bytes += 2 * FlushedBytes(mutation.At({}));  // In the log, and then in a table too.
  }
  // Or a store with less room than the reserve wants could never be freed.
  if (views_.Load()->horizon() > overdrawn_ts_) overdraft_ = tuning_.reserve_bytes / 4;
  if (bytes <= delete_allowance_) {
    delete_allowance_ -= bytes;
  } else if (bytes <= overdraft_ && bytes <= room_left_ / 2) {
    overdraft_ -= bytes;
    room_left_ -= bytes;
    overdrawn_ts_ = verdict.receipt.ts;
  } else {
    return Error{ErrorCode::kFull,
                 "the store is full, and deletes take room until the horizon has passed them; "
                 "nothing was applied. UNPIN or lower the retention, and send it again"};
  }
  return kOk;
}

uint64_t Reserve::KeptBeside(bool flush) const {
  const Shares wanted = shares();
  // Only a job can free room, so one that needs it may take most of the log's share too.
  const uint64_t needed = flush ? 2 * wanted.flush + wanted.log / 4 : wanted.step;
  const uint64_t held = filler_.bytes();
  const uint64_t kept = std::max(held - std::min(needed, held), std::min(wanted.log / 4, held / 2));
  return flush ? kept : std::min(kept, wanted.log);
}

// With no room beyond the reserve, the first write would fill the store again. So would the next
// job, which can borrow only while the store is full.
uint64_t Reserve::EnoughBytes() const {
  const Shares wanted = shares();
  const uint64_t step = job_ended_full_ && step_expected_ ? wanted.step : 0;
  return wanted.all() + wanted.log / 2 + wanted.flush + step;
}

Task<> Reserve::BeginJob(bool flush) {
  while (full() && !measured_) co_await turn_.Wait();
  measured_ = false;
  ++jobs_;
  if (!full()) co_return;
  co_await filler_.ShrinkTo(KeptBeside(flush));
  co_await LendCrumbs(kCrumbsForAJob);
}

void Reserve::EndJob(CheckpointId committed) {
  --jobs_;
  job_ended_full_ = full_;
  committed_ = committed;
  busy_at_ = Now();
  wake_.Notify();
}

void Reserve::OnSwept(CheckpointId checkpoint) {
  swept_ = checkpoint;
  busy_at_ = Now();
  wake_.Notify();
}

void Reserve::SetFull(bool full) {
  if (std::exchange(full_, full) == full) return;
  if (full) {
    REACHED("reserve.store_full");
    spdlog::warn("the store is full: until there is room, the only writes are deletes");
    ran_short_ = true;
    sought_bytes_ = 0;
    NoteRoomLeft();
  } else {
    REACHED("reserve.rebuilt");
    spdlog::info("the store has room again");
    job_ended_full_ = false;
    step_room_ = 0;
    room_left_ = kAnyBytes;
  }
  measured_ = false;
  wake_.Notify();
  turn_.Notify();
  on_change_();
}

void Reserve::NoteRoomLeft() {
  // What is too little for a piece goes unmeasured.
  room_left_ = filler_.bytes() + PieceBytes() / 2;
  delete_allowance_ = filler_.bytes() - std::min(filler_.bytes(), shares().work());
}

Task<> Reserve::Run() {
  for (;;) {
    co_await KeepWhole();
    co_await Rebuild();
  }
}

Task<> Reserve::KeepWhole() {
  uint64_t peak = 0;
  for (Instant peak_since = Now(); !full();) {
    if (uploads_fail_ != census_.holds().uploads_fail) {
      uploads_fail_ = !uploads_fail_;
      ran_short_ = true;
      on_change_();
    }
    co_await SeekSpareRoom();
    const uint64_t wanted = shares().all();
    peak = std::max(peak, wanted);
    const Instant shrink_time =
        peak_since + kIntervalsBeforeShrinking * views_.Load()->state->settings.checkpoint_interval;
    Status done = kOk;
    if (!listed_) {
      done = co_await filler_.List();
    } else if (filler_.bytes() < wanted && (hurried_ || filler_.crumbs() >= WantedCrumbs())) {
      done = co_await Grow(wanted - filler_.bytes(), hurried_);
    } else if (filler_.crumbs() < WantedCrumbs()) {
      done = co_await filler_.AddCrumbs(std::min(kCrumbsAtOnce, WantedCrumbs() - filler_.crumbs()));
    } else if (filler_.bytes() < wanted + sought_bytes_) {
      done = co_await filler_.Add(PieceBytes(), Lane::kBulk, background_);
      if (done.Is(ErrorCode::kFull)) {
        co_await EndSearch();
        done = kOk;
      }
    } else if (Now() >= shrink_time) {
      co_await filler_.ShrinkTo(std::exchange(peak, 0));
      peak_since = Now();
      hurried_ = false;
      done = co_await filler_.List();
    } else {
      co_await wake_.WaitUntil(Now() + kRetryPause);
    }
    // Commits never wait for a store that fails, since the log may yet get through.
    listed_ = done.ok();
    if (std::exchange(commits_wait_, false)) on_change_();
    if (done.Is(ErrorCode::kFull)) SetFull(true);
    if (!done.ok() && !full()) co_await Sleep(kRetryPause);
  }
}

Task<> Reserve::SeekSpareRoom() {
  if (sought_bytes_ > 0 && filler_.bytes() >= shares().all() + sought_bytes_) {
    co_await EndSearch();
    if (full()) co_return;
    ran_short_ = false;
    on_change_();
  } else if (sought_bytes_ == 0 && room() == Room::kScarce && Now() >= seek_at_) {
    seek_at_ = Now() + kMeasureInterval;
    const CheckpointPtr checkpoint = views_.Load()->checkpoint;
    const StorageTuning& tuning = checkpoint->storage().tuning;
    if (!HasBlobTooLargeToDrain(checkpoint->manifest(), tuning)) co_return;
    sought_bytes_ =
        std::min<uint64_t>(Extent::Of(checkpoint->manifest().tree).stored(), tuning.step_bytes);
  }
}

Task<> Reserve::EndSearch() {
  sought_bytes_ = 0;
  seek_pause_ = std::clamp(2 * seek_pause_, kFirstSeekPause, kLongestSeekPause);
  seek_at_ = Now() + seek_pause_;
  co_await filler_.ShrinkTo(shares().all());
}

Task<> Reserve::Rebuild() {
  Duration job_patience = kFirstJobPatience;
  int errors = 0;
  for (Instant next_time = kLongAgo; full();) {
    // Collection may be stuck, and jobs must not be.
    const Instant sweep_deadline = busy_at_ + 2 * tuning_.retire_patience;
    if (jobs_ > 0) {
      if (co_await JobHangs(job_patience)) {
        // A measurement can take the room of a job that is only slow, so the next comes later.
        job_patience *= 2;
        co_await MeasureBesideJob();
      }
    } else if (swept_ < committed_ && Now() < sweep_deadline) {
      co_await wake_.WaitUntil(sweep_deadline);
    } else if (measured_ && Now() < next_time) {
      co_await wake_.WaitUntil(next_time);
    } else {
      measured_ = false;
      const Result<bool> enough = co_await TakeRoom();
      if (enough.ok() && *enough) {
        SetFull(false);
      } else if (!enough.ok() && ++errors < kMeasureTries) {
        continue;
      } else if (filler_.bytes() < shares().all() && Now() < busy_at_ + kFreeingTime) {
        co_await Sleep(kRetryPause);
      } else {
        if (enough.ok()) NoteRoomLeft();
        errors = 0;
        next_time = Now() + kMeasureInterval;
        measured_ = true;
        step_room_ = filler_.bytes() - std::min(filler_.bytes(), KeptBeside(/*flush=*/false));
        turn_.Notify();
        on_change_();
      }
    }
  }
}

Task<bool> Reserve::JobHangs(Duration patience) {
  const std::atomic<uint64_t>& progress = *views_.Load()->checkpoint->storage().progress;
  const uint64_t before = progress;
  const Instant end = Now() + patience;
  while (jobs_ > 0 && Now() < end) co_await wake_.WaitUntil(end);
  co_return jobs_ > 0 && progress == before;
}

Task<> Reserve::MeasureBesideJob() {
  const uint64_t kept = filler_.bytes();
  if (const Result<bool> enough = co_await TakeRoom(); enough.ok() && *enough) {
    SetFull(false);
  } else {
    co_await filler_.ShrinkTo(kept);
    co_await LendCrumbs(kCrumbsForAJob);
  }
}

Task<Result<bool>> Reserve::TakeRoom() {
  CO_RETURN_IF_ERROR(co_await filler_.List());
  // Only the first piece is paced. While nothing has been freed it is tried again and again.
  Lane lane = Lane::kBulk;
  // Writes are refused until this ends, so once one object has fitted, several go at a time.
  size_t crumbs = 1;
  bool tight = false;
  for (const uint64_t shortages = shortages_;
       filler_.crumbs() < WantedCrumbs() || filler_.bytes() < EnoughBytes();) {
    // It must not take back what the log has just been given.
    if (shortages != shortages_) co_return false;
    Status added = kOk;
    if (filler_.crumbs() < WantedCrumbs()) {
      added = co_await filler_.AddCrumbs(std::min(crumbs, WantedCrumbs() - filler_.crumbs()));
      crumbs = std::min(2 * crumbs, kHurriedCrumbs);
    } else if (lane == Lane::kBulk || tight) {
      added = co_await filler_.Add(PieceBytes(), std::exchange(lane, Lane::kClient), background_);
    } else {
      added = co_await Grow(EnoughBytes() - filler_.bytes(), /*hurried=*/true);
      // One piece may fit where several did not.
      tight = added.Is(ErrorCode::kFull);
      if (tight) continue;
    }
    if (added.Is(ErrorCode::kFull)) co_return false;
    CO_RETURN_IF_ERROR(added);
  }
  co_await filler_.ShrinkTo(shares().all());
  co_return true;
}

Task<Status> Reserve::Grow(uint64_t missing, bool hurried) {
  const uint64_t piece = PieceBytes();
  const Lane lane = hurried ? Lane::kClient : Lane::kBulk;
  const size_t most =
      std::clamp<size_t>(kHurriedTime / piece_time_, 1, hurried ? kHurriedUploads : 1);
  const Instant began = Now();
  TaskScope scope;
  std::vector<Future<Status>> uploads;
  while (uploads.size() < most && uploads.size() * piece < missing) {
    uploads.push_back(Start(scope, filler_.Add(piece, lane, background_)));
  }
  Status all = kOk;
  for (const Future<Status>& upload : uploads) {
    if (const Status added = co_await upload; !added.ok()) all = added;
  }
  piece_time_ = std::max<Duration>(Elapsed(began, Now()) / std::ssize(uploads), 1us);
  co_return all;
}

// A small reserve is in small pieces, so that it can be spent and measured finely.
uint64_t Reserve::PieceBytes() const {
  uint64_t bytes = std::max(filler_.bytes() / 8, tuning_.reserve_bytes / 16);
  // One piece must not take all the room that was spare when the store stopped being full.
  if (room() == Room::kScarce) bytes = std::min(bytes, shares().log / 8);
  return std::clamp<uint64_t>(bytes, 2, kMostFillerBytes);
}

}  // namespace varve
