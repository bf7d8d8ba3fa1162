#include "layers/filter/number.h"

#include <algorithm>

#include <absl/strings/ascii.h>

namespace varve {
namespace {

constexpr int64_t kExponentLimit = 1'000'000'000;

bool Take(std::string_view& text, char c) {
  if (!text.starts_with(c)) return false;
  text.remove_prefix(1);
  return true;
}

std::string_view TakeDigits(std::string_view& text) {
  const std::string_view digits(text.begin(), std::ranges::find_if_not(text, absl::ascii_isdigit));
  text.remove_prefix(digits.size());
  return digits;
}

std::optional<int64_t> TakeExponent(std::string_view& text) {
  if (!Take(text, 'e') && !Take(text, 'E')) return 0;
  const bool negative = !Take(text, '+') && Take(text, '-');
  const std::string_view digits = TakeDigits(text);
  int64_t size = 0;
  for (const char digit : digits) size = std::min(10 * size + (digit - '0'), kExponentLimit);
  if (digits.empty() || size == kExponentLimit) return std::nullopt;
  return negative ? -size : size;
}

}  // namespace

std::optional<Number> Number::Parse(std::string_view text) {
  const bool negative = Take(text, '-');
  const std::string_view whole = TakeDigits(text);
  if (whole.empty() || (whole.size() > 1 && whole[0] == '0')) return std::nullopt;
  const bool has_point = Take(text, '.');
  const std::string_view fraction = TakeDigits(text);
  const std::optional<int64_t> exponent = TakeExponent(text);
  if ((has_point && fraction.empty()) || !exponent || !text.empty()) return std::nullopt;

  Number number;
  std::string& digits = number.digits_.append(whole).append(fraction);
  digits.erase(digits.find_last_not_of('0') + 1);
  if (digits.empty()) return number;
  const size_t zeros = digits.find_first_not_of('0');
  digits.erase(0, zeros);
  number.sign_ = negative ? -1 : 1;
  number.exponent_ = *exponent + std::ssize(whole) - static_cast<int64_t>(zeros);
  return number;
}

std::string Number::Spelling() const {
  return (sign_ < 0 ? "-." : ".") + digits_ + 'e' + std::to_string(exponent_);
}

std::strong_ordering Number::operator<=>(const Number& other) const {
  if (sign_ != other.sign_) return sign_ <=> other.sign_;
  const auto size =
      exponent_ != other.exponent_ ? exponent_ <=> other.exponent_ : digits_ <=> other.digits_;
  return sign_ < 0 ? 0 <=> size : size;
}

}  // namespace varve
