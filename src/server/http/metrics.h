#pragma once

#include <span>
#include <string>

#include "server/info.h"
#include "server/request_stats.h"

namespace varve {

// INFO's fields in Prometheus's text format, each with a name that starts with "varve_". A field
// that holds text becomes a gauge of 1, with the text as its label "value".
std::string FormatMetrics(std::span<const InfoField> fields);

// The histogram varve_request_seconds, and the counter varve_request_errors.
std::string FormatRequests(const RequestStats& stats);
// The histogram varve_store_request_seconds.
std::string FormatStoreWaits();

}  // namespace varve
