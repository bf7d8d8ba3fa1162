#include "base/invariant.h"

#include <cstdio>
#include <cstdlib>

namespace varve {

void InvariantFailed(const char* file, int line, std::string_view test, std::string_view fact) {
  fmt::print(stderr, "{}:{}: invariant failed: {}: {}\n", file, line, fact, test);
  std::abort();
}

}  // namespace varve
