#include "layers/blob_list.h"

#include <algorithm>

namespace varve {
namespace {

// A change copies one chunk, and every new list copies a pointer for each. A chunk has from half
// this many blobs to twice as many, but for the last.
constexpr size_t kChunkBlobs = 64;

void Merge(std::span<const BlobInfo> blobs, std::span<const BlobInfo> changes,
           std::vector<BlobInfo>& merged) {
  auto next = blobs.begin();
  for (const BlobInfo& change : changes) {
    while (next != blobs.end() && next->id < change.id) merged.push_back(*next++);
    if (next != blobs.end() && next->id == change.id) ++next;
    if (change.live_bytes > 0) merged.push_back(change);
  }
  merged.insert(merged.end(), next, blobs.end());
}

}  // namespace

void BlobList::Totals::Add(const Totals& more) {
  count += more.count;
  bytes += more.bytes;
  live_bytes += more.live_bytes;
  draining_live_bytes += more.draining_live_bytes;
  largest = std::max(largest, more.largest);
}

void BlobList::Whole::Add(std::shared_ptr<const Chunk> chunk) {
  totals.Add(chunk->totals);
  chunks.push_back(std::move(chunk));
}

void BlobList::Whole::Add(std::span<const BlobInfo> blobs) {
  while (!blobs.empty()) {
    const auto taken = blobs.first(blobs.size() < 2 * kChunkBlobs ? blobs.size() : kChunkBlobs);
    blobs = blobs.subspan(taken.size());
    Chunk chunk{.blobs = {taken.begin(), taken.end()}};
    for (const BlobInfo& blob : taken) {
      chunk.totals.Add(
          {1, blob.size, blob.live_bytes, blob.draining ? blob.live_bytes : 0, blob.size});
    }
    Add(std::make_shared<const Chunk>(std::move(chunk)));
  }
}

const BlobList::Chunks& BlobList::chunks() const {
  static const Chunks none;
  return whole_ ? whole_->chunks : none;
}

BlobList BlobList::With(std::span<const BlobInfo> changes) const {
  if (changes.empty()) return *this;
  Whole whole;
  whole.chunks.reserve(chunks().size() + (changes.size() / kChunkBlobs) + 1);
  std::vector<BlobInfo> merged;  // Too few for a chunk, so far.
  for (const auto& chunk : chunks()) {
    size_t own = &chunk == &chunks().back() ? changes.size() : 0;
    while (own < changes.size() && changes[own].id <= chunk->blobs.back().id) ++own;
    if (own == 0 && merged.empty()) {
      whole.Add(chunk);
      continue;
    }
    Merge(chunk->blobs, changes.first(own), merged);
    changes = changes.subspan(own);
    if (merged.size() < kChunkBlobs / 2) continue;
    whole.Add(merged);
    merged.clear();
  }
  Merge({}, changes, merged);
  whole.Add(merged);
  BlobList list;
  list.whole_ = std::make_shared<const Whole>(std::move(whole));
  return list;
}

BlobList BlobList::WithDraining(std::span<const ObjectId> ids) const {
  std::vector<BlobInfo> changes;
  for (const ObjectId id : ids) {
    if (const BlobInfo* blob = Find(id)) changes.emplace_back(*blob).draining = true;
  }
  std::ranges::sort(changes, {}, &BlobInfo::id);
  changes.erase(std::ranges::unique(changes, {}, &BlobInfo::id).begin(), changes.end());
  return With(changes);
}

BlobList BlobList::WithNoneDraining() const {
  std::vector<BlobInfo> changes = Draining();
  for (BlobInfo& blob : changes) blob.draining = false;
  return With(changes);
}

std::vector<BlobInfo> BlobList::Draining() const {
  std::vector<BlobInfo> draining;
  for (const auto& chunk : chunks()) {
    if (chunk->totals.draining_live_bytes == 0) continue;
    std::ranges::copy_if(chunk->blobs, std::back_inserter(draining), &BlobInfo::draining);
  }
  return draining;
}

const BlobInfo* BlobList::Find(ObjectId id) const {
  const auto last_id = [](const auto& chunk) { return chunk->blobs.back().id; };
  const auto chunk = std::ranges::lower_bound(chunks(), id, {}, last_id);
  if (chunk == chunks().end()) return nullptr;
  const BlobInfo& blob = *std::ranges::lower_bound((*chunk)->blobs, id, {}, &BlobInfo::id);
  return blob.id == id ? &blob : nullptr;
}

}  // namespace varve
