#include "sequencer/recent_writes.h"

#include <bit>

#include "table/filter.h"

namespace varve {

RecentWrites::RecentWrites(Timestamp start, size_t buckets)
    : buckets_(std::bit_ceil(buckets), Bucket{start}) {}

size_t RecentWrites::BucketOf(std::string_view key) const {
  return KeyHash(key) & (buckets_.size() - 1);
}

void RecentWrites::Add(const Mutation& mutation, Timestamp ts) {
  Bucket& bucket = buckets_[BucketOf(mutation.key)];
  const uint64_t number = first_number_ + rows_.size();
  rows_.push_back({mutation, ts, bucket.newest});
  bucket = {ts, number};
}

void RecentWrites::Forget(size_t rows) {
  INVARIANT_LE(rows, rows_.size(), "only rows in flight are forgotten");
  first_number_ += rows;
  for (; rows > 0; --rows) rows_.pop_front();
}

RecentWrites::Found RecentWrites::Find(Space space, std::string_view key, Timestamp since) const {
  const Bucket& bucket = buckets_[BucketOf(key)];
  for (uint64_t number = bucket.newest; number >= first_number_;) {
    const Row& row = rows_[number - first_number_];
    if (row.mutation.space == space && row.mutation.key == key)
      return {true, row.mutation.At(row.ts)};
    number = row.older;
  }
  return {.may_have_changed = bucket.written_ts > since};
}

}  // namespace varve
