#include "server/commands/expiry.h"

#include <algorithm>

namespace varve::resp {
namespace {

Error BadTime(std::string_view command) {
  return Invalid("invalid expire time in '{}' command", command);
}

}  // namespace

Result<Expiry> ParseTime(const TimeForm& form, std::string_view text, std::string_view command) {
  ASSIGN_OR_RETURN(const int64_t count, ParseNumber(text));
  // Redis counts in milliseconds, and refuses a time that would overflow once it adds the date.
  constexpr int64_t kDateMillis = int64_t{1} << 42;
  int64_t millis = 0;
  if (__builtin_mul_overflow(count, form.unit / 1ms, &millis) ||
      (form.kind == Expiry::Kind::kAfter && millis > INT64_MAX - kDateMillis)) {
    return BadTime(command);
  }
  const int64_t most = (kLatestExpiry - Timestamp{}) / form.unit;
  return Expiry{form.kind, std::clamp(count, -most, most) * form.unit};
}

Result<Expiry> ParseTimeOfWrite(const TimeForm& form, std::string_view text,
                                std::string_view command) {
  ASSIGN_OR_RETURN(const Expiry expiry, ParseTime(form, text, command));
  if (expiry.time <= 0s) return BadTime(command);
  return expiry;
}

Result<bool> ExpiryOption::Take(Arguments& arguments) {
  if (form_ == nullptr && arguments.Take(keyword_)) return has_keyword_ = true;
  for (const TimeForm* form : kRedisTimeForms) {
    if (has_keyword_ || (form_ != nullptr && form_ != form) || !arguments.Take(form->option)) {
      continue;
    }
    if (arguments.done()) return SyntaxError();
    form_ = form;
    time_ = *arguments.Text();
    return true;
  }
  return false;
}

Result<std::optional<Expiry>> ExpiryOption::Parse(std::string_view command) const {
  if (form_ == nullptr) return has_keyword_ ? std::optional(meaning_) : std::nullopt;
  ASSIGN_OR_RETURN(const Expiry expiry, ParseTimeOfWrite(*form_, time_, command));
  return std::optional(expiry);
}

Result<std::optional<Expiry>> TakeExpiry(Arguments& arguments, std::string_view command) {
  if (arguments.Take("keepttl")) return std::optional(Expiry::Keep());
  for (const TimeForm* form : {&kInSeconds, &kInMillis, &kAtSecond, &kAtMilli, &kAtTimestamp}) {
    if (!arguments.Take(form->option)) continue;
    ASSIGN_OR_RETURN(const std::string_view time, arguments.Text());
    ASSIGN_OR_RETURN(const Expiry expiry, ParseTimeOfWrite(*form, time, command));
    return std::optional(expiry);
  }
  return std::optional<Expiry>();
}

}  // namespace varve::resp
