#include "table/merging_cursor.h"

#include <utility>

#include "base/async.h"

namespace varve {
namespace {

// Keeps the cursors in a sorted list, not a heap. One run usually holds most of the rows, and its
// cursor then stays in front for the price of one comparison.
class MergingCursor final : public RowCursor {
 public:
  MergingCursor(std::vector<std::unique_ptr<RowCursor>> cursors, bool reverse)
      : cursors_(std::move(cursors)), reverse_(reverse) {
    for (const auto& cursor : cursors_) Enter(*cursor);
    Settle();
  }

  Task<Status> Load() override {
    const std::vector<RowCursor*> loading = std::exchange(waiting_, {});
    TaskScope scope;
    std::vector<Future<Status>> loads;
    loads.reserve(loading.size());
    for (RowCursor* cursor : loading) loads.push_back(Start(scope, cursor->Load()));
    for (const Future<Status>& load : loads) CO_RETURN_IF_ERROR(co_await load);
    for (RowCursor* cursor : loading) Enter(*cursor);
    Settle();
    co_return kOk;
  }

  void SkipTo(Timestamp ts) override {
    MoveThoseAfter(ts, [ts](RowCursor& cursor) { cursor.SkipTo(ts); });
  }

  void SkipOutside(const Period& period) override {
    MoveThoseAfter(StepOutside(period), [&](RowCursor& cursor) { cursor.SkipOutside(period); });
  }

 private:
  // Moves each cursor that is on a row of the current key later than `ts`.
  void MoveThoseAfter(Timestamp ts, auto move) {
    size_t passed = 1;
    while (passed < sorted_.size() && sorted_[passed]->row().ts > ts &&
           sorted_[passed]->row().key == row_.key) {
      ++passed;
    }
    while (passed-- > 0) {
      move(*sorted_[passed]);
      Place(passed);
    }
    Settle();
  }

  bool Precedes(const RowView& a, const RowView& b) const {
    const int order = a.key.compare(b.key);
    return order == 0 ? a.ts > b.ts : (order < 0) != reverse_;
  }

  void Enter(RowCursor& cursor) {
    sorted_.insert(sorted_.begin(), &cursor);
    Place(0);
  }

  // Moves one cursor back to its place, or out of the list. Those behind it must be in order.
  void Place(size_t index) {
    RowCursor* cursor = sorted_[index];
    if (cursor->waiting() || cursor->done()) {
      if (cursor->waiting()) waiting_.push_back(cursor);
      sorted_.erase(sorted_.begin() + static_cast<ptrdiff_t>(index));
      return;
    }
    for (++index; index < sorted_.size() && Precedes(sorted_[index]->row(), cursor->row());
         ++index) {
      std::swap(sorted_[index - 1], sorted_[index]);
    }
  }

  void Settle() {
    if (!waiting_.empty()) {
      state_ = State::kWaiting;
    } else if (sorted_.empty()) {
      state_ = State::kDone;
    } else {
      state_ = State::kOnRow;
      row_ = sorted_.front()->row();
    }
  }

  std::vector<std::unique_ptr<RowCursor>> cursors_;
  bool reverse_;
  std::vector<RowCursor*> sorted_;  // Those that are on a row.
  std::vector<RowCursor*> waiting_;
};

}  // namespace

std::unique_ptr<RowCursor> NewMergingCursor(std::vector<std::unique_ptr<RowCursor>> cursors,
                                            bool reverse) {
  return std::make_unique<MergingCursor>(std::move(cursors), reverse);
}

}  // namespace varve
