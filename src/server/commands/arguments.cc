#include "server/commands/arguments.h"

#include <absl/strings/ascii.h>

#include "base/quantities.h"
#include "server/commands/filter_arguments.h"

namespace varve::resp {
namespace {

constexpr size_t kLongestWhen = 64;
// A page's `next` need not be a key, so a bound may be longer than one.
constexpr size_t kMaxBoundBytes = 2 * kMaxKeyBytes;

Result<std::string> TakeBoundKey(Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::string_view key, arguments.Text());
  if (key.size() > kMaxBoundBytes) {
    return Invalid("a bound may have {} bytes, and this one has {}", kMaxBoundBytes, key.size());
  }
  return std::string(key);
}

Status TakeBound(Arguments& arguments, bool inclusive, std::optional<Bound>& bound) {
  if (bound) return Invalid("syntax error: give at most one lower bound and one upper bound");
  ASSIGN_OR_RETURN(std::string key, TakeBoundKey(arguments));
  bound = {std::move(key), inclusive};
  return kOk;
}

Status TakeRangeOption(Arguments& arguments, bool paged, RangeQuery& query) {
  ASSIGN_OR_RETURN(const bool filters, paged ? TakeFilter(arguments, query) : false);
  if (filters) return kOk;
  if (paged && arguments.Take("limit")) {
    ASSIGN_OR_RETURN(query.limit, arguments.Limit());
  } else if (paged && arguments.Take("rev")) {
    query.reverse = true;
  } else if (paged && arguments.Take("keysonly")) {
    query.keys_only = true;
  } else {
    return TakeRangeBound(arguments, query.range);
  }
  return kOk;
}

}  // namespace

Error SyntaxError() { return Invalid("syntax error"); }

Error WrongArity(std::string_view command) {
  return Invalid("wrong number of arguments for '{}' command", command);
}

Result<int64_t> ParseNumber(std::string_view text) {
  if (const auto number = ParseInteger(text)) return *number;
  return Invalid("value is not an integer or out of range");
}

Result<When> ParseWhen(std::string_view text) {
  if (IsWord(text, "latest")) return When::Latest();
  if (IsWord(text, "recent")) return When::Recent();
  if (text.starts_with('-') && text.size() <= kLongestWhen) {
    if (const auto ago = ParseDuration(text.substr(1)); ago.ok()) return When::Ago(*ago);
  } else if (text.size() <= kLongestWhen) {
    if (const auto number = ParseInteger(text)) return When::At({*number});
    if (const auto instant = ParseInstant(std::string(text))) return When::Date(*instant);
  }
  return Invalid(
      "{} is not a time: give LATEST, RECENT, a timestamp in microseconds, an instant such as "
      "2027-01-05T09:30:00Z, or an age such as -30s",
      Quoted(text));
}

std::vector<std::string> Strings(const Request& request, size_t first, size_t end) {
  end = std::min(end, request.size());
  std::vector<std::string> strings;
  strings.reserve(end - first);
  for (size_t i = first; i < end; ++i) strings.emplace_back(request[i]);
  return strings;
}

bool Arguments::Take(std::string_view keyword) {
  if (done() || !IsWord(request_[next_], keyword)) return false;
  ++next_;
  return true;
}

Result<std::string_view> Arguments::Text() {
  if (done()) return Invalid("syntax error: the command ends before its last argument");
  return request_[next_++];
}

Result<std::string_view> Arguments::Token() {
  ASSIGN_OR_RETURN(const std::string_view token, Text());
  if (!token.empty() && token.size() <= kMaxTokenBytes) return token;
  return Invalid("a token must have 1 to {} bytes, and this one has {}", kMaxTokenBytes,
                 token.size());
}

Result<Bytes> Arguments::Value() {
  RETURN_IF_ERROR(Text());
  return request_.Value(next_ - 1);
}

Result<int64_t> Arguments::Number() {
  ASSIGN_OR_RETURN(const std::string_view text, Text());
  return ParseNumber(text);
}

Result<Timestamp> Arguments::Stamp() {
  ASSIGN_OR_RETURN(const std::string_view text, Text());
  const auto number = ParseInteger(text);
  if (!number || *number < 0) {
    return Invalid("{} is not a timestamp or a version: give microseconds since 1970",
                   Quoted(text));
  }
  return Timestamp{*number};
}

Result<size_t> Arguments::Limit() {
  ASSIGN_OR_RETURN(const int64_t limit, Number());
  if (limit < 1 || std::cmp_greater(limit, kMaxPageRows)) {
    return Invalid("LIMIT must be from 1 to {}, not {}", kMaxPageRows, limit);
  }
  return static_cast<size_t>(limit);
}

Error Arguments::Unexpected() const {
  return Invalid("syntax error at {}", Quoted(request_[next_]));
}

Result<Deadline> Arguments::TakeDeadline() {
  for (const DeadlineKind kind : {DeadlineKind::kNotAfter, DeadlineKind::kMaxTs}) {
    if (!Take(KeywordOf(kind))) continue;
    ASSIGN_OR_RETURN(const Timestamp ts, Stamp());
    return Deadline{ts, kind};
  }
  return Deadline{};
}

Result<Ending> ParseEnding(const Request& request, size_t least, size_t most) {
  Ending ending{request.size(), request.deadline()};
  if (ending.words >= least + 2) {
    ASSIGN_OR_RETURN(const Deadline own, Arguments(request, ending.words - 2).TakeDeadline());
    ending.deadline = Stricter(ending.deadline, own);
    if (own.ts) ending.words -= 2;
  }
  if (ending.words > most) return WrongArity(absl::AsciiStrToLower(std::string(request[0])));
  return ending;
}

void UnwrapDeadline(Request& request) {
  if (request.deadline().ts || !IsWord(request[0], "withdeadline")) return;
  const Result<Ending> ending = ParseEnding(request, 2, request.size());
  if (ending.ok() && ending->deadline.ts) request.Unwrap(ending->deadline);
}

Status TakeRangeBound(Arguments& arguments, KeyRange& range) {
  if (arguments.Take("from")) return TakeBound(arguments, true, range.lower);
  if (arguments.Take("after")) return TakeBound(arguments, false, range.lower);
  if (arguments.Take("to")) return TakeBound(arguments, true, range.upper);
  if (arguments.Take("before")) return TakeBound(arguments, false, range.upper);
  if (!range.prefix.empty() || !arguments.Take("prefix")) return arguments.Unexpected();
  ASSIGN_OR_RETURN(range.prefix, TakeBoundKey(arguments));
  return kOk;
}

Result<RangeQuery> ParseRange(const Request& request, bool paged, bool* with_expiries) {
  RangeQuery query;
  for (Arguments arguments(request, 2); !arguments.done();) {
    if (with_expiries != nullptr && arguments.Take("withexpires")) {
      *with_expiries = true;
    } else if (with_expiries != nullptr && arguments.Take("withexpired")) {
      *with_expiries = query.with_expired = true;
    } else {
      RETURN_IF_ERROR(TakeRangeOption(arguments, paged, query));
    }
  }
  RETURN_IF_ERROR(CheckFilter(query));
  return query;
}

}  // namespace varve::resp
