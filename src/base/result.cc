#include "base/result.h"

#include <absl/strings/escaping.h>

namespace varve {

std::string_view ErrorWord(ErrorCode code) {
  switch (code) {
    case ErrorCode::kTooOld:
      return "TOOOLD";
    case ErrorCode::kFuture:
      return "FUTURE";
    case ErrorCode::kLagging:
    case ErrorCode::kNotYet:
      return "LAGGING";
    case ErrorCode::kConflict:
      return "CONFLICT";
    case ErrorCode::kNoLeader:
      return "NOLEADER";
    case ErrorCode::kOverloaded:
      return "OVERLOADED";
    case ErrorCode::kUnknown:
      return "UNKNOWN";
    case ErrorCode::kUnavailable:
    case ErrorCode::kNotFound:
      return "UNAVAILABLE";
    case ErrorCode::kCorrupt:
      return "CORRUPT";
    case ErrorCode::kNoPin:
      return "NOPIN";
    case ErrorCode::kFull:
      return "FULL";
    case ErrorCode::kLate:
      return "LATE";
    case ErrorCode::kNoPerm:
      return "NOPERM";
    case ErrorCode::kInvalid:
    case ErrorCode::kExists:
      break;
  }
  return "ERR";
}

std::string Quoted(std::string_view bytes) {
  constexpr size_t kShownBytes = 128;
  return fmt::format("'{}{}'", absl::CHexEscape(std::string(bytes.substr(0, kShownBytes))),
                     bytes.size() > kShownBytes ? "..." : "");
}

}  // namespace varve
