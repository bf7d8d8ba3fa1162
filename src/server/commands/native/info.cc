#include "server/commands/native/info.h"

#include <utility>

#include "server/commands/arguments.h"

namespace varve::resp {
namespace {

// The sections that a request asks for.
class InfoText {
 public:
  explicit InfoText(const Request& request) : request_(request) {}

  // Adds the section's heading, if it is wanted, and says whether it is.
  bool Begin(std::string_view section, bool is_default = true) {
    bool wanted = is_default && request_.size() == 1;
    for (size_t i = 1; i < request_.size(); ++i) {
      const std::string_view argument = request_[i];
      wanted |= IsWord(argument, section) || IsWord(argument, "all") ||
                IsWord(argument, "everything") || (is_default && IsWord(argument, "default"));
    }
    if (wanted) Line("{}# {}", text_.empty() ? "" : "\r\n", section);
    return wanted;
  }

  template <typename... Args>
  void Line(fmt::format_string<Args...> format, Args&&... args) {
    text_ += fmt::format(format, std::forward<Args>(args)...) + "\r\n";
  }

  const std::string& text() const { return text_; }

 private:
  const Request& request_;
  std::string text_;
};

void AddFields(const Client& client, InfoText& info) {
  std::string_view section;
  bool wanted = false;
  for (const InfoField& field : client.service.Info()) {
    if (field.section == kKeyspaceSection && client.user().confined()) continue;
    if (std::exchange(section, field.section) != field.section) wanted = info.Begin(section);
    if (!wanted || !field.cursor.empty()) continue;
    std::visit([&](const auto& value) { info.Line("{}:{}", field.name, value); }, field.value);
  }
}

void AddCommandStats(const RequestStats& stats, InfoText& info) {
  for (const auto& [name, calls] : stats.ByCommand()) {
    const uint64_t count = calls.waits.count();
    const auto us = static_cast<double>(calls.waits.total().count());
    info.Line(
        "cmdstat_{}:calls={},usec={:.0f},usec_per_call={:.2f},rejected_calls={},failed_calls={}",
        name, count, us, count == 0 ? 0 : us / static_cast<double>(count), calls.rejected,
        calls.failed);
  }
}

void AddLatencyStats(const RequestStats& stats, InfoText& info) {
  for (const auto& [name, calls] : stats.ByCommand()) {
    if (calls.waits.count() == 0) continue;
    const auto us = [&](double fraction) { return 1000 * calls.waits.PercentileMs(fraction); };
    info.Line("latency_percentiles_usec_{}:p50={:.3f},p99={:.3f},p99.9={:.3f}", name, us(0.5),
              us(0.99), us(0.999));
  }
}

}  // namespace

Status RunInfo(Call call) {
  const Service& service = call.client.service;
  InfoText info(call.request);
  AddFields(call.client, info);
  if (info.Begin("Commandstats", /*is_default=*/false)) AddCommandStats(service.stats, info);
  if (info.Begin("Errorstats")) {
    for (const auto& [word, count] : service.stats.Errors()) {
      info.Line("errorstat_{}:count={}", word, count);
    }
  }
  if (info.Begin("Latencystats", /*is_default=*/false)) AddLatencyStats(service.stats, info);
  call.reply.Text(info.text());
  return kOk;
}

}  // namespace varve::resp
