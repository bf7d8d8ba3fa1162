// Reading a command's arguments. Every failure here is kInvalid.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "server/resp/request.h"
#include "session/session.h"

namespace varve::resp {

template <typename... Args>
Error Invalid(fmt::format_string<Args...> format, Args&&... args) {
  return MakeError(ErrorCode::kInvalid, format, std::forward<Args>(args)...);
}

// In Redis's words.
Error SyntaxError();
Error WrongArity(std::string_view command);
Result<int64_t> ParseNumber(std::string_view text);

Result<When> ParseWhen(std::string_view text);
// The arguments from `first` up to `end`, or to the last.
std::vector<std::string> Strings(const Request& request, size_t first, size_t end = SIZE_MAX);

// Walks over a request's arguments.
class Arguments {
 public:
  Arguments(const Request& request, size_t first) : request_(request), next_(first) {}

  bool done() const { return next_ == request_.size(); }
  size_t left() const { return request_.size() - next_; }

  // Steps over the next argument if it is that keyword.
  bool Take(std::string_view keyword);

  // Each steps over the next argument, and fails if there is none.
  Result<std::string_view> Text();
  Result<std::string_view> Token();
  Result<Bytes> Value();
  Result<int64_t> Number();
  // A timestamp or a version.
  Result<Timestamp> Stamp();
  // A number of rows, from 1 to kMaxPageRows.
  Result<size_t> Limit();
  // Steps over `NOTAFTER ts` or `MAXTS ts`. If neither is next, the deadline has no timestamp.
  Result<Deadline> TakeDeadline();

  // Says that the next argument does not belong there.
  Error Unexpected() const;

 private:
  const Request& request_;
  size_t next_;
};

// The `NOTAFTER ts` or `MAXTS ts` that may end a request, after its `least` words.
struct Ending {
  size_t words = 0;  // Before it.
  Deadline deadline;
};
// Fails if over `most` words come before it. Without one, the request's deadline counts.
Result<Ending> ParseEnding(const Request& request, size_t least, size_t most);
// Unwraps `WITHDEADLINE command [argument ...] NOTAFTER|MAXTS ts`, and leaves any other request
// alone.
void UnwrapDeadline(Request& request);

// Steps over one of RANGE's bounds, and fails if something else is next.
Status TakeRangeBound(Arguments& arguments, KeyRange& range);
// RANGE's options from the third word on. Without `paged`, only its bounds. It takes
// WITHEXPIRES only if it has somewhere to say so.
Result<RangeQuery> ParseRange(const Request& request, bool paged, bool* with_expiries = nullptr);

}  // namespace varve::resp
