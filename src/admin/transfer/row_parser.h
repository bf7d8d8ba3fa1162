#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace varve::transfer {

struct FileRow {
  std::string key;
  std::string value;
  uint64_t line = 0;  // Where it starts.
};

// Turns a file's lines into rows. An error names its line, and is the last thing that it gives.
class RowParser {
 public:
  virtual ~RowParser() = default;

  // The row that this line completes, if any. A NUL must follow `text`.
  virtual Result<std::optional<FileRow>> Parse(std::string_view text, uint64_t line) = 0;
  // Fails if the file may not end here.
  virtual Status Finish() = 0;
};

}  // namespace varve::transfer
