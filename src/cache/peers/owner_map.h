#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "cache/pieces/owned_range.h"
#include "cache/pieces/piece.h"

namespace varve {

// Gives each range to one of `nodes`, by its place in that list, which must not be empty. A range
// goes to the node that scores highest for it among those that are not yet over their share of the
// bytes. So all who know the same ranges and nodes agree, and a small change moves few ranges.
std::vector<size_t> AssignOwners(std::span<const OwnedRange> ranges,
                                 std::span<const std::string> nodes);

// Who owns each range and each slot, and which ranges each table lies in, as one node sees it.
class OwnerMap {
 public:
  struct Owners {
    const std::string& home;
    // The node that owned the range before this one did, or else would in its place. May be empty.
    const std::string& former;
    // Whether this node owns any of the table's ranges.
    bool own = false;
    // For choosing a stand-in for `home`. All the units of a range share it.
    uint64_t hash = 0;
  };

  explicit OwnerMap(std::string self) : self_(std::move(self)) {}

  // These two say whether the ranges that this node owns have changed.
  bool SetRanges(std::vector<OwnedRange> ranges);
  bool SetNodes(std::vector<std::string> nodes);

  // The tables of a checkpoint. Others are forgotten some checkpoints later.
  void NoteLive(std::vector<TableKeys> tables);
  // A table that no checkpoint has yet.
  void Note(TableKeys table);
  std::optional<TableKeys> KeysOf(ObjectId table) const;
  // A large value's key, which is remembered for about as long as a read takes.
  void Note(const Piece& value, std::string_view key);

  // Nothing for a unit whose keys are unknown or lie in many ranges, and while there are too few
  // ranges to level the nodes.
  std::optional<Owners> Find(const Piece& unit) const;
  // Empty while there are too few ranges.
  OwnerList List() const;

 private:
  struct Line {
    std::string first_key;
    std::string owner;
    std::string former;
  };
  struct Noted {
    TableKeys keys;
    uint64_t at = 0;
  };
  struct NotedValue {
    uint64_t hash = 0;
    size_t slot = 0;
  };

  bool Assign();
  std::vector<Line> Deal(std::span<const OwnedRange> ranges, const std::vector<Line>& before) const;
  // Empty if the unit has no owner.
  std::span<const Line> LinesOf(const Piece& unit) const;
  // The keys at which the stretches that this node owns begin and end.
  std::vector<std::string> OwnEdges() const;

  const std::string self_;
  std::vector<OwnedRange> ranges_;
  std::vector<std::string> nodes_;
  std::vector<Line> lines_;  // One for each range, or none.
  std::vector<Line> slots_;  // Empty if that is.
  std::vector<NotedValue> values_ = std::vector<NotedValue>(4096);
  absl::flat_hash_map<ObjectId, Noted> tables_;
  uint64_t checkpoints_ = 0;
  size_t notes_left_ = 0;  // Until the next checkpoint. It bounds what peers can announce.
};

}  // namespace varve
