// Reading the arguments that say when a key expires.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "proposal/expiry.h"
#include "server/commands/arguments.h"

namespace varve::resp {

// A way to give a time: as an option of a write, and as a command that changes only the expiry.
struct TimeForm {
  std::string_view option;
  std::string_view command;  // Empty if Redis has none.
  Expiry::Kind kind;
  Duration unit;
};

inline constexpr TimeForm kInSeconds{"ex", "expire", Expiry::Kind::kAfter, 1s};
inline constexpr TimeForm kInMillis{"px", "pexpire", Expiry::Kind::kAfter, 1ms};
inline constexpr TimeForm kAtSecond{"exat", "expireat", Expiry::Kind::kAt, 1s};
inline constexpr TimeForm kAtMilli{"pxat", "pexpireat", Expiry::Kind::kAt, 1ms};
inline constexpr TimeForm kAtTimestamp{"expires", "", Expiry::Kind::kAt, 1us};
inline constexpr std::array kRedisTimeForms = {&kInSeconds, &kInMillis, &kAtSecond, &kAtMilli};

// Both fail as Redis does, naming `command`. For a write, the time must be positive.
Result<Expiry> ParseTime(const TimeForm& form, std::string_view text, std::string_view command);
Result<Expiry> ParseTimeOfWrite(const TimeForm& form, std::string_view text,
                                std::string_view command);

// What PERSIST asks.
inline Expiry NoMoreExpiry() { return {.conditions = Expiry::kIfSet}; }

// The expiry among the options of SET or GETEX. As in Redis, an option may be repeated but not
// mixed with another, and its time is looked at only once all of the syntax is known to be right.
class ExpiryOption {
 public:
  // `keyword` is the one that takes no time, and means `meaning`.
  ExpiryOption(std::string_view keyword, Expiry meaning) : keyword_(keyword), meaning_(meaning) {}

  // Whether the next arguments were such an option.
  Result<bool> Take(Arguments& arguments);
  // Unset if there was none.
  Result<std::optional<Expiry>> Parse(std::string_view command) const;

 private:
  std::string_view keyword_;
  Expiry meaning_;
  bool has_keyword_ = false;
  const TimeForm* form_ = nullptr;
  std::string_view time_;
};

// Steps over the option of one of Varve's own writes, if one is next.
Result<std::optional<Expiry>> TakeExpiry(Arguments& arguments, std::string_view command);

}  // namespace varve::resp
