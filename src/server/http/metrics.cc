#include "server/http/metrics.h"

#include <array>
#include <utility>

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "store/request_waits.h"

namespace varve {
namespace {

constexpr auto kBucketLimits =
    std::to_array<Duration>({100us, 250us, 500us, 1ms, 2500us, 5ms, 10ms, 25ms, 50ms, 100ms, 250ms,
                             500ms, 1s, 2500ms, 5s, 10s});

std::string Heading(std::string_view name, std::string_view type, std::string_view help) {
  return fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
}

// One histogram for each of the label's values.
std::string Histograms(std::string_view name, std::string_view help, std::string_view label,
                       std::span<const std::string_view> values, std::span<const Histogram> waits) {
  const auto seconds = [](Duration time) { return std::chrono::duration<double>(time).count(); };
  std::string out = Heading(name, "histogram", help);
  for (size_t i = 0; i < values.size(); ++i) {
    const std::string labels = fmt::format("{}=\"{}\"", label, values[i]);
    const auto add_bucket = [&](auto limit, uint64_t count) {
      out += fmt::format("{}_bucket{{{},le=\"{}\"}} {}\n", name, labels, limit, count);
    };
    for (const Duration limit : kBucketLimits)
      add_bucket(seconds(limit), waits[i].CountUpTo(limit));
    add_bucket("+Inf", waits[i].count());
    out += fmt::format("{0}_sum{{{1}}} {2}\n{0}_count{{{1}}} {3}\n", name, labels,
                       seconds(waits[i].total()), waits[i].count());
  }
  return out;
}

std::string Label(std::string_view name, const std::string& text) {
  return fmt::format("{{{}=\"{}\"}}", name,
                     absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

std::string Sample(const std::string& text) { return Label("value", text) + " 1"; }

std::string Sample(auto number) { return fmt::format(" {}", number); }

}  // namespace

std::string FormatMetrics(std::span<const InfoField> fields) {
  std::string out;
  std::string_view last_name;
  for (const InfoField& field : fields) {
    const bool own = field.name.starts_with("varve_");
    // Such as "role:master", which is there only because Redis clients look for it.
    if (!own && std::holds_alternative<std::string>(field.value)) continue;
    const std::string name = own ? field.name : "varve_" + field.name;
    if (std::exchange(last_name, field.name) != field.name) {
      out += Heading(name, field.cumulative ? "counter" : "gauge", field.help);
    }
    out += field.cursor.empty() ? name : name + Label("cursor", field.cursor);
    out += std::visit([](const auto& value) { return Sample(value); }, field.value) + "\n";
  }
  return out;
}

std::string FormatRequests(const RequestStats& stats) {
  std::string out = Histograms("varve_request_seconds", "From a request's arrival to its reply",
                               "kind", kRequestKindNames, stats.ByKind());
  const RequestStats::ErrorCounts errors = stats.Errors();
  if (!errors.empty()) out += Heading("varve_request_errors", "counter", "Errors sent to clients");
  for (const auto& [word, count] : errors) {
    out += fmt::format("varve_request_errors{{error=\"{}\"}} {}\n", word, count);
  }
  return out;
}

std::string FormatStoreWaits() {
  return Histograms("varve_store_request_seconds",
                    "The time of a request to the store, with its wait for a turn", "operation",
                    kStoreOperationNames, StoreWaits());
}

}  // namespace varve
