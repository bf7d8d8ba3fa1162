#include "job_driver.h"

#include <algorithm>

#include "base/async.h"

namespace varve::bench {
namespace {

// The peak's pace, so that timestamps and tickets take as many bytes as they would.
constexpr Duration kTimeBetweenWrites = 40us;

// Notes the time since `since`, and starts the next.
void Lap(Instant& since, Duration& longest) {
  longest = std::max(longest, Elapsed(since, Now()));
  since = Now();
}

}  // namespace

Snapshot JobDriver::Latest() const {
  const View view{.checkpoint = checkpoint_,
                  .generations = {open_},
                  .state = std::make_shared<const ClusterState>(manifest().cut.state),
                  .applied = {now_}};
  return *Snapshot::At(std::make_shared<const View>(view), now_);
}

void JobDriver::Write(std::string_view key, RowKind kind, std::string_view payload) {
  now_ = now_ + kTimeBetweenWrites;
  open_->Add(Space::kRows, {key, now_, kind, payload});
}

Job JobDriver::NewJob() {
  now_ = now_ + 1us;
  return {checkpoint_, now_};
}

Task<Status> JobDriver::Cycle() {
  const Cut cut{.time = {now_},
                .state = {.horizon = horizons_.front(), .closed_blob_ticket = now_}};
  horizons_.pop_front();
  horizons_.push_back(now_);
  Instant since = Now();
  const auto next = std::make_shared<Generation>(now_);
  CO_ASSIGN_OR_RETURN(TreeEdit edit, co_await Flush(NewJob(), {std::exchange(open_, next)}, cut));
  Lap(since, longest_.flush);
  for (;;) {
    CO_ASSIGN_OR_RETURN(const bool more, co_await CommitAndPickUp(std::move(edit), cut));
    since = Now();
    CO_RETURN_IF_ERROR(co_await Sweep(checkpoint_));
    Lap(since, longest_.sweep);
    if (!more) co_return kOk;
    CO_ASSIGN_OR_RETURN(edit, co_await Compact(NewJob()));
    Lap(since, longest_.compaction);
  }
}

Task<Result<bool>> JobDriver::CommitAndPickUp(TreeEdit edit, Cut cut) {
  const Storage storage = checkpoint_->storage();
  Instant since = Now();
  Manifest next = manifest();
  next.ref.id = next.ref.id + 1;
  next.cut = std::move(cut);
  next.closed_job_ticket = now_;
  ApplyEdit(edit, next.tree);
  const Checkpoint committed(storage, std::move(next));
  CO_RETURN_IF_ERROR(co_await SaveManifest(storage, committed.manifest()));
  const bool more = NeedsCompaction(committed);
  Lap(since, longest_.commit);

  CO_ASSIGN_OR_RETURN(Manifest loaded, co_await LoadManifest(storage, committed.manifest().ref));
  auto adopted = std::make_shared<const Checkpoint>(storage, std::move(loaded));
  co_await adopted->Warm(*checkpoint_);
  checkpoint_ = std::move(adopted);
  Lap(since, longest_.pickup);
  co_return more;
}

}  // namespace varve::bench
