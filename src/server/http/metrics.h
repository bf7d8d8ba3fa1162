#pragma once

#include <span>
#include <string>

#include "server/info.h"

namespace varve {

// INFO's fields in Prometheus's text format, each with a name that starts with "varve_". A field
// that holds text becomes a gauge of 1, with the text as its label "value".
std::string FormatMetrics(std::span<const InfoField> fields);

}  // namespace varve
