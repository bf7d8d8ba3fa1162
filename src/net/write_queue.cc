#include "net/write_queue.h"

#include "base/types.h"

namespace varve {
namespace {

constexpr size_t kLeastSharedBytes = 2 * kKiB;
constexpr size_t kMostTailBytes = 256 * kKiB;
constexpr size_t kIdleCapacityBytes = 256;

iovec PartOf(std::string_view bytes) {
  return {const_cast<char*>(bytes.data()), bytes.size()};  // NOLINT(*-const-cast)
}

}  // namespace

void WriteQueue::Append(std::string_view bytes) {
  if (tail_.size() + bytes.size() > kMostTailBytes) SealTail();
  tail_.append(bytes);
  size_ += bytes.size();
}

void WriteQueue::Append(Bytes bytes) {
  if (bytes.size() < kLeastSharedBytes) {
    Append(bytes.view());
    return;
  }
  SealTail();
  size_ += bytes.size();
  sealed_.push_back(std::move(bytes));
}

void WriteQueue::Splice(WriteQueue& other) {
  if (empty()) return std::swap(*this, other);
  for (size_t i = other.first_; i < other.sealed_.size(); ++i) Append(std::move(other.sealed_[i]));
  Append(other.tail_);
  other.Consume(other.size_);
}

void WriteQueue::SealTail() {
  if (!tail_.empty()) sealed_.emplace_back(std::exchange(tail_, {}));
}

std::span<iovec> WriteQueue::Peek(std::span<iovec> parts) const {
  size_t count = 0;
  for (size_t i = first_; i < sealed_.size() && count < parts.size(); ++i) {
    parts[count++] = PartOf(sealed_[i].view());
  }
  if (count < parts.size() && !tail_.empty()) parts[count++] = PartOf(tail_);
  return parts.first(count);
}

void WriteQueue::Consume(size_t count) {
  size_ -= count;
  if (size_ == 0) {
    sealed_ = std::vector<Bytes>();
    first_ = 0;
    tail_.clear();
    if (tail_.capacity() > kIdleCapacityBytes) tail_.shrink_to_fit();
    return;
  }
  if (size_ < tail_.size()) SealTail();
  for (; count > 0 && count >= sealed_[first_].size(); ++first_) {
    count -= std::exchange(sealed_[first_], {}).size();
  }
  if (count > 0) sealed_[first_] = sealed_[first_].Slice(count);
  if (first_ > sealed_.size() / 2) {
    sealed_.erase(sealed_.begin(), sealed_.begin() + static_cast<ptrdiff_t>(first_));
    first_ = 0;
  }
}

}  // namespace varve
