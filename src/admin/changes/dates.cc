#include "admin/changes/dates.h"

#include <algorithm>

#include <absl/time/time.h>

#include "client/scan.h"

namespace varve {
namespace {

constexpr size_t kDatesAtOnce = 256;
constexpr Duration kLongestRecording = 500ms;

Future<Result<Bytes>> Ask(client::Client& client, Timestamp date) {
  const std::string when =
      absl::FormatTime(absl::RFC3339_full, absl::FromUnixMicros(date.value), absl::UTCTimeZone());
  // Crossed bounds cost no lookup.
  return client.connection().Call({"RANGE", when, "FROM", "b", "BEFORE", "a"});
}

}  // namespace

std::optional<Timestamp> TimestampOfDate(std::span<const SavedDate> saved, Timestamp date) {
  const auto before = std::ranges::find(saved, DateStepAt(date), &SavedDate::date);
  if (before == saved.end()) return std::nullopt;
  if (before->date == date) return before->ts;
  const auto after = std::ranges::find(saved, before->date + kDateStep, &SavedDate::date);
  if (after == saved.end()) return std::nullopt;
  // The lead may have changed at any moment between them.
  const Duration lead = std::min(before->ts - before->date, after->ts - after->date);
  return std::min(std::max(date + lead, before->ts), after->ts);
}

Task<std::vector<SavedDate>> DateRecorder::Record(client::Client& client, Timestamp ts) {
  std::vector<SavedDate> saved;
  for (const Instant end = Now() + kLongestRecording; Now() < end;) {
    std::vector<Future<Result<Bytes>>> replies;
    for (Timestamp date = dated_until_ + kDateStep;
         date + lead_ <= ts && replies.size() < kDatesAtOnce; date = date + kDateStep) {
      replies.push_back(Ask(client, date));
    }
    if (replies.empty()) break;
    for (Future<Result<Bytes>>& reply : replies) {
      const Result<Bytes> bytes = co_await reply;
      const Result<client::Page> page = bytes.ok() ? client::ParsePage(*bytes) : bytes.error();
      const bool refused = page.Is(ErrorCode::kInvalid) || page.Is(ErrorCode::kTooOld);
      if (!page.ok() && !refused) co_return saved;
      dated_until_ = dated_until_ + kDateStep;
      if (refused) continue;
      saved.push_back({dated_until_, page->ts});
      lead_ = page->ts - dated_until_;
    }
  }
  co_return saved;
}

}  // namespace varve
