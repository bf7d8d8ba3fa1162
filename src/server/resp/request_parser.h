#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/limits.h"
#include "server/resp/request.h"

namespace varve::resp {

struct FrameLimits {
  size_t arguments = 128 * kKiB;
  size_t argument_bytes = kMaxValueBytes;
  size_t request_bytes = 2 * kMaxValueBytes;
  size_t inline_bytes = 64 * kKiB;
  // A request that needs more memory than this is skipped, and the connection lives on.
  size_t room_bytes = SIZE_MAX;
  // Whether a request past the first three limits is skipped too, or counts as malformed. Many
  // clients answer a close by sending their pipeline again, with the part that has run.
  bool skips_oversized = true;
};

inline constexpr FrameLimits kLimitsBeforeLogin{.arguments = 10,
                                                .argument_bytes = 4 * kKiB,
                                                .request_bytes = 8 * kKiB,
                                                .inline_bytes = 4 * kKiB,
                                                .skips_oversized = false};

// Turns a connection's bytes into requests, however they are split. It reads arrays of bulk strings
// and inline commands, judges each limit from the header, and does no I/O.
class RequestParser {
 public:
  enum class Outcome : uint8_t {
    kIncomplete,  // The input is used up.
    kRequest,     // request() is whole, and not empty.
    kSkipped,     // A request is too large to keep. Only its name is kept, if that has come.
    kNamed,       // request() is the name of one that was skipped before it came.
    kMalformed,   // See error(). The rest of the stream has no meaning.
    kHttp,        // Likewise. A web page can make a browser send this, with commands in the body.
  };

  // Consumes the front of `input`, up to the end of the next request, or to the header that puts it
  // past a limit. The caller clears request() before parsing the one after.
  Outcome Parse(std::string_view& input, const FrameLimits& limits);

  Request& request() { return request_; }
  const std::string& error() const { return error_; }
  bool between_requests() const { return state_ == State::kStart; }
  size_t bytes() const { return request_.bytes() + line_.size(); }

 private:
  enum class State : uint8_t { kStart, kInline, kCount, kMarker, kLength, kBody, kTerminator };

  // Each consumes some input, and returns kIncomplete unless Parse must stop.
  Outcome Step(std::string_view& input, const FrameLimits& limits);
  Outcome ReadLine(std::string_view& input, const FrameLimits& limits);
  Outcome ReadBody(std::string_view& input);
  Outcome ReadTerminator(std::string_view& input);

  Outcome OnInline(std::string_view line);
  Outcome OnCount(std::optional<int64_t> count, const FrameLimits& limits);
  Outcome OnLength(std::optional<int64_t> length, const FrameLimits& limits);
  Outcome Fail(std::string_view reason);

  State state_ = State::kStart;
  size_t arguments_left_ = 0;
  size_t bytes_left_ = 0;  // Of the argument, or of its terminator.
  size_t declared_bytes_ = 0;
  bool awaits_name_ = false;  // Parse has given kSkipped for this request, and owes kNamed.
  bool refused_ = false;      // Parse has given kSkipped for this request, and discards its rest.
  std::string line_;          // The start of a line whose end has not arrived.
  Request request_;
  std::string error_;
};

}  // namespace varve::resp
