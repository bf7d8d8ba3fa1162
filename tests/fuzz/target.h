// Fuzz targets. Those for stored bytes seal their input with the right checksums, so that the
// fuzzer reaches the code behind them.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/envelope.h"

namespace varve::fuzz {

using Inputs = std::vector<std::string>;

struct Target {
  std::string_view name;
  // Ends the process if the input shows a fault. False if the input was refused.
  bool (*run)(const std::string& input);
  // Sound inputs to start from. None is refused.
  Inputs (*seeds)();
  // What once crashed it, and must be refused. Saved bytes would go stale with each new field.
  Inputs (*crashers)() = [] { return Inputs(); };
};

extern const Target kResp, kHandshake, kToLeader, kToFollower, kQuestions, kAnswers, kLog,
    kManifest, kDelta, kTable, kBlob, kCacheRequests, kCacheReplies, kCsv, kJsonLines, kGreetings,
    kToDeputy, kOldLog, kFilter, kPartOrder, kWrittenPart;
inline constexpr std::array kTargets = {
    &kResp,         &kHandshake, &kToLeader,   &kToFollower, &kQuestions, &kAnswers,
    &kLog,          &kManifest,  &kDelta,      &kTable,      &kBlob,      &kCacheRequests,
    &kCacheReplies, &kCsv,       &kJsonLines,  &kGreetings,  &kToDeputy,  &kOldLog,
    &kFilter,       &kPartOrder, &kWrittenPart};

// An input may hold several messages, records or blocks. A separator survives mutation better than
// lengths would.
inline constexpr std::string_view kSeparator = "<|>";
inline Inputs Split(const std::string& input) {
  return absl::StrSplit(input, std::string(kSeparator));
}
inline std::string Join(const Inputs& parts) {
  return absl::StrJoin(parts, std::string(kSeparator));
}

template <typename T>
std::string Text(const T& value) {
  return std::string(Encode(value).view());
}

// An envelope with a good checksum around any body.
inline Bytes SealAsIs(ClusterId cluster, std::string_view name, std::string_view body) {
  std::string envelope = std::string(internal::kEnvelopeHeaderBytes, '\0').append(body);
  internal::FinishEnvelope(cluster, name, envelope);
  return Bytes(std::move(envelope));
}

}  // namespace varve::fuzz
