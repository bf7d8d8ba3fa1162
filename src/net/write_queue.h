#pragma once

#include <sys/uio.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace varve {

// Bytes on their way out. Small pieces are copied together and large ones are shared, so that one
// system call can take many of both. An empty queue holds almost no memory.
class WriteQueue {
 public:
  void Append(std::string_view bytes);
  void Append(Bytes bytes);
  // Moves all of `other` to the end of this queue.
  void Splice(WriteQueue& other);

  // Points `parts` at the front of the queue, and returns those that it filled.
  std::span<iovec> Peek(std::span<iovec> parts) const;
  // Drops `count` bytes from the front.
  void Consume(size_t count);

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  void SealTail();

  std::vector<Bytes> sealed_;
  size_t first_ = 0;  // The pieces before this one are consumed.
  std::string tail_;  // Follows the sealed pieces.
  size_t size_ = 0;
};

}  // namespace varve
