#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/types.h"

namespace varve::transfer {

struct FileRow {
  std::string key;
  std::string value;
  uint64_t line = 0;     // Where it starts.
  Timestamp expires_ts;  // Zero for never.
};

using FileRows = std::deque<FileRow>;

// Turns a file's lines into rows. An error names its line, and is the last thing that it gives.
class RowParser {
 public:
  virtual ~RowParser() = default;

  // Appends the rows that this line completes. A NUL must follow `text`.
  virtual Status Parse(std::string_view text, uint64_t line, FileRows& rows) = 0;
  // Whether the next line goes on with a row that has begun.
  virtual bool within_row() const { return false; }
  // Appends any that it has held back. Fails if the file may not end here.
  virtual Status Finish(FileRows& rows) = 0;
  // Appends any row that it holds back in case that is the last, since more of the file follows.
  virtual Status Release(FileRows& /*rows*/) { return kOk; }
};

}  // namespace varve::transfer
