#include "cache/peers/owner_map.h"

#include <algorithm>
#include <limits>

#include "base/envelope.h"
#include "base/key_slot.h"
#include "cache/pieces/piece_key.h"

namespace varve {
namespace {

// With less slack, each range that moves pushes more others on.
constexpr double kMostOverEvenShare = 1.1;
constexpr size_t kLeastRangesForEachNode = 2;
// Every owner of a table's ranges keeps all of it. So one that lies in more ranges than this has no
// owners, unless it is small.
constexpr size_t kMostRangesOfTable = 2;
constexpr uint64_t kSmallTableBytes = 1 * kMiB;
constexpr size_t kSlots = 256;
constexpr uint64_t kCheckpointsRemembered = 16;
constexpr size_t kNotesForEachCheckpoint = 4096;

double BytesOf(std::span<const OwnedRange> ranges) {
  double bytes = 0;
  for (const OwnedRange& range : ranges) bytes += static_cast<double>(range.bytes);
  return bytes;
}

// So that slots are dealt out as ranges are.
std::vector<OwnedRange> SlotsAsRanges() {
  std::vector<OwnedRange> ranges;
  while (ranges.size() < kSlots) ranges.push_back({fmt::format("{:03}", ranges.size()), 1});
  return ranges;
}

}  // namespace

std::vector<size_t> AssignOwners(std::span<const OwnedRange> ranges,
                                 std::span<const std::string> nodes) {
  struct Bid {
    uint64_t score;
    size_t range;
    size_t node;
  };
  std::vector<Bid> bids;
  bids.reserve(ranges.size() * nodes.size());
  for (size_t node = 0; node < nodes.size(); ++node) {
    const uint64_t seed = Checksum(nodes[node]);
    for (size_t range = 0; range < ranges.size(); ++range) {
      bids.push_back({Checksum(ranges[range].first_key, seed), range, node});
    }
  }
  std::ranges::sort(bids, std::greater(), &Bid::score);

  const double most = kMostOverEvenShare * BytesOf(ranges) / static_cast<double>(nodes.size());
  std::vector<double> loads(nodes.size());
  std::vector<size_t> owners(ranges.size(), nodes.size());
  const auto give = [&](size_t range, size_t node, double limit) {
    const double load = loads[node] + static_cast<double>(ranges[range].bytes);
    if (owners[range] < nodes.size() || load > limit) return;
    owners[range] = node;
    loads[node] = load;
  };
  for (const Bid& bid : bids) give(bid.range, bid.node, most);
  for (size_t range = 0; range < ranges.size(); ++range) {
    give(range, static_cast<size_t>(std::ranges::min_element(loads) - loads.begin()),
         std::numeric_limits<double>::infinity());
  }
  return owners;
}

bool OwnerMap::SetRanges(std::vector<OwnedRange> ranges) {
  return std::exchange(ranges_, std::move(ranges)) != ranges_ && Assign();
}

bool OwnerMap::SetNodes(std::vector<std::string> nodes) {
  std::ranges::sort(nodes);
  return std::exchange(nodes_, std::move(nodes)) != nodes_ && Assign();
}

bool OwnerMap::Assign() {
  const bool had_owners = !lines_.empty();
  if (nodes_.size() < 2 || ranges_.size() < kLeastRangesForEachNode * nodes_.size()) {
    lines_ = slots_ = {};
    return had_owners;
  }
  const std::vector<std::string> edges = OwnEdges();
  lines_ = Deal(ranges_, lines_);
  slots_ = Deal(SlotsAsRanges(), slots_);
  return !had_owners || OwnEdges() != edges;
}

std::vector<OwnerMap::Line> OwnerMap::Deal(std::span<const OwnedRange> ranges,
                                           const std::vector<Line>& before) const {
  std::vector<std::string> others = nodes_;
  std::erase(others, self_);
  const std::vector<size_t> owners = AssignOwners(ranges, nodes_);
  const std::vector<size_t> stand_ins = AssignOwners(ranges, others);
  std::vector<Line> lines;
  auto old = before.begin();
  for (size_t range = 0; range < ranges.size(); ++range) {
    Line& line = lines.emplace_back(
        Line{ranges[range].first_key, nodes_[owners[range]], others[stand_ins[range]]});
    if (before.empty()) continue;
    while (old + 1 != before.end() && old[1].first_key <= line.first_key) ++old;
    line.former = old->owner == self_ ? old->former : old->owner;
  }
  return lines;
}

std::vector<std::string> OwnerMap::OwnEdges() const {
  std::vector<std::string> edges;
  for (const Line& line : lines_) {
    if ((line.owner == self_) == (edges.size() % 2 == 0)) edges.push_back(line.first_key);
  }
  return edges;
}

void OwnerMap::NoteLive(std::vector<TableKeys> tables) {
  ++checkpoints_;
  notes_left_ = ranges_.empty() ? 0 : kNotesForEachCheckpoint;
  for (TableKeys& keys : tables) {
    const ObjectId table = keys.table;
    tables_[table] = {std::move(keys), checkpoints_};
  }
  absl::erase_if(tables_, [this](const auto& entry) {
    return entry.second.at + kCheckpointsRemembered < checkpoints_;
  });
}

void OwnerMap::Note(TableKeys table) {
  if (notes_left_ == 0) return;
  --notes_left_;
  const ObjectId id = table.table;
  tables_.try_emplace(id, Noted{std::move(table), checkpoints_});
}

std::optional<TableKeys> OwnerMap::KeysOf(ObjectId table) const {
  const auto found = tables_.find(table);
  return found == tables_.end() ? std::nullopt : std::optional(found->second.keys);
}

void OwnerMap::Note(const Piece& value, std::string_view key) {
  if (slots_.empty()) return;
  const PieceKey piece(value);
  values_[piece.Place(values_.size())] = {piece.hash, SlotOfKey(key, kSlots)};
}

std::span<const OwnerMap::Line> OwnerMap::LinesOf(const Piece& unit) const {
  if (lines_.empty()) return {};
  if (unit.kind == ObjectKind::kBlob) {
    const PieceKey piece(unit);
    const NotedValue& noted = values_[piece.Place(values_.size())];
    return std::span(slots_).subspan(noted.slot, noted.hash == piece.hash ? 1 : 0);
  }
  const auto found = tables_.find(unit.object);
  if (found == tables_.end()) return {};
  const size_t first = RangeOf(ranges_, found->second.keys.first_key);
  const size_t count = std::max(first, RangeOf(ranges_, found->second.keys.last_key)) - first + 1;
  if (count > kMostRangesOfTable && unit.object_size > kSmallTableBytes) return {};
  return std::span(lines_).subspan(first, count);
}

std::optional<OwnerMap::Owners> OwnerMap::Find(const Piece& unit) const {
  const std::span<const Line> lines = LinesOf(unit);
  if (lines.empty()) return std::nullopt;
  const Line& line = lines[PieceKey(unit).Place(lines.size())];
  return Owners{line.owner, line.former, std::ranges::count(lines, self_, &Line::owner) > 0,
                Checksum(line.first_key)};
}

OwnerList OwnerMap::List() const {
  OwnerList list;
  for (size_t range = 0; range < lines_.size(); ++range) {
    const Line& line = lines_[range];
    list.ranges.push_back({line.first_key, ranges_[range].mostly_values ? "" : line.owner});
  }
  for (const Line& slot : slots_) list.slots.push_back(slot.owner);
  return list;
}

}  // namespace varve
