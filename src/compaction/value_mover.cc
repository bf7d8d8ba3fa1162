#include "compaction/value_mover.h"

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/codec.h"
#include "base/counter.h"
#include "base/hooks.h"
#include "compaction/fetch_values.h"

namespace varve {
namespace {

Counter rewritten_bytes("blob_rewritten_bytes", "Bytes of blobs that compaction wrote");

constexpr size_t kTurnRows = 1024;
// Merges wait for a step to end, and soon flushes and writes do too. Small values cost a request
// each, so their bytes do not say how long they take.
constexpr Duration kFetchingInAStep = 3s;
// A value that is left behind keeps all of its draining blob, so a passing outage is waited out.
constexpr Duration kDrainPatience = 1min;

}  // namespace

ValueMover::ValueMover(Uploader& uploader, BlobLedger& ledger, const std::vector<BlobInfo>& blobs,
                       UnreadableValue unreadable)
    : uploader_(uploader),
      ledger_(ledger),
      tuning_(uploader.storage().tuning),
      unreadable_(unreadable) {
  for (const BlobInfo& blob : blobs) {
    if (blob.draining) draining_.insert(blob.id);
  }
}

Result<ValueMover::Move> ValueMover::Choose(const RowView& row) {
  uint64_t size = row.body().size();
  Move move = Move::kToNewBlob;
  if (IsPointer(row.kind)) {
    ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(row.body()));
    size = pointer.value_size;
    // The reserve has no room for a second copy of every small value.
    if (!tuning_.IsLarge(size) && uploader_.room() != Room::kShort) {
      move = Move::kIntoRow;
    } else if (!draining_.contains(pointer.blob)) {
      return Move::kNone;
    } else if (repacked_bytes_ >= tuning_.step_bytes || fetched_for_ >= kFetchingInAStep) {
      return Move::kInLaterStep;
    }
  } else if (!tuning_.IsLarge(size)) {
    return Move::kNone;
  }
  moving_bytes_ += StoredValueSize(size);
  return move;
}

Status ValueMover::Add(const RowView& row, RunWriter& writer) {
  ASSIGN_OR_RETURN(const Move move, Choose(row));
  if (moving_bytes_ == 0) {
    writer.Add(row, /*due=*/move == Move::kInLaterStep);
  } else {
    held_.push_back({std::string(row.key), row.ts, row.kind, std::string(row.header()),
                     std::string(row.body()), move});
    held_bytes_ += sizeof(HeldRow) + row.key.size() + row.payload.size();
  }
  return kOk;
}

bool ValueMover::full() const {
  return moving_bytes_ >= tuning_.blob_bytes || held_bytes_ >= 2 * tuning_.blob_bytes;
}

Task<Status> ValueMover::Release(RunWriter& writer) {
  const Instant began = Now();
  CO_RETURN_IF_ERROR(co_await Fetch());
  fetched_for_ += Elapsed(began, Now());
  CO_RETURN_IF_ERROR(co_await Repack());
  size_t written = 0;
  for (HeldRow& row : std::exchange(held_, {})) {
    const std::string payload = PayloadOf(row.header, std::move(row.body));
    writer.Add({row.key, row.ts, row.kind, payload}, /*due=*/row.move == Move::kInLaterStep);
    if (++written % kTurnRows == 0) co_await Yield();
  }
  held_bytes_ = moving_bytes_ = 0;
  co_return kOk;
}

Task<Status> ValueMover::Fetch() {
  std::vector<HeldRow*> rows;
  std::vector<BlobPointer> pointers;
  for (HeldRow& row : held_) {
    if (!IsPointer(row.kind) || !row.moves()) continue;
    rows.push_back(&row);
    pointers.push_back(*DecodeBlobPointer(row.body));
  }
  const Instant deadline = draining_.empty() ? kLongAgo : Now() + kDrainPatience;
  std::vector<Result<std::string>> values =
      co_await FetchValues(uploader_.storage(), pointers, deadline);
  bool warned = false;
  for (size_t i = 0; i < rows.size(); ++i) {
    HeldRow& row = *rows[i];
    if (values[i].ok()) {
      if (row.move == Move::kIntoRow) REACHED("blob.value_moved_into_row");
      ledger_.Remove(pointers[i]);
      row.kind = KindOf(row.header, /*is_pointer=*/false);
      row.body = *std::move(values[i]);
    } else if (unreadable_ == UnreadableValue::kFailsTheJob) {
      co_return MakeError(values[i].error().code, "cannot read the stored value of {}: {}",
                          Quoted(row.key), values[i].error().message);
    } else {
      REACHED("blob.unreadable_value_left");
      if (!std::exchange(warned, true)) {
        spdlog::warn("cannot move the value of {}: {}", Quoted(row.key), values[i].error().message);
      }
      row.move = Move::kNone;
    }
  }
  co_return kOk;
}

Task<Status> ValueMover::Repack() {
  uint64_t size = kBlobHeaderBytes;
  for (const HeldRow& row : held_) {
    if (row.move == Move::kToNewBlob) size += StoredValueSize(row.body.size());
  }
  if (size == kBlobHeaderBytes) co_return kOk;

  REACHED("blob.repacked");
  const ObjectId id = uploader_.NewId();
  BlobBuilder builder(uploader_.storage().sealer(), id, size);
  for (HeldRow& row : held_) {
    if (row.move != Move::kToNewBlob) continue;
    const BlobPointer pointer = builder.Add(std::exchange(row.body, {}));
    ledger_.AddRepacked(pointer);
    row.kind = KindOf(row.header, /*is_pointer=*/true);
    EncodeTo(row.body, pointer);
    co_await Yield();
  }
  repacked_bytes_ += size;
  rewritten_bytes.Add(size);
  co_return co_await uploader_.Begin(ObjectKind::kBlob, id, std::move(builder).Finish());
}

}  // namespace varve
