#include "base/executor.h"

#include "base/invariant.h"

namespace varve {

Executor& Executor::Current() {
  INVARIANT(current_ != nullptr, "asynchronous code runs on an executor");
  return *current_;
}

Duration Jitter(Duration limit) {
  return Duration(Executor::Current().Random() % static_cast<uint64_t>(limit.count() + 1));
}

}  // namespace varve
