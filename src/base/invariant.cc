#include "base/invariant.h"

#include "base/logging.h"

namespace varve {

void InvariantFailed(const char* file, int line, std::string_view test, std::string_view fact) {
  Abort(fmt::format("{}:{}: invariant failed: {}: {}", file, line, fact, test));
}

}  // namespace varve
