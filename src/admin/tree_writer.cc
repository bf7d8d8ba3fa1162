#include "admin/tree_writer.h"

#include "compaction/jobs.h"

namespace varve {
namespace {

constexpr size_t kQueuedBatches = 3;

Job JobOn(const std::shared_ptr<const Checkpoint>& base) {
  // A tree with a value that cannot be read is no backup, and must not push out one that is.
  return {.base = base,
          .ticket = base->manifest().closed_job_ticket,
          .unreadable_value = UnreadableValue::kFailsTheJob};
}

}  // namespace

std::string_view RowBatch::Copy(std::string_view bytes) const {
  auto* copy = reinterpret_cast<char*>(copies->Allocate(bytes.size()));
  return {copy, bytes.copy(copy, bytes.size())};
}

// Takes the rows out of the queue.
class TreeWriter::Cursor final : public RowCursor {
 public:
  explicit Cursor(TreeWriter& writer) : writer_(writer) {}

  Task<Status> Load() override {
    std::deque<RowBatch>& queue = writer_.queue_;
    while (queue.empty() && !writer_.finishing_) co_await writer_.changed_.Wait();
    state_ = State::kDone;
    if (queue.empty()) co_return kOk;
    batch_ = std::move(queue.front());
    queue.pop_front();
    writer_.changed_.Notify();
    next_ = 0;
    NextKey();
    co_return kOk;
  }

  void SkipTo(Timestamp /*ts*/) override {
    state_ = next_ < batch_.rows.size() ? State::kOnRow : State::kWaiting;
    if (!waiting()) row_ = batch_.rows[next_++];
  }

 private:
  TreeWriter& writer_;
  RowBatch batch_;
  size_t next_ = 0;
};

TreeWriter::TreeWriter(const Storage& storage, Manifest manifest, Space space)
    : space_(space), checkpoint_(std::make_shared<const Checkpoint>(storage, std::move(manifest))) {
  thread_.Start("writer");
  thread_.Post([this] { thread_.tasks().Spawn(WriteRun()); });
}

Future<Status> TreeWriter::Add(RowBatch batch) {
  return RunOn(thread_,
               [this, batch = std::move(batch)]() mutable { return Enqueue(std::move(batch)); });
}

Future<Result<std::shared_ptr<const Checkpoint>>> TreeWriter::Finish(bool compacts) {
  return RunOn(thread_, [this, compacts] { return Finished(compacts); });
}

Task<Status> TreeWriter::Enqueue(RowBatch batch) {
  if (!batch.rows.empty()) queue_.push_back(std::move(batch));
  changed_.Notify();
  while (queue_.size() >= kQueuedBatches && !written_) co_await changed_.Wait();
  co_return written_.value_or(kOk);
}

Task<Result<std::shared_ptr<const Checkpoint>>> TreeWriter::Finished(bool compacts) {
  finishing_ = true;
  changed_.Notify();
  while (!written_) co_await changed_.Wait();
  CO_RETURN_IF_ERROR(*written_);
  // Releases up to 0.3.0 left what they could not move. It is read again.
  CO_RETURN_IF_ERROR(Apply(TreeEdit{.stop_draining = DrainHasStalled(*checkpoint_)}));
  while (compacts && NeedsCompaction(*checkpoint_)) {
    CO_RETURN_IF_ERROR(Apply(co_await Compact(JobOn(checkpoint_))));
  }
  co_return checkpoint_;
}

Task<> TreeWriter::WriteRun() {
  written_ = Apply(co_await FlushRows(JobOn(checkpoint_), space_, std::make_unique<Cursor>(*this),
                                      checkpoint_->manifest().cut));
  changed_.Notify();
}

Status TreeWriter::Apply(const Result<TreeEdit>& edit) {
  RETURN_IF_ERROR(edit);
  Manifest manifest = checkpoint_->manifest();
  ApplyEdit(*edit, manifest.tree);
  Storage storage = checkpoint_->storage();
  storage.tuning.blob_bytes = ScaledBlobBytes(storage.tuning, Extent::Of(manifest.tree));
  checkpoint_ = std::make_shared<const Checkpoint>(storage, std::move(manifest));
  return kOk;
}

}  // namespace varve
