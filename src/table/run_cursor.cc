#include "table/run_cursor.h"

#include <algorithm>
#include <array>

#include <boost/container/static_vector.hpp>

#include "base/hooks.h"
#include "table/block_reader.h"
#include "table/summary.h"

namespace varve {
namespace {

// A move within a data block is a step. Any other sets a target and seeks it from the root, through
// blocks that the readers usually still hold. So a seek that has to wait can simply start again.
class RunCursor final : public RowCursor {
 public:
  RunCursor(const Storage& storage, std::span<const TableInfo> tables, const CursorStart& start,
            TableReadOptions options);

  Task<Status> Load() override;
  void SkipTo(Timestamp ts) override;
  void SkipOutside(const Period& period) override;

 private:
  enum Level : uint8_t { kRoot, kIndex, kData, kLevels };
  enum class Descent : uint8_t { kFound, kPastTable, kStopped };

  const TableInfo& table() const { return *table_; }
  const Block& block(size_t level) const { return readers_[level].block(); }

  const TableInfo* NextTable() const;
  bool IsPastStop(const TableInfo& table) const;
  void LeaveTable();
  void Step(Timestamp ts);
  bool StepBack();
  void Seek();
  bool Leap();
  Descent LeapInTable();
  void TargetEdge();
  void SeekForward();
  void SeekBackward();
  bool ChooseTable();
  Descent Descend(Timestamp ts);
  void Locate(size_t level, Timestamp ts);
  void AnnounceNextBlocks();
  Descent Fail(Error error);
  bool TargetPreviousKey();
  void LandOn(size_t entry);
  uint64_t ReadAheadLimit() const;

  std::span<const TableInfo> tables_;  // Those that are not yet behind the cursor.
  const TableInfo* table_ = nullptr;
  bool reverse_;
  TableReadOptions options_;
  std::array<BlockReader, kLevels> readers_;
  std::array<size_t, kLevels> entries_ = {};
  BlockReader summary_reader_;
  size_t skip_interval_;
  size_t rows_outside_ = 0;  // How many calls of SkipOutside there have been in a row.

  // The target of a seek. On a row, `key_` is that row's.
  std::string key_;
  Timestamp ts_;
  // If set, the seek first moves its target past the sections that lie outside this.
  std::optional<Period> leap_;
  std::string leap_edge_;

