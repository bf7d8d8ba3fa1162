// The client's side of RESP2. Replies are read where they lie, with no allocation or copy.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace varve::client {

// Nothing unless all of `digits` is a number that fits.
template <typename Number>
std::optional<Number> ToNumber(std::string_view digits, int base = 10) {
  Number number = 0;
  const auto [stop, error] = std::from_chars(digits.begin(), digits.end(), number, base);
  return error == std::errc() && stop == digits.end() ? std::optional(number) : std::nullopt;
}

void AppendRequest(std::string& out, std::span<const std::string_view> words);

// Finds where each reply ends, as its bytes arrive.
class ReplyFramer {
 public:
  // The size of the reply that `bytes` starts with, or 0 if it is not all there: then call again
  // with the same bytes and more. Fails if they are not RESP.
  Result<size_t> Measure(std::string_view bytes);

 private:
  size_t measured_bytes_ = 0;
  int64_t items_left_ = 1;
};

// A whole reply, or the error that it stands for.
Result<std::string_view> ReplyOrError(std::string_view reply);

// Takes the items of one whole reply in order. An item of the wrong type, or past the end, reads as
// empty and makes Finish fail.
class ReplyReader {
 public:
  explicit ReplyReader(std::string_view reply) : reply_(reply), rest_(reply) {}

  // The number of elements, which are the next items.
  size_t Array();
  void ExpectArray(size_t elements) { ok_ &= Array() == elements; }
  int64_t Integer();
  std::string_view Text();
  std::optional<std::string_view> TextOrNil();

  // Succeeds if every item was read, as the right type.
  Status Finish() const;

 private:
  std::string_view Line(char type);
  int64_t Number(char type);

  std::string_view reply_;
  std::string_view rest_;
  bool ok_ = true;
};

Result<int64_t> ParseInteger(std::string_view reply);
Result<std::string_view> ParseText(std::string_view reply);

}  // namespace varve::client
