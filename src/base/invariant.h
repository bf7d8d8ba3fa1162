// Facts that only a bug in Varve can make false. They stay on in release builds. Bad input, damaged
// files and pruned data are errors, never invariants.
#pragma once

#include <string_view>

#include <fmt/format.h>

namespace varve {

[[noreturn]] void InvariantFailed(const char* file, int line, std::string_view test,
                                  std::string_view fact);

}  // namespace varve

#define INVARIANT(condition, fact)                   \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::varve::InvariantFailed(__FILE__, __LINE__, #condition, fact))

#define VARVE_INVARIANT_OP(a, op, b, fact)            \
  (__builtin_expect((a)op(b), 1)                      \
       ? void()                                       \
       : ::varve::InvariantFailed(__FILE__, __LINE__, \
                                  fmt::format("{} ({} vs {})", #a " " #op " " #b, a, b), fact))

#define INVARIANT_EQ(a, b, fact) VARVE_INVARIANT_OP(a, ==, b, fact)
#define INVARIANT_LE(a, b, fact) VARVE_INVARIANT_OP(a, <=, b, fact)
#define INVARIANT_LT(a, b, fact) VARVE_INVARIANT_OP(a, <, b, fact)
