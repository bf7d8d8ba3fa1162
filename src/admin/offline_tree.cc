#include "admin/offline_tree.h"

#include "table/merging_cursor.h"
#include "table/run_cursor.h"

namespace varve {
namespace {

using Test = bool (*)(const RowView& row, Timestamp ts);

class StateCursor final : public RowCursor {
 public:
  StateCursor(std::unique_ptr<RowCursor> versions, Timestamp ts, Test counts)
      : versions_(std::move(versions)), ts_(ts), counts_(counts) {
    Settle();
  }

  Task<Status> Load() override {
    for (; waiting(); Settle()) CO_RETURN_IF_ERROR(co_await versions_->Load());
    co_return kOk;
  }

  void SkipTo(Timestamp /*ts*/) override {
    versions_->NextKey();
    Settle();
  }

 private:
  void Settle() {
    while (!versions_->waiting() && !versions_->done()) {
      row_ = versions_->row();
      if (counts_(row_, ts_)) {
        state_ = State::kOnRow;
        return;
      }
      row_.ts > ts_ ? versions_->SkipTo(ts_) : versions_->NextKey();
    }
    state_ = versions_->done() ? State::kDone : State::kWaiting;
  }

  std::unique_ptr<RowCursor> versions_;
  Timestamp ts_;
  Test counts_;
};

std::unique_ptr<RowCursor> NewCursor(const Checkpoint& checkpoint, Timestamp ts, bool keys_only,
                                     const CursorStart& start, Test counts) {
  std::vector<std::unique_ptr<RowCursor>> cursors;
  for (const Run& run : checkpoint.manifest().tree.row_runs) {
    cursors.push_back(
        NewRunCursor(checkpoint.storage(), run.tables, start, {.keys_only = keys_only, .at = ts}));
  }
  return std::make_unique<StateCursor>(NewMergingCursor(std::move(cursors)), ts, counts);
}

}  // namespace

std::unique_ptr<RowCursor> NewStateCursor(const Checkpoint& checkpoint, Timestamp ts,
                                          bool keys_only, const CursorStart& start) {
  return NewCursor(checkpoint, ts, keys_only, start, PresentAt);
}

std::unique_ptr<RowCursor> NewStoredCursor(const Checkpoint& checkpoint, Timestamp ts,
                                           bool keys_only, const CursorStart& start) {
  return NewCursor(checkpoint, ts, keys_only, start, StoredAt);
}

}  // namespace varve
