#include "server/resp/request_parser.h"

#include <algorithm>
#include <charconv>

#include "base/result.h"
#include "server/resp/inline_command.h"

namespace varve::resp {
namespace {

using Outcome = RequestParser::Outcome;

constexpr std::string_view kTerminator = "\r\n";
constexpr size_t kMaxHeaderBytes = 24;

std::optional<int64_t> HeaderNumber(std::string_view line) {
  int64_t number = 0;
  const auto [rest, error] = std::from_chars(line.begin(), line.end(), number);
  if (error != std::errc() || std::string_view(rest, line.end()) != "\r") return std::nullopt;
  return number;
}

// Takes a line of up to four digits from the front of `input`, if it starts with one.
std::optional<int64_t> TakeShortHeader(std::string_view& input) {
  int64_t number = 0;
  size_t digits = 0;
  for (; digits < std::min<size_t>(input.size(), 4) && absl::ascii_isdigit(input[digits]);
       ++digits) {
    number = 10 * number + (input[digits] - '0');
  }
  if (digits == 0 || !input.substr(digits).starts_with(kTerminator)) return std::nullopt;
  input.remove_prefix(digits + kTerminator.size());
  return number;
}

// "PUT /key HTTP/1.1" would otherwise be a valid write.
bool IsHttp(const std::vector<std::string>& words) {
  return (words.size() == 3 && words[2].starts_with("HTTP/")) || IsWord(words[0], "POST") ||
         IsWord(words[0], "Host:");
}

}  // namespace

Outcome RequestParser::Parse(std::string_view& input, const FrameLimits& limits) {
  while (!input.empty()) {
    if (const Outcome outcome = Step(input, limits); outcome != Outcome::kIncomplete) {
      return outcome;
    }
  }
  return Outcome::kIncomplete;
}

Outcome RequestParser::Step(std::string_view& input, const FrameLimits& limits) {
  switch (state_) {
    case State::kStart:
      state_ = input.front() == '*' ? State::kCount : State::kInline;
      if (state_ == State::kCount) input.remove_prefix(1);
      break;
    case State::kMarker:
      if (input.front() != '$') return Fail("expected '$', got " + Quoted(input.substr(0, 1)));
      input.remove_prefix(1);
      state_ = State::kLength;
      break;
    case State::kBody:
      return ReadBody(input);
    case State::kTerminator:
      return ReadTerminator(input);
    default:
      break;
  }
  return ReadLine(input, limits);
}

Outcome RequestParser::ReadLine(std::string_view& input, const FrameLimits& limits) {
  // Nearly every header is short, and came whole.
  if (state_ != State::kInline && line_.empty()) {
    if (const std::optional<int64_t> number = TakeShortHeader(input)) {
      return state_ == State::kCount ? OnCount(number, limits) : OnLength(number, limits);
    }
  }
  const size_t longest = state_ == State::kInline ? limits.inline_bytes : kMaxHeaderBytes;
  const size_t end = input.substr(0, longest + 1).find('\n');
  std::string_view line = input.substr(0, end);
  if (line_.size() + line.size() > longest) {
    return Fail(state_ == State::kInline ? "too big inline request" : "too big header");
  }
  if (end == std::string_view::npos) {
    line_.append(std::exchange(input, {}));
    return Outcome::kIncomplete;
  }
  input.remove_prefix(end + 1);

  std::string joined;
  if (!line_.empty()) {
    joined.swap(line_);
    line = joined.append(line);
  }
  if (state_ == State::kInline) return OnInline(line);
  if (state_ == State::kCount) return OnCount(HeaderNumber(line), limits);
  return OnLength(HeaderNumber(line), limits);
}

Outcome RequestParser::ReadBody(std::string_view& input) {
  const std::string_view part = input.substr(0, bytes_left_);
  if (!refused_ && !request_.skipped()) request_.Append(part);
  input.remove_prefix(part.size());
  bytes_left_ -= part.size();
  if (bytes_left_ > 0) return Outcome::kIncomplete;
  state_ = State::kTerminator;
  bytes_left_ = kTerminator.size();
  return ReadTerminator(input);
}

Outcome RequestParser::ReadTerminator(std::string_view& input) {
  for (; bytes_left_ > 0; --bytes_left_, input.remove_prefix(1)) {
    if (input.empty()) return Outcome::kIncomplete;
    if (input.front() != kTerminator[kTerminator.size() - bytes_left_]) {
      return Fail("a bulk string does not end where its length says");
    }
  }
  state_ = --arguments_left_ > 0 ? State::kMarker : State::kStart;
  if (std::exchange(awaits_name_, false)) {
    request_.Skip(/*oversized=*/true);
    refused_ = state_ == State::kMarker;
    return Outcome::kNamed;
  }
  if (state_ == State::kMarker || std::exchange(refused_, false)) return Outcome::kIncomplete;
  return request_.skipped() ? Outcome::kSkipped : Outcome::kRequest;
}

Outcome RequestParser::OnInline(std::string_view line) {
  const auto words = SplitInlineCommand(line);
  if (!words) return Fail("unbalanced quotes in request");
  state_ = State::kStart;
  if (words->empty()) return Outcome::kIncomplete;
  if (IsHttp(*words)) return Outcome::kHttp;
  for (const std::string& word : *words) {
    request_.Begin(word.size());
    request_.Append(word);
  }
  return Outcome::kRequest;
}

Outcome RequestParser::OnCount(std::optional<int64_t> count, const FrameLimits& limits) {
  if (!count) return Fail("invalid multibulk length");
  const bool too_many = std::cmp_greater(*count, limits.arguments);
  if (too_many && !limits.skips_oversized) {
    return Fail(fmt::format("invalid multibulk length: {} arguments, and the limit is {}", *count,
                            limits.arguments));
  }
  state_ = *count > 0 ? State::kMarker : State::kStart;
  arguments_left_ = static_cast<size_t>(std::max<int64_t>(*count, 0));
  declared_bytes_ = 0;
  if (!too_many) return Outcome::kIncomplete;
  request_.Skip(/*oversized=*/true);
  awaits_name_ = true;
  return Outcome::kSkipped;
}

Outcome RequestParser::OnLength(std::optional<int64_t> length, const FrameLimits& limits) {
  if (!length || *length < 0) return Fail("invalid bulk length");
  bytes_left_ = static_cast<size_t>(*length);
  state_ = State::kBody;
  if (refused_) return Outcome::kIncomplete;
  declared_bytes_ += bytes_left_;
  const bool too_long =
      bytes_left_ > limits.argument_bytes || declared_bytes_ > limits.request_bytes;
  if (too_long && !limits.skips_oversized) {
    return Fail(fmt::format("invalid bulk length: the limit is {} bytes, and {} for the request",
                            limits.argument_bytes, limits.request_bytes));
  }
  if (too_long || request_.bytes() + bytes_left_ > limits.room_bytes) request_.Skip(too_long);
  if (!request_.skipped()) request_.Begin(bytes_left_);
  refused_ = too_long && !awaits_name_;
  return refused_ ? Outcome::kSkipped : Outcome::kIncomplete;
}

Outcome RequestParser::Fail(std::string_view reason) {
  error_ = fmt::format("Protocol error: {}", reason);
  request_.Clear();
  return Outcome::kMalformed;
}

}  // namespace varve::resp