  // Why the cursor is waiting.
  size_t missing_level_ = kRoot;  // kLevels stands for the summary.
  std::optional<Error> error_;
};

RunCursor::RunCursor(const Storage& storage, std::span<const TableInfo> tables,
                     const CursorStart& start, TableReadOptions options)
    : tables_(tables),
      reverse_(start.reverse),
      options_(std::move(options)),
      readers_{{{storage, {.lane = options_.lane}},
                {storage,
                 {.lane = options_.lane,
                  .read_ahead_bytes = options_.lane == Lane::kBulk ? options_.read_ahead_bytes : 0,
                  .reverse = reverse_,
                  .scan = options_.scan,
                  .blocks = ReadAhead::Blocks::kIndex}},
                {storage,
                 {.lane = options_.lane,
                  .read_ahead_bytes = options_.read_ahead_bytes,
                  .reverse = reverse_,
                  .needs_tail = !options_.keys_only,
                  .reservation = options_.reservation,
                  .scan = options_.scan,
                  .lead_bytes = options_.lead_bytes}}}},
      summary_reader_(storage, {.lane = options_.lane, .needs_tail = true}),
      skip_interval_(storage.tuning.skip_interval()),
      ts_(start.key ? start.ts : Timestamp::Max()) {
  if (start.key) {
    key_ = *start.key;
    const auto first_above = std::ranges::partition_point(tables, [this](const TableInfo& table) {
      return reverse_ ? table.first_key <= key_ : table.last_key < key_;
    });
    tables_ =
        reverse_ ? std::span(tables.begin(), first_above) : std::span(first_above, tables.end());
  } else if (reverse_ && !tables.empty()) {
    key_ = tables.back().last_key;
  }
  Seek();
}

Task<Status> RunCursor::Load() {
  while (waiting()) {
    if (error_) co_return *error_;
    BlockReader& reader = missing_level_ == kLevels ? summary_reader_ : readers_[missing_level_];
    const Status fetched = co_await reader.Fetch(ReadAheadLimit());
    if (fetched.Is(ErrorCode::kNotFound) && PLANTED_BUG("missing_table_is_absent")) {
      LeaveTable();
    } else if (!fetched.ok()) {
      co_return fetched;
    } else if (const TableInfo* next = NextTable(); next != nullptr && missing_level_ == kData) {
      co_await reader.Approach(*next);
    }
    Seek();
  }
  co_return kOk;
}

void RunCursor::SkipTo(Timestamp ts) {
  rows_outside_ = 0;
  Step(ts);
}

void RunCursor::SkipOutside(const Period& period) {
  if (++rows_outside_ % skip_interval_ != 0) return Step(StepOutside(period));
  ts_ = StepOutside(period);
  leap_ = period;
  if (period.edge) leap_->edge = leap_edge_.assign(*period.edge);
  Seek();
}

void RunCursor::Step(Timestamp ts) {
  const Block& data = block(kData);
  const size_t entry = entries_[kData];
  size_t next = entry + 1;
  if (next < data.count() && data.ts(next) > ts && data.SameKey(entry, next)) {
    next = data.LowerBound(key_, ts);
  }
  if (next < data.count() && (!reverse_ || data.SameKey(entry, next))) return LandOn(next);

  const bool key_is_over = next < data.count() || ts <= Timestamp{};
  if (reverse_ && key_is_over && StepBack()) return;
  ts_ = key_is_over ? Timestamp{} : ts;
  Seek();
}

// Moves to the previous key, if all of its rows are surely in this data block.
bool RunCursor::StepBack() {
  const size_t first = block(kData).FirstOfKey(entries_[kData]);
  const size_t previous = first == 0 ? 0 : block(kData).FirstOfKey(first - 1);
  if (previous > 0) LandOn(previous);
  return previous > 0;
}

void RunCursor::Seek() {
  state_ = State::kWaiting;
  if (leap_ && !Leap()) return;
  leap_.reset();
  reverse_ ? SeekBackward() : SeekForward();
}

// Moves the target to the first section that meets the period, or to the edge if that is nearer.
// False if it has to wait.
bool RunCursor::Leap() {
  const auto is_past_edge = [this](std::string_view key) {
    return leap_->edge && IsPastEdge(key, *leap_->edge, reverse_);
  };
  for (; ChooseTable(); LeaveTable()) {
    if (is_past_edge(reverse_ ? table().last_key : table().first_key)) break;
    const Descent descent = LeapInTable();
    if (descent == Descent::kStopped) return false;
    if (descent == Descent::kFound) {
      if (is_past_edge(key_)) TargetEdge();
      break;
    }
    if (is_past_edge(reverse_ ? table().first_key : table().last_key)) {
      TargetEdge();
      break;
    }
  }
  return true;
}

RunCursor::Descent RunCursor::LeapInTable() {
  // Older rows of its key are still to come, so leaving it would lose those.
  if (reverse_ && table_ != &tables_.back()) return Descent::kFound;
  if (!leap_->Meets(table().oldest_ts, table().newest_ts)) return Descent::kPastTable;
  missing_level_ = kRoot;
  if (!readers_[kRoot].MoveTo(RootPiece(table()))) return Descent::kStopped;
  const Result<Piece> piece = SummaryPiece(table(), block(kRoot));
  if (!piece.ok()) return Fail(piece.error());
  if (piece->size == 0) return Descent::kFound;
  missing_level_ = kLevels;
  if (!summary_reader_.MoveTo(*piece)) return Descent::kStopped;
  const Result<Summary> summary = Summary::Of(*piece, summary_reader_.block());
  if (!summary.ok()) return Fail(summary.error());

  const size_t first = summary->SectionOf(key_);
  for (size_t section = first; section < summary->sections(); reverse_ ? --section : ++section) {
    if (!leap_->Meets(summary->oldest_ts(section), summary->newest_ts(section))) continue;
    if (section != first) {
      REACHED("table.sections_skipped");
      summary->CopyLastKey(reverse_ ? section : section - 1, key_);
      ts_ = reverse_ ? Timestamp::Max() : Timestamp{};
    }
    return Descent::kFound;
  }
  return Descent::kPastTable;
}

void RunCursor::TargetEdge() {
  key_ = *leap_->edge;
  ts_ = reverse_ ? Timestamp{} : Timestamp::Max();
}

void RunCursor::SeekForward() {
  for (; ChooseTable(); LeaveTable()) {
    const Descent descent = Descend(ts_);
    if (descent == Descent::kFound) LandOn(entries_[kData]);
    if (descent != Descent::kPastTable) return;
  }
}

// A target timestamp of zero means the key before the target key.
void RunCursor::SeekBackward() {
  while (ChooseTable()) {
    if (table().last_key < key_) {
      key_ = table().last_key;
      ts_ = Timestamp::Max();
    }
    const bool wants_previous = ts_ <= Timestamp{};
    const Descent descent = Descend(wants_previous ? Timestamp::Max() : ts_);
    if (descent == Descent::kStopped) return;
    if (wants_previous) {
      if (descent == Descent::kPastTable || !TargetPreviousKey()) LeaveTable();
    } else if (descent == Descent::kFound && block(kData).HasKey(entries_[kData], key_)) {
      return LandOn(entries_[kData]);
    } else {
      ts_ = Timestamp{};
    }
  }
}

// The table after this one, if it may have rows to give.
const TableInfo* RunCursor::NextTable() const {
  if (tables_.size() < 2) return nullptr;
  const TableInfo& next = tables_[reverse_ ? tables_.size() - 2 : 1];
  return IsPastStop(next) || next.oldest_ts > options_.at ? nullptr : &next;
}

bool RunCursor::IsPastStop(const TableInfo& table) const {
  const std::optional<std::string>& stop = options_.stop_key;
  return stop && (reverse_ ? table.last_key < *stop : table.first_key > *stop);
}

void RunCursor::LeaveTable() {
  tables_ = tables_.subspan(reverse_ ? 0 : 1, tables_.size() - 1);
  entries_ = {};
}

// Leaves the tables that have nothing to give. False, and done, if none is left.
bool RunCursor::ChooseTable() {
  for (; !tables_.empty(); LeaveTable()) {
    table_ = reverse_ ? &tables_.back() : &tables_.front();
    if (IsPastStop(table())) break;
    if (!reverse_ && EndsBefore(table(), key_, ts_)) continue;
    // Of the tables that share a key, the first is wanted first in either direction.
    if (reverse_ && tables_.size() > 1 && table_[-1].last_key == table().last_key) {
      const std::string& key = table().last_key;
      const Timestamp ts = std::min(key == key_ ? ts_ : Timestamp::Max(), options_.at);
      if (table().oldest_ts > ts) continue;
      table_ = &*std::ranges::partition_point(
          tables_, [&](const TableInfo& other) { return EndsBefore(other, key, ts); });
    }
    if (table().oldest_ts <= options_.at) return true;
    REACHED("table.too_new_to_scan");
  }
  state_ = State::kDone;
  return false;
}

// Sets `entries_` to the path to this table's first row at or after (key_, ts).
RunCursor::Descent RunCursor::Descend(Timestamp ts) {
  Piece piece = RootPiece(table());
  for (size_t level = kRoot;; ++level) {
    if (!readers_[level].MoveTo(piece)) {
      missing_level_ = level;
      return Descent::kStopped;
    }
    Locate(level, ts);
    if (entries_[level] == block(level).count()) {
      if (level == kRoot) return Descent::kPastTable;
      return Fail(DamagedBlock(piece, "ends before its index says"));
    }
    if (level == kData) break;
    const Result<Piece> child = ChildPiece(table(), block(level), entries_[level]);
    if (!child.ok()) return Fail(child.error());
    piece = *child;
  }
  return block(kData).holds_rows() ? Descent::kFound
                                   : Fail(DamagedBlock(piece, "is not a data block"));
}

// Going forward, the target is never before the path, and is most often the next block's first row.
void RunCursor::Locate(size_t level, Timestamp ts) {
  const size_t entry = reverse_ ? block(level).LowerBound(key_, ts)
                                : block(level).LowerBoundFrom(entries_[level], key_, ts);
  if (std::exchange(entries_[level], entry) == entry) return;
  std::fill(entries_.begin() + static_cast<ptrdiff_t>(level) + 1, entries_.end(), 0);
  if (level == kIndex) AnnounceNextBlocks();
}

void RunCursor::AnnounceNextBlocks() {
  boost::container::static_vector<Piece, BlockReader::kExpectedBlocks> pieces;
  for (size_t entry = entries_[kIndex]; pieces.size() < pieces.capacity();) {
    entry = reverse_ ? entry - 1 : entry + 1;
    if (entry >= block(kIndex).count()) break;
    pieces.push_back(
        TablePiece(table(), block(kIndex).offset(entry), block(kIndex).offset(entry + 1)));
  }
  readers_[kData].Expect({pieces.data(), pieces.size()});
}

// The cursor stays waiting, and Load gives the error.
RunCursor::Descent RunCursor::Fail(Error error) {
  error_ = std::move(error);
  return Descent::kStopped;
}

// Targets the key of the row before the path. Indexes hold each block's last key, so that takes no
// other block. False at the start of the table.
bool RunCursor::TargetPreviousKey() {
  for (size_t level = kLevels; level-- > 0;) {
    if (entries_[level] == 0) continue;
    block(level).CopyKey(entries_[level] - 1, key_);
    ts_ = Timestamp::Max();
    return true;
  }
  return false;
}

void RunCursor::LandOn(size_t entry) {
  const Block& data = block(kData);
  entries_[kData] = entry;
  data.CopyKey(entry, key_);
  const RowKind kind = data.kind(entry);
  row_ = {key_, data.ts(entry), kind,
          options_.keys_only && !HasHeader(kind) ? std::string_view() : data.Payload(entry)};
  state_ = State::kOnRow;
}

// The furthest byte in the cursor's direction that can hold a wanted block of the missing level.
uint64_t RunCursor::ReadAheadLimit() const {
  if (missing_level_ == kRoot || missing_level_ == kLevels) return 0;
  const uint64_t data_end = std::min(block(kRoot).offset(0), table().size);
  if (missing_level_ == kIndex) return reverse_ ? data_end : RootPiece(table()).offset;

  const Block& index = block(kIndex);
  if (options_.stop_key && reverse_) {
    const size_t last = index.LowerBound(*options_.stop_key, Timestamp::Max());
    if (last > 0) return index.offset(last);
  } else if (options_.stop_key) {
    const size_t last = index.LowerBound(*options_.stop_key, Timestamp{});
    if (last < index.count()) return std::min(index.offset(last + 1), data_end);
  }
  return reverse_ ? 0 : data_end;
}

}  // namespace

std::unique_ptr<RowCursor> NewRunCursor(const Storage& storage, std::span<const TableInfo> tables,
                                        const CursorStart& start, TableReadOptions options) {
  return std::make_unique<RunCursor>(storage, tables, start, std::move(options));
}

}  // namespace varve
