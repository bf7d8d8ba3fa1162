#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/optional_fields.h"
#include "store/object_id.h"

namespace varve {

struct BlobInfo {
  ObjectId id;
  uint64_t size = 0;
  // The bytes that this checkpoint's rows point to.
  uint64_t live_bytes = 0;
  // Compaction wrote it, as full as it could, so being small is no reason to write it again.
  bool repacked = false;
  // Compaction moves each of its values that it meets to a new blob.
  bool draining = false;
  OptionalFields optional_fields;
};

// The blobs that have live bytes, in order of id. A list never changes, and shares its memory with
// those that are made from it. So a checkpoint of millions of blobs costs only what is new in it.
class BlobList {
  struct Chunk;
  using Chunks = std::vector<std::shared_ptr<const Chunk>>;

 public:
  using EncodedAs = std::vector<BlobInfo>;

  struct Totals {
    uint64_t count = 0;
    uint64_t bytes = 0;
    uint64_t live_bytes = 0;
    uint64_t draining_live_bytes = 0;
    uint64_t largest = 0;

    void Add(const Totals& more);
  };

  class Iterator {
   public:
    using value_type = BlobInfo;
    using difference_type = ptrdiff_t;

    Iterator() = default;
    explicit Iterator(Chunks::const_iterator chunk) : chunk_(chunk) {}

    const BlobInfo& operator*() const { return (*chunk_)->blobs[place_]; }
    const BlobInfo* operator->() const { return &**this; }
    // At least `count` must be left.
    Iterator& Skip(uint64_t count) {
      for (place_ += count; place_ > 0 && place_ >= (*chunk_)->blobs.size(); ++chunk_) {
        place_ -= (*chunk_)->blobs.size();
      }
      return *this;
    }
    Iterator& operator++() { return Skip(1); }
    Iterator operator++(int) {
      const Iterator before = *this;
      Skip(1);
      return before;
    }
    friend bool operator==(const Iterator&, const Iterator&) = default;

   private:
    Chunks::const_iterator chunk_;
    size_t place_ = 0;
  };

  BlobList() = default;
  // Whoever reads these from the store checks their order.
  explicit BlobList(std::span<const BlobInfo> blobs) : BlobList(BlobList().With(blobs)) {}

  // With each of `changes`, which are in order of id, in place of any blob that has its id. One
  // with no live bytes is left out.
  BlobList With(std::span<const BlobInfo> changes) const;
  // `ids` may be in any order, and need not be listed.
  BlobList WithDraining(std::span<const ObjectId> ids) const;
  BlobList WithNoneDraining() const;

  std::vector<BlobInfo> Draining() const;
  // Null if it is not listed.
  const BlobInfo* Find(ObjectId id) const;

  Iterator begin() const { return Iterator(chunks().begin()); }
  Iterator end() const { return Iterator(chunks().end()); }
  size_t size() const { return totals().count; }
  bool empty() const { return size() == 0; }
  Totals totals() const { return whole_ ? whole_->totals : Totals{}; }

 private:
  struct Chunk {
    std::vector<BlobInfo> blobs;  // Never empty.
    Totals totals;
  };

  struct Whole {
    void Add(std::shared_ptr<const Chunk> chunk);
    void Add(std::span<const BlobInfo> blobs);

    Chunks chunks;
    Totals totals;
  };

  const Chunks& chunks() const;

  std::shared_ptr<const Whole> whole_;
};

}  // namespace varve
