#include "server/http/metrics.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace varve {
namespace {

std::string Sample(const std::string& text) {
  return fmt::format("{{value=\"{}\"}} 1",
                     absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

std::string Sample(auto number) { return fmt::format(" {}", number); }

}  // namespace

std::string FormatMetrics(std::span<const InfoField> fields) {
  std::string out;
  for (const InfoField& field : fields) {
    const bool own = field.name.starts_with("varve_");
    // Such as "role:master", which is there only because Redis clients look for it.
    if (!own && std::holds_alternative<std::string>(field.value)) continue;
    fmt::format_to(std::back_inserter(out), "# HELP {0} {1}\n# TYPE {0} {2}\n{0}{3}\n",
                   own ? field.name : "varve_" + field.name, field.help,
                   field.cumulative ? "counter" : "gauge",
                   std::visit([](const auto& value) { return Sample(value); }, field.value));
  }
  return out;
}

}  // namespace varve
