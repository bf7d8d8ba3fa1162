#include "compaction/purge_plan.h"

#include <algorithm>
#include <span>
#include <string_view>
#include <vector>

#include "compaction/blob_plan.h"
#include "compaction/row_sampler.h"
#include "compaction/stack.h"

namespace varve {
namespace {

// The share of the tables, and of the whole store, that may be dead.
constexpr double kWastedShare = 0.2;
// Beside large values the tables are tiny, so this keeps purges from following every flush. A whole
// table of dead rows is always enough.
constexpr double kLeastDeadShareOfStore = 0.02;

// What purging would free.
struct Garbage {
  double rows = 0;
  double values = 0;  // In blobs.
};

Garbage GarbageIn(std::span<const TableInfo> tables, Timestamp horizon) {
  Garbage garbage;
  for (const TableInfo& table : tables) {
    const double share = DeadShare(table, horizon);
    garbage.rows += share * static_cast<double>(table.size);
    garbage.values += share * static_cast<double>(table.blob_bytes);
  }
  return garbage;
}

struct Goal {
  // Whether dead values count as a gain.
  bool values = false;
  // The least gain for each byte of the tables that are read, and of the values that they point to.
  double for_tables = 0;
  double for_values = 0;
  // The dead rows that must go before it is met, in bytes.
  double excess = 0;
};

// Tables and blobs are judged apart. Otherwise dead values would bring rows due that have nothing
// to do with them, and live ones would hide any number of dead rows.
std::vector<Goal> GoalsFor(const Tree& tree, Timestamp horizon, const StorageTuning& tuning,
                           Room room) {
  Garbage garbage;
  bool quiet = true;
  for (const Run& run : tree.row_runs) {
    const Garbage more = GarbageIn(run.tables, horizon);
    garbage = {garbage.rows + more.rows, garbage.values + more.values};
    for (const TableInfo& table : run.tables) quiet &= table.newest_ts <= horizon;
  }
  if (garbage.rows == 0) return {};
  if (room == Room::kShort) return {{.values = true}};

  const Extent extent = Extent::Of(tree);
  const auto tables = static_cast<double>(extent.row_tables);
  const double store = tables + static_cast<double>(extent.blobs);
  double wasted = garbage.rows + garbage.values;
  for (const BlobInfo& blob : tree.blobs) wasted += static_cast<double>(DeadBytes(blob));

  std::vector<Goal> goals;
  if (wasted > kWastedShare * store && garbage.values > kLeastDeadShareOfStore * store) {
    goals.push_back({.values = true, .for_tables = kWastedShare});
  }
  const double least_rows =
      std::min(kLeastDeadShareOfStore * store, static_cast<double>(tuning.table_bytes));
  const double excess = garbage.rows - std::max(kWastedShare * tables, least_rows);
  if (excess > 0) goals.push_back({.excess = excess});
  // Once writes have stopped, no range gets cheaper by waiting.
  if (quiet) {
    goals.push_back({.values = true, .for_tables = kWastedShare, .for_values = kWastedShare});
  }
  return goals;
}

// The keys after one table's last, in any run, up to the next such key.
struct Cell {
  std::string_view last_key;
  // The sizes of the tables that begin here, and of those that come in from the cell before.
  uint64_t beginning_bytes = 0;
  uint64_t entering_bytes = 0;
  // Whether any of those is above the last run.
  bool has_upper = false;
  // Each table's are taken to lie evenly over its cells.
  Garbage garbage;
  double value_bytes = 0;
};

void Spread(const Stack& stack, bool upper, Timestamp horizon, std::vector<Cell>& cells) {
  const auto cell_of = [&](std::string_view key) {
    return std::ranges::lower_bound(cells, key, {}, &Cell::last_key);
  };
  std::span<Cell> own(cell_of(stack.first_key()), cell_of(stack.last_key()) + 1);
  for (Cell& cell : own) {
    (&cell == own.data() ? cell.beginning_bytes : cell.entering_bytes) += stack.size;
    cell.has_upper |= upper;
  }
  // What overwrote the last run's rows is above them. A purge of the rest of a table would change
  // nothing, and be chosen again.
  if (own.size() > 1 && !own.back().has_upper) own = own.first(own.size() - 1);
  const Garbage garbage = GarbageIn(stack.tables, horizon);
  const double share = 1 / static_cast<double>(own.size());
  for (Cell& cell : own) {
    cell.garbage.rows += share * garbage.rows;
    cell.garbage.values += share * garbage.values;
    cell.value_bytes += share * static_cast<double>(stack.blob_bytes);
  }
}

std::vector<Cell> CellsOf(std::span<const Run> runs, Timestamp horizon) {
  std::vector<Cell> cells;
  for (const Run& run : runs) {
    for (const TableInfo& table : run.tables) cells.push_back({table.last_key});
  }
  std::ranges::sort(cells, {}, &Cell::last_key);
  cells.erase(std::ranges::unique(cells, {}, &Cell::last_key).begin(), cells.end());
  for (const Run& run : runs) {
    for (const Stack& stack : StacksOf(run)) Spread(stack, &run != &runs.back(), horizon, cells);
  }
  return cells;
}

std::optional<Slice> BestSlice(const std::vector<Cell>& cells, Goal goal, uint64_t most_read,
                               uint64_t most_written, const StorageTuning& tuning) {
  std::optional<Slice> best;
  double best_score = 0;
  for (size_t first = 0; first < cells.size(); ++first) {
    uint64_t bytes = cells[first].entering_bytes;
    double gain = 0;
    double dead_rows = 0;
    double value_bytes = 0;
    for (size_t last = first; last < cells.size(); ++last) {
      bytes += cells[last].beginning_bytes;
      if (bytes > most_read && last > first) break;
      dead_rows += cells[last].garbage.rows;
      gain += cells[last].garbage.rows + (goal.values ? cells[last].garbage.values : 0);
      value_bytes += cells[last].value_bytes;
      if (gain <= (goal.for_tables * static_cast<double>(bytes)) + (goal.for_values * value_bytes))
        continue;
      const double room_left =
          static_cast<double>(most_written) + dead_rows - static_cast<double>(bytes);
      // Each step also costs every node a pickup, which counts as one more table.
      const double score =
          room_left < 0 ? room_left : gain / static_cast<double>(bytes + tuning.table_bytes);
      if (best && score <= best_score) continue;
      best_score = score;
      best = {first == 0 ? "" : KeyAfter(cells[first - 1].last_key),
              std::string(cells[last].last_key)};
    }
  }
  return best;
}

}  // namespace

std::optional<Purge> NextPurge(const Tree& tree, Timestamp horizon, const StorageTuning& tuning,
                               Room room, uint64_t most_written) {
  const std::vector<Goal> goals = GoalsFor(tree, horizon, tuning, room);
  if (goals.empty()) return std::nullopt;
  const auto is_old = [&](const TableInfo& table) { return table.oldest_ts <= horizon; };
  const auto first = std::ranges::find_if(
      tree.row_runs, [&](const Run& run) { return std::ranges::any_of(run.tables, is_old); });
  const std::vector<Cell> cells = CellsOf({first, tree.row_runs.end()}, horizon);
  const uint64_t most_read = tuning.step_bytes + Extent::Of(tree).largest_tables;
  // A range is about a third dead when its turn comes, so twice its gain is written.
  const auto backlog =
      static_cast<uint64_t>(1 + (2 * std::ranges::max(goals, {}, &Goal::excess).excess));
  for (const Goal& goal : goals) {
    if (std::optional<Slice> slice = BestSlice(cells, goal, most_read, most_written, tuning)) {
      return Purge{static_cast<size_t>(first - tree.row_runs.begin()), *std::move(slice), backlog};
    }
  }
  return std::nullopt;
}

}  // namespace varve
