#include "net/write_queue.h"

#include <algorithm>

#include "base/types.h"

namespace varve {
namespace {

// Each tail is four times the last, from the first size up to the second.
constexpr size_t kLeastTailBytes = 2 * kKiB;
constexpr size_t kMostTailBytes = 64 * kKiB;
constexpr size_t kMostSpareTails = 256;

iovec PartOf(std::string_view bytes) {
  return {const_cast<char*>(bytes.data()), bytes.size()};  // NOLINT(*-const-cast)
}

}  // namespace

WriteQueue::Buffer::Buffer(size_t bytes)
    : data(std::make_unique_for_overwrite<char[]>(bytes)), capacity(bytes) {}  // NOLINT(*-c-arrays)

WriteQueue::Buffer& WriteQueue::Buffer::operator=(Buffer&& other) noexcept {
  data = std::move(other.data);
  size = std::exchange(other.size, 0);
  capacity = std::exchange(other.capacity, 0);
  return *this;
}

// Tails of the least size that this thread has sent, so that a small reply allocates nothing.
std::vector<WriteQueue::Buffer>& WriteQueue::SpareTails() {
  thread_local std::vector<Buffer> spare;
  return spare;
}

void WriteQueue::Share(Bytes bytes) {
  SealTail();
  sealed_bytes_ += bytes.size();
  sealed_.push_back(std::move(bytes));
}

void WriteQueue::Splice(WriteQueue& other) {
  if (empty()) return std::swap(*this, other);
  if (other.tail_.size >= kLeastSharedBytes) other.SealTail();
  for (size_t i = other.first_; i < other.sealed_.size(); ++i) Append(other.sealed_[i]);
  Append(other.tail_.view());
  other = {};
}

void WriteQueue::MakeRoom(size_t bytes) {
  if (tail_.capacity == 0 && bytes <= kLeastTailBytes && !SpareTails().empty()) {
    tail_ = std::move(SpareTails().back());
    return SpareTails().pop_back();
  }
  const size_t next = std::clamp(4 * tail_.capacity, kLeastTailBytes, kMostTailBytes);
  if (tail_.size >= kLeastSharedBytes || tail_.size + bytes > kMostTailBytes) SealTail();
  Buffer larger(std::max(next, tail_.size + bytes));
  larger.size = tail_.view().copy(larger.data.get(), tail_.size);
  tail_ = std::move(larger);
}

// A tail that is mostly empty is copied, so that the queue holds little more than its size.
void WriteQueue::SealTail() {
  const std::string_view bytes = tail_.view();
  if (bytes.empty()) return;
  sealed_bytes_ += bytes.size();
  if (bytes.size() < tail_.capacity / 2) {
    sealed_.push_back(Bytes::Copy(bytes));
    tail_.size = 0;
  } else {
    sealed_.emplace_back(std::exchange(tail_, {}).data, bytes);
  }
}

std::span<iovec> WriteQueue::Peek(std::span<iovec> parts) const {
  size_t count = 0;
  for (size_t i = first_; i < sealed_.size() && count < parts.size(); ++i) {
    parts[count++] = PartOf(sealed_[i].view());
  }
  if (count < parts.size() && tail_.size > 0) parts[count++] = PartOf(tail_.view());
  return parts.first(count);
}

void WriteQueue::Consume(size_t count) {
  if (count == size()) {
    if (tail_.capacity == kLeastTailBytes && SpareTails().size() < kMostSpareTails) {
      SpareTails().emplace_back(std::move(tail_)).size = 0;
    }
    *this = {};
    return;
  }
  if (count > sealed_bytes_) SealTail();
  sealed_bytes_ -= count;
  for (; count > 0 && count >= sealed_[first_].size(); ++first_) {
    count -= std::exchange(sealed_[first_], {}).size();
    consumed_of_first_ = 0;
  }
  consumed_of_first_ += count;
  if (count > 0) sealed_[first_] = sealed_[first_].Slice(count);
  if (first_ > sealed_.size() / 2) {
    sealed_.erase(sealed_.begin(), sealed_.begin() + static_cast<ptrdiff_t>(first_));
    first_ = 0;
  }
}

}  // namespace varve
