// Durations, dates and sizes as people write them.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/types.h"

namespace varve {

// "250ms", "2s", "10m", "1h30m". Never negative.
Result<Duration> ParseDuration(std::string_view text);
// In the largest unit that divides it, so that "90s" comes back as "90s".
std::string FormatDuration(Duration duration);

// RFC 3339: "2027-01-05T09:30:00Z". Dates before 1970 give 0.
std::optional<Timestamp> ParseInstant(const std::string& text);

// "64MiB", "2GiB", "512KiB", or a number of bytes.
Result<uint64_t> ParseSize(std::string_view text);
// To three figures, for people: "1.50 GiB".
std::string FormatSize(uint64_t bytes);

}  // namespace varve
