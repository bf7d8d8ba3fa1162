#include "layers/cluster_state.h"

#include "base/units.h"

namespace varve {

Status ChangeSetting(Settings& settings, std::string_view name, Duration value) {
  for (const SettingSpec& spec : kSettingSpecs) {
    if (spec.name != name) continue;
    if (value < spec.least || value > spec.most) {
      return MakeError(ErrorCode::kInvalid, "{} must be from {} to {}, not {}", name,
                       FormatDuration(spec.least), FormatDuration(spec.most),
                       FormatDuration(value));
    }
    settings.*spec.field = value;
    return kOk;
  }
  return MakeError(ErrorCode::kInvalid,
                   "{} is not a setting; they are retention, checkpoint-interval and lease",
                   Quoted(name));
}

}  // namespace varve
