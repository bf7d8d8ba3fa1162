#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>

#include "base/bytes.h"
#include "proposal/deadline.h"

namespace varve::resp {

// A command's name and arguments. Small ones share one buffer, which the next request reuses. Each
// of the others has its own, which is never copied or moved.
class Request {
 public:
  size_t size() const { return spans_.size(); }
  std::string_view operator[](size_t index) const;
  // The argument in a form that may outlive the request.
  Bytes Value(size_t index) const;
  // The memory held, counting arguments that have only begun to arrive.
  size_t bytes() const { return bytes_; }
  // It has at most its first word, and must be refused: for its size, or else for lack of room.
  bool skipped() const { return skipped_; }
  bool oversized() const { return oversized_; }
  // The deadline that it came wrapped in.
  Deadline deadline() const { return deadline_; }

  // Starts an argument, which calls to Append then fill.
  void Begin(size_t size);
  void Append(std::string_view part);
  void Skip(bool oversized);
  // Leaves only the words inside `WITHDEADLINE ...`, and before its deadline.
  void Unwrap(Deadline deadline);
  void Clear();

 private:
  static constexpr size_t kSharedBytes = 4 * kKiB;

  struct Span {
    uint32_t place = 0;  // An index into `own_`, or an offset into `shared_`.
    uint32_t size = 0;
    bool own = false;
  };

  // A point read fits in the request itself.
  absl::InlinedVector<Span, 4> spans_;
  absl::InlinedVector<char, 64> shared_;
  std::vector<std::shared_ptr<std::string>> own_;
  size_t bytes_ = 0;
  Deadline deadline_;
  bool skipped_ = false;
  bool oversized_ = false;
};

// Whether an argument is that keyword, in either case.
inline bool IsWord(std::string_view argument, std::string_view word) {
  return std::ranges::equal(argument, word, {}, absl::ascii_tolower, absl::ascii_tolower);
}

}  // namespace varve::resp
