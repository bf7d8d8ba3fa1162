#include "cluster/messages/member.h"

#include <algorithm>

#include <absl/strings/ascii.h>

namespace varve {
namespace {

Status ValidateName(std::string_view name, std::string_view kind) {
  constexpr size_t kMaxNameBytes = 64;
  const auto allowed = [](char c) {
    return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_';
  };
  if (!name.empty() && name.size() <= kMaxNameBytes && std::ranges::all_of(name, allowed)) {
    return kOk;
  }
  return MakeError(ErrorCode::kInvalid,
                   "{} is not a {} name: use 1 to {} letters, digits, dots, dashes and underscores",
                   Quoted(name), kind, kMaxNameBytes);
}

}  // namespace

Status ValidateNodeName(std::string_view name) { return ValidateName(name, "node"); }

Status ValidateZone(std::string_view zone) {
  return zone.empty() ? kOk : ValidateName(zone, "zone");
}

}  // namespace varve
