#include "base/quantities.h"

#include <array>
#include <charconv>
#include <utility>

#include <absl/time/time.h>

namespace varve {
namespace {

constexpr std::array<std::pair<std::string_view, uint64_t>, 5> kSizeUnits = {
    {{"TiB", 1024 * kGiB}, {"GiB", kGiB}, {"MiB", kMiB}, {"KiB", kKiB}, {"B", 1}}};

}  // namespace

Result<Duration> ParseDuration(std::string_view text) {
  constexpr absl::Duration kLongest = absl::Hours(24 * 365 * 100);
  // The library's largest unit is the hour, so leading days are read as hours, and multiplied.
  const size_t unit = text.find_first_not_of("0123456789.");
  const bool has_days = unit != std::string_view::npos && text[unit] == 'd';
  const std::string days = has_days ? std::string(text.substr(0, unit)) + "h" : "0s";
  const std::string rest = has_days ? "0s" + std::string(text.substr(unit + 1)) : std::string(text);
  absl::Duration in_hours;
  absl::Duration parsed;
  const bool read = absl::ParseDuration(days, &in_hours) && absl::ParseDuration(rest, &parsed);
  parsed += 24 * in_hours;
  if (!read || parsed < absl::ZeroDuration() || parsed > kLongest) {
    return MakeError(ErrorCode::kInvalid, "{} is not a duration such as 250ms, 2s, 10m, 1h or 7d",
                     Quoted(text));
  }
  return absl::ToChronoMicroseconds(parsed);
}

std::string FormatDuration(Duration duration) {
  constexpr std::array<std::pair<std::string_view, Duration>, 4> kUnits = {
      {{"h", 1h}, {"m", 1min}, {"s", 1s}, {"ms", 1ms}}};
  if (duration == 0s) return "0s";
  for (const auto& [suffix, unit] : kUnits) {
    if (duration % unit == 0s) return fmt::format("{}{}", duration / unit, suffix);
  }
  return fmt::format("{}us", duration.count());
}

std::optional<Timestamp> ParseInstant(const std::string& text) {
  // The library would also take "infinite-future", and years that overflow a timestamp.
  if (text.find('-') != std::string_view("YYYY").size()) return std::nullopt;
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) return std::nullopt;
  return Timestamp{std::max<int64_t>(absl::ToUnixMicros(time), 0)};
}

Result<uint64_t> ParseSize(std::string_view text) {
  uint64_t count = 0;
  const auto [end, failure] = std::from_chars(text.begin(), text.end(), count);
  const std::string_view given(end, text.end());
  if (failure == std::errc()) {
    if (given.empty()) return count;
    for (const auto& [suffix, unit] : kSizeUnits) {
      if (given == suffix && count <= UINT64_MAX / unit) return count * unit;
    }
  }
  return MakeError(ErrorCode::kInvalid, "{} is not a size such as 64MiB or 2GiB", Quoted(text));
}

std::string FormatSize(uint64_t bytes) {
  for (const auto& [suffix, unit] : kSizeUnits) {
    if (unit == 1 || bytes < unit) continue;
    const double count = static_cast<double>(bytes) / static_cast<double>(unit);
    return fmt::format("{:.{}f} {}", count, (count < 10) + (count < 100), suffix);
  }
  return fmt::format("{} B", bytes);
}

}  // namespace varve
