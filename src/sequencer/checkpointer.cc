#include "sequencer/checkpointer.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/hooks.h"
#include "compaction/new_samples.h"

namespace varve {
namespace {

Counter published("checkpoints_published", "Checkpoints that this node has committed as leader");
Counter failures("checkpoint_failures",
                 "Flushes, compactions and manifests that failed, and were tried again");

constexpr Duration kPaceInterval = 100ms;
constexpr Duration kBuildRetryPause = 2s;
constexpr Duration kReadBackPatience = 1s;
// After each delta that is read back, and again for each MiB of it.
constexpr Duration kReadBackPause = 1s;

Backoff RetryPauses() { return {50ms, 5s}; }
// Each try rewrites tables, and a value that is damaged for good fails them all.
Backoff RedrainPauses() { return {2s, 24h}; }

Task<Result<TreeEdit>> StopStalledDrain(Job job) {
  co_return TreeEdit{.stop_draining = DrainHasStalled(*job.base)};
}

struct Assessment {
  Backlog backlog;
  Backlog with_room;  // What is left of it once the store is not short of room.
  Outlook outlook;
};

Task<Assessment> Assess(CheckpointPtr checkpoint, Room room, uint64_t room_bytes) {
  const Manifest& manifest = checkpoint->manifest();
  const Backlog backlog = BacklogOf(*checkpoint, room);
  co_return Assessment{backlog,
                       room == Room::kShort ? BacklogOf(*checkpoint, Room::kScarce) : backlog,
                       {GarbageBytes(manifest.tree, manifest.cut.state),
                        Extent::Of(manifest.tree).stored(), room_bytes}};
}

// `cut` may be null. No job with a ticket before `oldest_open` is still running.
Task<Manifest> NextManifest(CheckpointPtr base, const TreeEdit& edit, const Cut* cut,
                            Timestamp oldest_open, RangeGoal goal) {
  Manifest manifest = base->manifest();
  manifest.ref = {manifest.ref.id + 1};
  if (cut != nullptr) manifest.cut = *cut;
  if (edit.ends_purge) manifest.last_purge = manifest.ref.id;
  std::optional<KeyHull>& large = manifest.keys_of_large_values;
  if (base->id() == CheckpointId{} && manifest.tree.blobs.empty()) large.emplace();
  if (large) large->Add(edit.keys_of_large_values);
  ApplyEdit(edit, manifest.tree);
  manifest.ranges = PlanRanges(manifest.tree, std::move(manifest.ranges), goal);
  manifest.closed_job_ticket = std::max(manifest.closed_job_ticket, oldest_open - 1us);
  co_return manifest;
}

Task<Result<CheckpointPtr>> Save(CheckpointPtr base, Manifest next) {
  CO_ASSIGN_OR_RETURN(Manifest saved, co_await SaveNextManifest(base->storage(), base->manifest(),
                                                                std::move(next)));
  co_return std::make_shared<const Checkpoint>(base->storage(), std::move(saved));
}

double FillBytesPerSecond(const Generation& generation, Timestamp until) {
  return static_cast<double>(generation.bytes()) / ((until - generation.after_ts()) / 1.0s);
}

// How fast the large values of a flush were written.
double BlobBytesPerSecond(const TreeEdit& flush, Duration span) {
  int64_t bytes = 0;
  for (const BlobEdit& blob : flush.blobs) bytes += blob.live_change;
  return static_cast<double>(bytes) / (span / 1.0s);
}

void Report(std::string_view what, const Error& error) {
  REACHED("checkpoint.job_failed");
  failures.Add();
  spdlog::warn("{} failed, and will be tried again: {}", what, error);
}

}  // namespace

Checkpointer::Checkpointer(const ViewCell& views, Options options)
    : views_(views), options_(std::move(options)) {
  tasks_.Spawn(Begin());
}

Checkpointer::~Checkpointer() {
  *cancelled_ = true;
  options_.on_allowance({});
}

Task<> Checkpointer::Begin() {
  // An older base could name tables that the last committed checkpoint has condemned.
  while (views_.Load()->checkpoint->id() != views_.Load()->committed_checkpoint.id) {
    REACHED("checkpoint.waits_for_pickup");
    co_await changed_.Wait();
  }
  // Work from a copy: holding the View's own would count as a reader, and delay collection.
  const CheckpointPtr adopted = views_.Load()->checkpoint;
  base_ = std::make_shared<const Checkpoint>(adopted->storage(), adopted->manifest());
  jobs_views_->Publish(views_.Load());
  options_.on_committed(base_);
  tasks_.Spawn(PaceLoop());
  tasks_.Spawn(FlushLoop());
  tasks_.Spawn(CompactLoop());
  tasks_.Spawn(RedrainLoop());
  tasks_.Spawn(ReadBackLoop());
}

void Checkpointer::Wake() {
  jobs_views_->Publish(views_.Load());
  changed_.Notify();
}

Task<> Checkpointer::FlushLoop() {
  for (Backoff backoff = RetryPauses();;) {
    while (!FlushIsDue() && !BuildIsDue()) {
      co_await (Now() < build_at_ ? changed_.Wait().OrAt(build_at_, {}) : changed_.Wait());
    }
    if (FlushIsDue()) {
      if (const Status done = co_await FlushSealed(); !done.ok()) {
        Report("a flush", done.error());
        co_await backoff.Wait();
        continue;
      }
      backoff = RetryPauses();
    }
    if (!BuildIsDue()) continue;
    if (const Status done = co_await TakeBuildStep(); !done.ok()) {
      Report("building an index", done.error());
      build_at_ = Now() + kBuildRetryPause;
    }
  }
}

bool Checkpointer::FlushIsDue() const {
  return views_.Load()->generations.size() > 1 && !MergesAreUrgent();
}

Task<Status> Checkpointer::FlushSealed() {
  ViewPtr view = views_.Load();
  const std::shared_ptr<const Cut> cut = view->last_cut;
  fill_bytes_per_second_ = FillBytesPerSecond(*view->generations.end()[-2], cut->time.ts);
  Work flush = [cut, tools = index_tools(),
                sealed = std::vector(view->generations.begin(), view->generations.end() - 1)](
                   Job job) { return FlushWithEntries(tools, std::move(job), sealed, *cut); };
  view.reset();
  flushing_since_ = Now();
  co_await options_.reserve->BeginJob(/*flush=*/true);
  const Status done = co_await RunJob(*options_.flush, std::move(flush), cut);
  flushing_since_.reset();
  co_return done;
}

// Each step adds a run, so it waits for merges long before flushes would have to.
bool Checkpointer::BuildIsDue() const {
  return IndexToBuild(*base_) != nullptr && Now() >= build_at_ &&
         options_.reserve->room() != Room::kShort &&
         base_->manifest().tree.entry_runs.size() <= 3 * base_->storage().tuning.runs / 2;
}

Task<Status> Checkpointer::TakeBuildStep() {
  co_await options_.reserve->BeginJob(/*flush=*/true);
  // Like a flush, it adds a run on top of whatever compaction has made meanwhile.
  co_return co_await RunJob(*options_.flush, std::bind_front(BuildIndexStep, index_tools()),
                            std::make_shared<const Cut>(base_->manifest().cut));
}

Task<> Checkpointer::CompactLoop() {
  Reserve& reserve = *options_.reserve;
  const auto facts = [&] { return std::tuple(base_->id(), reserve.room(), reserve.step_room()); };
  for (;;) {
    if (redrain_wanted_) {
      at_rest_ = false;
      co_await reserve.BeginJob(/*flush=*/false);
      std::ignore = co_await RunJob(*options_.compaction, StopStalledDrain, nullptr);
      redrain_wanted_ = false;
      changed_.Notify();
      continue;
    }
    // Planning takes milliseconds on a large tree, and fresh reads wait for this thread.
    const auto assessed = facts();
    auto assessing = RunOn(*options_.compaction,
                           std::bind_front(Assess, base_, reserve.room(), reserve.step_room()));
    const Assessment found = co_await assessing;
    at_rest_ = found.backlog.empty();
    setbacks_.Review(found.outlook);

    Backlog ready = found.backlog;
    if (errand_) ready[Chore::kPurge] += base_->storage().tuning.step_bytes;
    const bool had_errand = errand_.has_value();
    Instant retry_at = Instant::max();
    for (const Chore chore : kChores) {
      if (ready[chore] == 0 || setbacks_.retry_at(chore) <= Now()) continue;
      ready[chore] = 0;
      retry_at = std::min(retry_at, setbacks_.retry_at(chore));
    }
    ForecastStep(found.backlog, found.with_room);
    budget_.SetBacklog(ready);
    if (!ready.empty()) {
      const bool urgent = ready[Chore::kMerge] > 0 && MergesAreUrgent();
      co_await TakeStep(urgent ? Chore::kMerge : budget_.Next(), found.outlook);
      continue;
    }
    budget_.SetBacklog(found.backlog);
    while (!redrain_wanted_ && errand_.has_value() == had_errand && assessed == facts() &&
           Now() < retry_at) {
      co_await (at_rest_ && !had_errand ? changed_.Wait() : changed_.Wait().OrAt(retry_at, {}));
    }
  }
}

bool Checkpointer::MergesAreUrgent() const {
  // A damaged table may stop merges for good, but must not stop writes.
  return CompactionIsBehind(*base_) && !setbacks_.failing(Chore::kMerge) &&
         !options_.reserve->full();
}

void Checkpointer::ForecastStep(const Backlog& backlog, const Backlog& with_room) {
  options_.reserve->ExpectStep(std::ranges::any_of(kChores, [&](Chore chore) {
    if (!setbacks_.failing(chore)) return with_room[chore] > 0;
    return setbacks_.lacks_room(chore) && backlog[chore] > 0;
  }));
}

Task<> Checkpointer::TakeStep(Chore chore, Outlook outlook) {
  const Instant began = Now();
  co_await options_.reserve->BeginJob(/*flush=*/false);
  outlook.room_bytes = options_.reserve->step_room();
  std::optional<Errand> errand;
  if (chore == Chore::kPurge) errand.swap(errand_);
  Work step = [chore, work = errand ? errand->work : Work(Compact),
               retry = setbacks_.failing(chore),
               most_bytes = setbacks_.PlannedBytes(chore, outlook.room_bytes)](Job job) {
    job.chore = chore;
    job.retry = retry;
    job.most_bytes = most_bytes;
    return work(std::move(job));
  };
  const Status done = co_await RunJob(*options_.compaction, std::move(step), nullptr);
  if (errand) errand->done.Set(done);
  budget_.Charge(chore, Elapsed(began, Now()));
  if (done.ok()) {
    setbacks_.OnSuccess(chore);
  } else {
    setbacks_.OnFailure(chore, done.Is(ErrorCode::kFull), outlook, Now());
    Report("a compaction", done.error());
    changed_.Notify();
  }
}

Future<Status> Checkpointer::RunErrand(Work work) {
  errand_ = {std::move(work)};
  changed_.Notify();
  return errand_->done.future();
}

Task<> Checkpointer::RedrainLoop() {
  for (Backoff backoff = RedrainPauses();;) {
    for (; !DrainHasStalled(*base_); co_await changed_.Wait()) {
      // At rest, so the last try succeeded.
      if (at_rest_) backoff = RedrainPauses();
    }
    co_await backoff.Wait();
    redrain_wanted_ = DrainHasStalled(*base_);
    changed_.Notify();
    while (redrain_wanted_) co_await changed_.Wait();
  }
}

Task<Status> Checkpointer::RunJob(Executor& executor, Work work, std::shared_ptr<const Cut> cut) {
  Reserve& reserve = *options_.reserve;
  const Timestamp began = views_.Load()->applied_ts();
  const auto ticket = open_tickets_.insert(began);
  Job job{.base = base_,
          .ticket = began,
          .cancelled = cancelled_,
          .bytes_per_second = bytes_per_second_,
          .room = reserve.room(),
          .part_threads = options_.compressors,
          .delegate = options_.delegate};
  if (!cut) job.upload_lane = Lane::kCompaction;
  if (coming_ != nullptr) job.coming_sample_keys = coming_->new_sample_keys;
  if (fill_bytes_per_second_ > static_cast<double>(options_.tuning->hurry_bytes_per_second)) {
    REACHED("checkpoint.job_hurried");
    job.compressors = options_.compressors;
  }
  Result<TreeEdit> edit = co_await RunOn(
      executor, [work = std::move(work), job = std::move(job)] { return work(job); });
  if (edit.ok()) {
    if (!cut) {
      coming_ = &*edit;
      co_await CatchUpSamples(*edit);
    } else if (coming_ != nullptr) {
      coming_->overwritten.insert(edit->overwritten.begin(), edit->overwritten.end());
    }
    PAUSE_POINT("checkpoint.flushed");
    while (publishing_) co_await changed_.Wait();
  }
  open_tickets_.erase(ticket);
  if (edit.ok()) {
    if (cut && cut->time.ts > base_->cut_ts()) {
      blob_bytes_per_second_ = BlobBytesPerSecond(*edit, cut->time.ts - base_->cut_ts());
    }
    TreeEdit committed = std::exchange(*edit, {.new_sample_keys = edit->new_sample_keys});
    co_await Commit(std::move(committed), cut);
    if (!cut) coming_ = nullptr;
  } else if (edit.Is(ErrorCode::kFull)) {
    reserve.SetFull(true);
    if (!cut) reserve.ExpectStep(true);
    co_await Abandon(began);
  }
  reserve.EndJob(base_->id());
  CO_RETURN_IF_ERROR(edit);
  co_return kOk;
}

Task<> Checkpointer::CatchUpSamples(TreeEdit& edit) {
  ViewPtr view = views_.Load();
  for (const std::string& key : edit.new_sample_keys) {
    if (const std::optional<RowView> row = view->FindInIngest(Space::kRows, key, {})) {
      edit.overwritten.emplace(SampleHash(key), row->ts);
    }
  }
  const std::vector<Run>& runs = view->checkpoint->manifest().tree.row_runs;
  std::vector<Run> flushed(runs.begin(),
                           runs.end() - static_cast<ptrdiff_t>(edit.runs[Space::kRows].replaced));
  view.reset();
  if (flushed.empty() || edit.new_sample_keys.empty()) co_return;
  auto finding = RunOn(
      *options_.compaction,
      std::bind_front(FindOverwrites, base_->storage(), std::move(flushed), edit.new_sample_keys));
  const Overwrites found = co_await finding;
  edit.overwritten.insert(found.begin(), found.end());
}

Task<> Checkpointer::Abandon(Timestamp ticket) {
  REACHED("checkpoint.job_abandoned");
  // A manifest closes only the tickets before the applied timestamp.
  while (views_.Load()->applied_ts() == ticket) co_await Sleep(kPaceInterval);
  while (publishing_) co_await changed_.Wait();
  co_await Commit({}, nullptr);
}

Task<> Checkpointer::Commit(TreeEdit edit, std::shared_ptr<const Cut> cut) {
  publishing_ = true;
  // Old deltas have the first and last keys of tables that are gone.
  if (edit.ends_purge) nonce_ = Executor::Current().Random();
  const Timestamp oldest_open =
      open_tickets_.empty() ? views_.Load()->applied_ts() : *open_tickets_.begin();
  auto building = RunOn(*options_.flush, [base = base_, edit = std::move(edit), cut, oldest_open,
                                          goal = options_.range_goal()] {
    return NextManifest(base, edit, cut.get(), oldest_open, goal);
  });
  co_await Publish(co_await building);
  publishing_ = false;
  changed_.Notify();
}

Task<> Checkpointer::PaceLoop() {
  for (;; co_await Sleep(kPaceInterval)) {
    const Allowance allowance = budget_.Allow(MeasureDemand());
    base_->storage().store->PaceBulk(allowance.bytes_per_second);
    *bytes_per_second_ = allowance.bytes_per_second;
    options_.on_allowance(allowance);
  }
}

Demand Checkpointer::MeasureDemand() const {
  const ViewPtr view = views_.Load();
  const Tree& tree = base_->manifest().tree;
  // A load may have begun late in the sealed generation. The open one is measured over a little
  // more than its age, since it is not empty when it is new.
  const Generation& open = *view->generations.back();
  const double filling =
      static_cast<double>(std::max<uint64_t>(open.bytes(), open.sizes().in_blobs)) /
      ((view->applied_ts() + 500ms - open.after_ts()) / 1.0s);
  return {.inflow_bytes_per_second =
              std::max({filling, fill_bytes_per_second_, blob_bytes_per_second_}),
          .ingest_bytes = view->ingest_bytes(),
          .flush_intervals = 1.0 * Elapsed(flushing_since_.value_or(Now()), Now()) /
                             view->state->settings.checkpoint_interval,
          .runs_share = static_cast<double>(tree.most_runs()) /
                        static_cast<double>(base_->storage().tuning.runs),
          .needs_room = options_.reserve->holds_writers(),
          .awaited = base_->cut_ts() < options_.awaited_ts(),
          .building = IndexToBuild(*base_) != nullptr && Now() >= build_at_};
}

bool Checkpointer::BuildsOn(CheckpointRef delta) const {
  const Manifest& base = base_->manifest();
  return base.chain && base.ref.nonce == nonce_ && delta.nonce == nonce_ &&
         delta.id >= base.chain->first && delta.id <= base.ref.id;
}

Task<Result<size_t>> Checkpointer::CheckDelta(CheckpointRef delta) {
  auto reading = RunOn(*options_.flush, std::bind_front(ReadBackDelta, base_->storage(), delta));
  const Result<size_t> read = co_await reading;
  if ((read.Is(ErrorCode::kNotFound) || read.Is(ErrorCode::kCorrupt)) && BuildsOn(delta)) {
    spdlog::warn("the next checkpoint will be saved whole, since {}", read.error().message);
    nonce_ = Executor::Current().Random();
  }
  co_return read;
}

Task<> Checkpointer::ReadBackLoop() {
  for (CheckpointRef next;; next.id = next.id + 1) {
    while (!BuildsOn(base_->manifest().ref)) co_await changed_.Wait();
    if (!BuildsOn(next)) next = {base_->manifest().chain->first, nonce_};
    const Result<size_t> bytes = co_await CheckDelta(next);
    co_await Sleep(kReadBackPause * static_cast<int64_t>(1 + (bytes.ok() ? *bytes / kMiB : 0)));
  }
}

Task<> Checkpointer::Publish(Manifest manifest) {
  if (const CheckpointRef last = base_->manifest().ref; BuildsOn(last)) {
    std::ignore = co_await Within(Now() + kReadBackPatience, CheckDelta(last));
  }
  manifest.ref.nonce = nonce_;
  const auto next = std::make_shared<const Manifest>(std::move(manifest));
  CheckpointPtr checkpoint;
  for (Backoff backoff = RetryPauses();; co_await backoff.Wait()) {
    const Result<CheckpointPtr> saved =
        co_await RunOn(*options_.flush, [base = base_, next] { return Save(base, *next); });
    if (saved.ok()) {
      checkpoint = *saved;
      break;
    }
    if (saved.Is(ErrorCode::kFull)) {
      co_await options_.reserve->MakeRoom(Extent::Of(next->tree).manifest);
    } else {
      Report("saving a manifest", saved.error());
    }
  }
  PAUSE_POINT("checkpoint.manifest_saved");
  options_.announce(checkpoint);
  while (views_.Load()->checkpoint->id() < checkpoint->id()) co_await changed_.Wait();
  base_ = checkpoint;
  published.Add();
  PAUSE_POINT("checkpoint.committed");
  options_.on_committed(checkpoint);
}

}  // namespace varve
