#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace varve {

// Bytes on their way out. Small pieces are copied together and large ones are shared, so that one
// system call can take many of both. An empty queue holds no memory.
class WriteQueue {
 public:
  void Append(std::string_view bytes) {
    Compose(bytes.size(), [bytes](char* out) { return out + bytes.copy(out, bytes.size()); });
  }
  void Append(const Bytes& bytes) {
    bytes.size() < kLeastSharedBytes ? Append(bytes.view()) : Share(bytes);
  }
  // Has `write` put at most `most` bytes at the address that it is given, and return their end.
  template <typename Function>
  void Compose(size_t most, Function write) {
    if (tail_.capacity - tail_.size < most) MakeRoom(most);
    char* const begin = tail_.data.get() + tail_.size;
    tail_.size += write(begin) - begin;
  }
  // Moves all of `other` to the end of this queue.
  void Splice(WriteQueue& other);

  // Points `parts` at the front of the queue, and returns those that it filled.
  std::span<iovec> Peek(std::span<iovec> parts) const;
  // Drops `count` bytes from the front.
  void Consume(size_t count);

  size_t size() const { return sealed_bytes_ + tail_.size; }
  // The memory that it keeps alive. A piece is freed only when all of it is consumed.
  size_t held_bytes() const { return size() + consumed_of_first_; }
  bool empty() const { return size() == 0; }

 private:
  static constexpr size_t kLeastSharedBytes = 2048;

  // Unlike a string, it can be written before its size is known, and is not zeroed first.
  struct Buffer {
    Buffer() = default;
    explicit Buffer(size_t bytes);
    Buffer(Buffer&& other) noexcept { *this = std::move(other); }
    Buffer& operator=(Buffer&& other) noexcept;

    std::string_view view() const { return {data.get(), size}; }

    std::unique_ptr<char[]> data;  // NOLINT(*-c-arrays)
    size_t size = 0;
    size_t capacity = 0;
  };

  static std::vector<Buffer>& SpareTails();
  void Share(Bytes bytes);
  void MakeRoom(size_t bytes);
  void SealTail();

  std::vector<Bytes> sealed_;
  size_t first_ = 0;  // The pieces before this one are consumed.
  size_t consumed_of_first_ = 0;
  size_t sealed_bytes_ = 0;
  Buffer tail_;  // Follows the sealed pieces.
};

}  // namespace varve
