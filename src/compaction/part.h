// A step of compaction writes its tables in parts, each for some keys of its own. Parts are
// independent, so they can be written at once, on other threads or other nodes.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/optional_fields.h"
#include "cache/pieces/owned_range.h"
#include "compaction/tree_edit.h"
#include "layers/cluster_state.h"

namespace varve {

struct Part {
  // Tables of one run, and their rows from `first_key` on and before `end_key`.
  struct Source {
    std::vector<TableInfo> tables;
    std::string first_key;
    std::optional<std::string> end_key;
  };

  enum class Drops : uint8_t {
    kNothing,
    kDeadRows,  // But no deletes, which may hide rows of older runs.
    kDeadRowsAndDeletes,
    kLast = kDeadRowsAndDeletes,
  };

  // The size of the sources' tables.
  uint64_t bytes() const;
  // No row of it has a lower key.
  std::string_view first_key() const;
  // Whether a row of it may have this key.
  bool Covers(std::string_view key) const;

  Space space = Space::kRows;
  std::vector<Source> sources;  // Newest first.
  std::vector<TableInfo> kept;  // As for RunWriter.
  Drops drops = Drops::kNothing;
  OptionalFields optional_fields;
};

// All that it takes to write a part apart from its job.
struct PartOrder {
  Part part;
  Timestamp ticket;
  ClusterState state;  // Of the job's base.
  std::vector<OwnedRange> ranges;
  uint64_t table_bytes = 0;
  OptionalFields optional_fields;
};

// How many a leader gives one node at once.
inline constexpr size_t kMostOrdersAtOwner = 4;

// Its tables and blobs are durable.
struct WrittenPart {
  struct SampleKey {
    uint64_t hash = 0;
    std::string key;
  };

  std::vector<TableInfo> tables;
  std::vector<BlobEdit> blobs;
  std::vector<SampleKey> sample_keys;
  OptionalFields optional_fields;
};

// The order of a run's tables.
bool Precedes(const TableInfo& a, const TableInfo& b);

// Cuts a part in pieces, in order of key. It cuts only between the tables of its last source: where
// one of `ranges` ends, and wherever a piece has about `most_bytes`. None is much under
// `least_bytes`.
std::vector<Part> Divide(Part part, std::span<const OwnedRange> ranges, uint64_t least_bytes,
                         uint64_t most_bytes);

}  // namespace varve
