#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace varve {

// A JSON number, exactly, however many digits it has. All spellings of one number give the same.
class Number {
 public:
  // Unset unless all of `text` is a JSON number with an exponent under a billion.
  static std::optional<Number> Parse(std::string_view text);

  // The same for equal numbers, and for no others. The terms of indexes store its hash.
  std::string Spelling() const;

  bool operator==(const Number&) const = default;
  std::strong_ordering operator<=>(const Number& other) const;

 private:
  // It is sign_ * 0.digits_ * 10^exponent_, and `digits_` neither starts nor ends with a zero.
  int sign_ = 0;
  int64_t exponent_ = 0;
  std::string digits_;
};

}  // namespace varve
