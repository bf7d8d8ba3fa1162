#pragma once

#include <deque>
#include <optional>
#include <string_view>
#include <vector>

#include "log/batch.h"

namespace varve {

// What an epoch has written lately. It holds the rows that are in flight, and remembers enough of
// the rest to say of most keys that nothing has changed, so that judging seldom searches ingest.
//
// Each bucket of hashes has the time of its last write, and a chain of its rows in flight. A chain
// ends where it reaches a forgotten row, so forgetting needs no search.
class RecentWrites {
 public:
  struct Found {
    // If false, the key has certainly not been written since the time given.
    bool may_have_changed = false;
    // Its newest row in flight.
    std::optional<RowView> in_flight;
  };

  // Nothing is known of writes at or before `start`. Any positive number of buckets is correct.
  RecentWrites(Timestamp start, size_t buckets);

  // Timestamps must not fall. The mutation's bytes must live until it is forgotten.
  void Add(const Mutation& mutation, Timestamp ts);
  // These many of the oldest rows are no longer in flight.
  void Forget(size_t rows);

  Found Find(Space space, std::string_view key, Timestamp since) const;

 private:
  // Rows are numbered from 1, in the order added.
  struct Bucket {
    Timestamp written_ts;
    uint64_t newest = 0;
  };

  struct Row {
    Mutation mutation;
    Timestamp ts;
    uint64_t older = 0;
  };

  size_t BucketOf(std::string_view key) const;

  std::vector<Bucket> buckets_;
  std::deque<Row> rows_;
  uint64_t first_number_ = 1;
};

}  // namespace varve
