#pragma once

#include <cstdint>
#include <limits>
#include <string>

#include "admin/transfer/output.h"
#include "client/progress_bar.h"
#include "client/scan.h"

namespace varve::transfer {

enum class Format : uint8_t {
  kText,  // An escaped key and value, with a tab between them.
  kJsonLines,
  kCsv,
};

struct ExportOptions {
  // As PIN takes it.
  std::string when = "LATEST";
  client::ScanOptions scan;
  uint64_t limit = std::numeric_limits<uint64_t>::max();
  Format format = Format::kText;
};

struct ExportReport {
  uint64_t rows = 0;
  Timestamp ts;
};

// Writes the rows at one timestamp, which stays pinned however slowly `output` is read. It stops
// early, with no error, if `output` is closed. `progress`, which may be null, counts rows.
Task<Result<ExportReport>> Export(client::Client& client, ExportOptions options, Output& output,
                                  client::ProgressBar* progress);

}  // namespace varve::transfer
