#pragma once

#include <list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/turn_meter.h"
#include "table/pending_read.h"
#include "table/read_ahead_pool.h"
#include "table/row.h"
#include "table/storage.h"

namespace varve {

// Reads the large values of a scan's pages. Once a page has waited for its values, those of later
// pages are asked for early. Where reads never wait, it reads nothing ahead.
class ValueStream {
 public:
  // How many bytes of the values that follow a page it would like to be told of.
  uint64_t lead_bytes() const { return lead_bytes_; }
  // Drops the values that it asked for early.
  void DropBytes() { early_.clear(); }

  // The values of `wanted`, checked and in order. Meanwhile it begins on `upcoming`, which the next
  // calls are likely to want.
  //
  // With `ask_until`, it keeps the store's line short, and may give only the first few values, but
  // at least one: after that time it asks for no more, and soon stops waiting.
  Task<Result<std::vector<Bytes>>> Read(const Storage& storage, std::span<const BlobPointer> wanted,
                                        std::span<const BlobPointer> upcoming,
                                        std::optional<Instant> ask_until = {});

 private:
  class Queue;

  struct Early {
    bool under_way() const { return read && !read->ready(); }

    BlobPointer pointer;
    ReadAheadPool::Room room;
    // Null if the value was in memory. Neighbours in a blob may share one.
    std::shared_ptr<PendingRead> read;
  };

  // Takes the early reads of the first values of `wanted`, for as long as they match.
  std::list<Early> Claim(std::span<const BlobPointer> wanted);
  Task<> Request(const Storage& storage, std::span<const BlobPointer> upcoming, TurnMeter& turn);
  static Task<Result<Bytes>> Open(const Storage& storage, const Early& early);

  uint64_t lead_bytes_ = 0;
  std::list<Early> early_;  // In the scan's order.
};

}  // namespace varve
