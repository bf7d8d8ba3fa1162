#include "layers/course.h"
#include "session/session.h"

namespace varve {
namespace {

// For a new leader to be found.
constexpr Duration kPatience = 30s;

KeySpan SpanOf(const KeyRange& range) {
  const Course course(range);
  const CursorStart start = course.start();
  const std::string_view first = start.key.value_or("");
  return {start.ts == Timestamp{} ? EdgeAfter(first) : std::string(first), course.edge()};
}

}  // namespace

Task<Status> Session::Purge(KeyRange range) {
  co_await writes_.Drain();
  // A leader of release 0.4.0 could not decode the command.
  CO_RETURN_IF_ERROR(co_await RequireFormat4("PURGE"));
  const PurgeRange purge{Executor::Current().Random(), SpanOf(range)};
  Instant heard_at = Now();
  for (Backoff backoff(50ms, 300ms);; co_await backoff.Wait()) {
    MarkArrival();
    const Result<Receipt> answer = co_await Submit(purge);
    if (answer.ok() && answer->number != 0) co_return kOk;
    if (answer.ok()) {
      heard_at = Now();
    } else if (answer.Is(ErrorCode::kInvalid) || answer.Is(ErrorCode::kFull) ||
               answer.Is(ErrorCode::kCorrupt)) {
      co_return answer.error();
    } else if (Now() >= heard_at + kPatience) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "the purge may not be complete, since no leader answers: {}",
                          answer.error().message);
    }
  }
}

}  // namespace varve
