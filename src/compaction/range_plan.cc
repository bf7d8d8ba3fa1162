#include "compaction/range_plan.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <span>

#include "base/hooks.h"
#include "compaction/room.h"
#include "compaction/row_sampler.h"

namespace varve {
namespace {

// The number of ranges goes by whole groups of nodes, so that it seldom changes.
constexpr size_t kNodesInGroup = 24;
constexpr size_t kRangesForEachGroup = 96;
// As parts of the weight that a range should have.
constexpr double kSplitAbove = 1.5;
constexpr double kLeastPart = 0.3;
constexpr double kJoinBelow = 1.0;
// A range's recorded bytes are left alone while they are within this part of the truth.
constexpr double kBytesTolerance = 0.25;
// Ranges end only once the tables are this far inside the room.
constexpr double kFitsAgainBelow = 0.8;
constexpr double kMostlyValuesAbove = 8;

// Dead rows are left out, since they come and go with each purge.
struct Weight {
  void Add(const Weight& other, double part = 1) {
    rows += part * other.rows;
    values += part * other.values;
    all += part * other.all;
  }

  double rows = 0;
  double values = 0;
  // Large values count too, so that their keys get ranges of their own. Together they count at most
  // as much as all the rows, which take nearly all the requests.
  double all = 0;
};

struct Table {
  std::string_view first_key;
  std::string_view last_key;
  Weight weight;
};

struct Tables {
  std::vector<Table> list;  // By first key.
  double row_bytes = 0;
};

Tables TablesOf(const Tree& tree) {
  Tables tables;
  double value_bytes = 0;
  for (const Run& run : tree.row_runs) {
    for (const TableInfo& info : run.tables) {
      const double live = 1 - DeadShare(info, Timestamp::Max());
      const Weight weight{live * static_cast<double>(info.size),
                          live * static_cast<double>(info.blob_bytes)};
      tables.list.push_back({std::string_view(info.first_key).substr(0, kRangeKeyBytes),
                             std::string_view(info.last_key).substr(0, kRangeKeyBytes), weight});
      tables.row_bytes += weight.rows;
      value_bytes += weight.values;
    }
  }
  const double value_part = value_bytes > tables.row_bytes ? tables.row_bytes / value_bytes : 1;
  for (Table& table : tables.list) {
    table.weight.all = table.weight.rows + (value_part * table.weight.values);
  }
  std::ranges::sort(tables.list, {}, &Table::first_key);
  return tables;
}

struct Content {
  // A table that lies in several ranges counts evenly for each.
  Weight weight;
  std::vector<const Table*> inside;  // Those that lie in no other range, by first key.
};

std::vector<Content> ContentsOf(std::span<const OwnedRange> ranges, const Tables& tables) {
  std::vector<Content> contents(ranges.size());
  for (const Table& table : tables.list) {
    const size_t first = RangeOf(ranges, table.first_key);
    const size_t last = RangeOf(ranges, table.last_key);
    if (first == last) contents[first].inside.push_back(&table);
    for (size_t range = first; range <= last; ++range) {
      contents[range].weight.Add(table.weight, 1 / static_cast<double>(last - first + 1));
    }
  }
  return contents;
}

// The first key of a table that has the most weight wholly on each side of it. Nothing is known of
// how the rows lie within a table, so those that it would cut count for neither.
std::optional<std::string_view> Middle(const std::vector<const Table*>& inside, double least) {
  std::vector<const Table*> by_end = inside;
  std::ranges::sort(by_end, {}, &Table::last_key);
  double before = 0;
  double after = 0;
  for (const Table* table : inside) after += table->weight.all;
  std::optional<std::string_view> middle;
  auto ended = by_end.begin();
  for (const Table* table : inside) {
    for (; (*ended)->last_key < table->first_key; ++ended) before += (*ended)->weight.all;
    if (std::min(before, after) > least) {
      least = std::min(before, after);
      middle = table->first_key;
    }
    after -= table->weight.all;
  }
  return middle;
}

// Halves each range that is too heavy, and says whether there was one.
bool Split(std::vector<OwnedRange>& ranges, const Tables& tables, double even) {
  const std::vector<Content> contents = ContentsOf(ranges, tables);
  std::vector<OwnedRange> split;
  for (size_t range = 0; range < ranges.size(); ++range) {
    split.push_back(std::move(ranges[range]));
    if (contents[range].weight.all <= kSplitAbove * even) continue;
    if (const auto middle = Middle(contents[range].inside, kLeastPart * even)) {
      REACHED("ranges.split");
      split.push_back({.first_key = std::string(*middle)});
    }
  }
  ranges = std::move(split);
  return ranges.size() > contents.size();
}

void Join(std::vector<OwnedRange>& ranges, const Tables& tables, double even) {
  const std::vector<Content> contents = ContentsOf(ranges, tables);
  std::vector<OwnedRange> joined;
  double last_weight = 0;
  for (size_t range = 0; range < ranges.size(); ++range) {
    last_weight += contents[range].weight.all;
    if (range > 0 && last_weight < kJoinBelow * even) {
      REACHED("ranges.joined");
      continue;
    }
    joined.push_back(std::move(ranges[range]));
    last_weight = contents[range].weight.all;
  }
  ranges = std::move(joined);
}

}  // namespace

RangeGoal RangeGoal::For(std::span<const uint64_t> disks) {
  // A leader that has just started may not have heard from the others yet.
  if (disks.size() < 2) return {};
  const size_t groups = (disks.size() + kNodesInGroup - 1) / kNodesInGroup;
  return {RoomForTables(std::ranges::min(disks)), groups * kRangesForEachGroup};
}

std::vector<OwnedRange> PlanRanges(const Tree& tree, std::vector<OwnedRange> previous,
                                   RangeGoal goal) {
  const Extent extent = Extent::Of(tree);
  const double room =
      static_cast<double>(goal.room_bytes) * (previous.empty() ? 1 : kFitsAgainBelow);
  if (static_cast<double>(extent.row_tables + extent.token_tables) <= room) return {};
  if (goal.ranges == 0) return previous;

  std::vector<OwnedRange> ranges = std::move(previous);
  if (ranges.empty()) ranges.emplace_back();
  const Tables tables = TablesOf(tree);
  const double even = std::max(tables.row_bytes / static_cast<double>(goal.ranges), 1.0);
  Join(ranges, tables, even);
  while (Split(ranges, tables, even)) {
  }
  const std::vector<Content> contents = ContentsOf(ranges, tables);
  for (size_t place = 0; place < ranges.size(); ++place) {
    OwnedRange& range = ranges[place];
    const Weight& weight = contents[place].weight;
    const double error = std::abs(static_cast<double>(range.bytes) - weight.rows);
    if (error > kBytesTolerance * weight.rows) range.bytes = static_cast<uint64_t>(weight.rows);
    range.mostly_values = weight.values > kMostlyValuesAbove * weight.rows;
  }
  return ranges;
}

}  // namespace varve
