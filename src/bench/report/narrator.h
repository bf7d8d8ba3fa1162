#pragma once

#include <cstdio>
#include <string_view>

#include <fmt/format.h>

#include "base/logging.h"

namespace varve::bench {

// Tells people what is happening, a whole line at a time. Any thread may use it.
class Narrator {
 public:
  explicit Narrator(std::FILE* out) : out_(out) {}

  void Say(std::string_view line) const { Print(out_, fmt::format("{}\n", line)); }
  // Stands out among the lines of figures.
  void Announce(std::string_view event) const { Say(fmt::format("    >> {}", event)); }

 private:
  std::FILE* out_;
};

}  // namespace varve::bench
