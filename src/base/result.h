// Errors, and values that may be errors.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include <fmt/format.h>

#include "base/invariant.h"

namespace varve {

// Chosen by what the caller should do next. Verdicts in the log store these numbers: only append.
enum class ErrorCode : uint8_t {
  kInvalid,      // The request or setting is wrong.
  kTooOld,       // Below the horizon.
  kFuture,       // Too far ahead of the cluster's clock to wait for.
  kLagging,      // This node cannot show that it is fresh enough.
  kConflict,     // A condition was false.
  kNoLeader,     // Not applied; safe to send again.
  kOverloaded,   // Not applied; safe to send again.
  kUnknown,      // The write may or may not commit.
  kUnavailable,  // The store did not answer.
  kCorrupt,      // The store gave damaged bytes.
  kNoPin,        // No such pin.
  kNotYet,       // Above a View's applied timestamp: wait for a newer View.
  kNotFound,     // The store has no such object. Never means that a key is absent.
  kExists,       // The store already has an object of that name.
  kFull,         // The store has no room.
  kLate,         // The write's deadline had passed. Not applied.
  kNoPerm,       // The user's role or prefixes do not allow it. Not applied.
  kLast = kNoPerm,
};

// The first word of the error reply that a client sees.
std::string_view ErrorWord(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::kInvalid;
  std::string message;
};

template <typename... Args>
Error MakeError(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

// A user's bytes made fit for a message: quoted, escaped and cut short.
std::string Quoted(std::string_view bytes);

template <typename T>
class [[nodiscard]] Result {
 public:
  template <typename U = T>
    requires(std::is_convertible_v<U, T> && !std::is_same_v<std::decay_t<U>, Result>)
  Result(U&& value) : state_(std::in_place_index<0>, std::forward<U>(value)) {}  // NOLINT
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}      // NOLINT

  bool ok() const { return state_.index() == 0; }
  bool Is(ErrorCode code) const { return !ok() && error().code == code; }

  const Error& error() const {
    INVARIANT(!ok(), "only a failure has an error");
    return *std::get_if<1>(&state_);
  }

  const T& operator*() const& { return *operator->(); }
  T& operator*() & { return *operator->(); }
  T&& operator*() && { return std::move(*operator->()); }
  const T* operator->() const {
    INVARIANT(ok(), error().message);
    return std::get_if<0>(&state_);
  }
  T* operator->() {
    INVARIANT(ok(), error().message);
    return std::get_if<0>(&state_);
  }

 private:
  std::variant<T, Error> state_;
};

using Done = std::monostate;
using Status = Result<Done>;
inline constexpr Done kOk;

}  // namespace varve

template <>
struct fmt::formatter<varve::Error> : fmt::formatter<std::string_view> {
  auto format(const varve::Error& error, fmt::format_context& context) const {
    return fmt::format_to(context.out(), "{} {}", varve::ErrorWord(error.code), error.message);
  }
};

// NOLINTBEGIN(bugprone-macro-parentheses)
#define VARVE_JOIN_TOKENS(a, b) a##b
#define VARVE_JOIN(a, b) VARVE_JOIN_TOKENS(a, b)
#define VARVE_CHECK_RESULT(leave, ...)                                    \
  do {                                                                    \
    if (const auto& checked_result = (__VA_ARGS__); !checked_result.ok()) \
      leave checked_result.error();                                       \
  } while (false)
#define VARVE_UNWRAP_RESULT(leave, name, target, ...) \
  auto name = (__VA_ARGS__);                          \
  if (!name.ok()) leave name.error();                 \
  target = *std::move(name)
// NOLINTEND(bugprone-macro-parentheses)

// Pass an error up to the caller. The CO_ forms are for coroutines.
#define RETURN_IF_ERROR(...) VARVE_CHECK_RESULT(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) VARVE_CHECK_RESULT(co_return, __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  VARVE_UNWRAP_RESULT(return, VARVE_JOIN(result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  VARVE_UNWRAP_RESULT(co_return, VARVE_JOIN(result_, __COUNTER__), target, __VA_ARGS__)
