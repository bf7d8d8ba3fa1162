#include "admin/offline_tree.h"

#include "leader/jobs.h"

namespace varve {
namespace {

constexpr size_t kGenerationBytes = 128 * kMiB;

Job JobOn(const std::shared_ptr<const Checkpoint>& base) {
  return {base, base->manifest().closed_job_ticket};
}

ViewPtr ViewOf(std::shared_ptr<const Checkpoint> checkpoint) {
  const Cut& cut = checkpoint->manifest().cut;
  View view;
  view.generations = {std::make_shared<const Generation>(cut.time.ts)};
  view.state = std::make_shared<const ClusterState>(cut.state);
  view.applied = cut.time;
  view.checkpoint = std::move(checkpoint);
  return std::make_shared<const View>(std::move(view));
}

}  // namespace

Task<Status> TreeWriter::FlushIfFull() {
  if (generation_->bytes() < kGenerationBytes) co_return kOk;
  co_return co_await FlushAndCompact();
}

Task<Result<std::shared_ptr<const Checkpoint>>> TreeWriter::Finish() {
  CO_RETURN_IF_ERROR(co_await FlushAndCompact());
  co_return checkpoint_;
}

Task<Status> TreeWriter::FlushAndCompact() {
  const auto sealed = std::exchange(generation_, std::make_shared<Generation>(Timestamp{}));
  CO_ASSIGN_OR_RETURN(const TreeEdit flushed,
                      co_await Flush(JobOn(checkpoint_), {sealed}, checkpoint_->manifest().cut));
  Apply(flushed);
  while (NeedsCompaction(*checkpoint_)) {
    CO_ASSIGN_OR_RETURN(const TreeEdit compacted, co_await Compact(JobOn(checkpoint_)));
    Apply(compacted);
  }
  co_return kOk;
}

void TreeWriter::Apply(const TreeEdit& edit) {
  Manifest manifest = checkpoint_->manifest();
  ApplyEdit(edit, manifest.tree);
  checkpoint_ = std::make_shared<const Checkpoint>(checkpoint_->storage(), std::move(manifest));
}

TreeScan::TreeScan(std::shared_ptr<const Checkpoint> checkpoint, Timestamp ts, bool keys_only)
    : snapshot_(*Snapshot::At(ViewOf(std::move(checkpoint)), ts)),
      query_{.limit = kMaxPageRows, .keys_only = keys_only} {}

Task<Result<std::vector<PageRow>>> TreeScan::Next() {
  CO_ASSIGN_OR_RETURN(Page page, co_await snapshot_.Range(query_));
  done_ = !page.next;
  if (page.next) query_.range.lower = {*std::move(page.next), false};
  co_return std::move(page.rows);
}

}  // namespace varve
