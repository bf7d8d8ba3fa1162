// What tests use to steer and watch production code. None of it is compiled into the product.
#pragma once

#include <string_view>

#include "base/future.h"
#include "base/result.h"

#if VARVE_TESTING

namespace varve {

// A test installs one of these while nothing else runs. Any thread may then call it.
class Hooks {
 public:
  virtual ~Hooks() = default;

  // The task that reached the pause point goes on when the future is ready.
  virtual Future<Done> Pause(std::string_view point) = 0;
  virtual void Reached(std::string_view name) = 0;

  static inline Hooks* installed = nullptr;
};

// Whether the environment variable VARVE_PLANTED_BUG names this bug.
bool IsPlanted(std::string_view bug);

}  // namespace varve

// A named place in a coroutine where a test can park it.
#define PAUSE_POINT(point)                                                           \
  do {                                                                               \
    if (::varve::Hooks::installed) co_await ::varve::Hooks::installed->Pause(point); \
  } while (false)
// Marks and counts a rare branch, so that a sweep can show that it was taken.
#define REACHED(name) \
  (::varve::Hooks::installed ? ::varve::Hooks::installed->Reached(name) : void())
// True when a test has switched this bug on, to show that the checks catch it.
#define PLANTED_BUG(bug) ::varve::IsPlanted(bug)

#else

#define PAUSE_POINT(point) void()
#define REACHED(name) void()
#define PLANTED_BUG(bug) false

#endif
