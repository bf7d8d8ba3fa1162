#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "layers/gaps.h"
#include "layers/query.h"
#include "table/row_cursor.h"

namespace varve {

// Whether the range's own prefix, or its two bounds, keep it to the keys with this prefix.
inline bool LiesWithin(const KeyRange& range, const std::string& prefix) {
  if (range.prefix.starts_with(prefix)) return true;
  if (!range.lower || range.lower->key < prefix || !range.upper) return false;
  const Bound& upper = *range.upper;
  if (upper.key < prefix || upper.key.starts_with(prefix)) return true;
  // Or that is the first string after them, and is left out.
  const size_t last = prefix.find_last_not_of('\xff');
  return !upper.inclusive && last != std::string::npos &&
         upper.key == prefix.substr(0, last) + static_cast<char>(prefix[last] + 1);
}

// Whether a scan at `ts` takes this row, which is its key's newest then.
inline bool IsScanned(const RowView& row, const RangeQuery& query, Timestamp ts) {
  return PresentAt(row, ts) || (query.with_expired && StoredAt(row, ts));
}

// A range of keys, as a scan meets it.
class Course {
 public:
  explicit Course(const KeyRange& range, bool reverse = false)
      : reverse_(reverse), from_(range.lower), to_(range.upper) {
    NarrowToPrefix(range.prefix);
    if (reverse_) std::swap(from_, to_);
  }

  CursorStart start() const {
    if (!from_) return {.reverse = reverse_};
    return {from_->key, from_->inclusive ? Timestamp::Max() : Timestamp{}, reverse_};
  }

  std::optional<std::string> stop_key() const {
    return to_ ? std::optional(to_->key) : std::nullopt;
  }

  // Where the range ends, as IsPastEdge takes it.
  std::optional<std::string> edge() const {
    if (!to_) return std::nullopt;
    return to_->inclusive == reverse_ ? to_->key : EdgeAfter(to_->key);
  }

  bool EndsBefore(std::string_view key) const {
    if (!to_) return false;
    const int order = key.compare(to_->key);
    return order == 0 ? !to_->inclusive : (order > 0) != reverse_;
  }

  bool Holds(std::string_view key) const {
    const int order = from_ ? key.compare(from_->key) : 0;
    const bool begun = order == 0 ? !from_ || from_->inclusive : (order > 0) != reverse_;
    return begun && !EndsBefore(key);
  }

 private:
  void NarrowToPrefix(std::string prefix) {
    if (!prefix.empty() && (!from_ || from_->key < prefix)) from_ = Bound{prefix, true};
    // The first string after all that have the prefix. If it is all 0xFF, there is none.
    prefix.erase(prefix.find_last_not_of('\xff') + 1);
    if (prefix.empty()) return;
    prefix.back() = static_cast<char>(static_cast<uint8_t>(prefix.back()) + 1);
    if (!to_ || to_->key >= prefix) to_ = Bound{std::move(prefix), false};
  }

  bool reverse_;
  std::optional<Bound> from_;
  std::optional<Bound> to_;
};

}  // namespace varve
