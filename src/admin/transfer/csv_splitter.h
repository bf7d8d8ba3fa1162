#pragma once

#include <csv.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace varve::transfer {

using Cells = std::span<const std::string>;

Cells WithoutEmptyEnd(Cells cells);

// Splits lines into records by RFC 4180, and trims the blanks around each cell's text or quotes.
class CsvSplitter {
 public:
  explicit CsvSplitter(char delimiter);
  CsvSplitter(const CsvSplitter&) = delete;
  CsvSplitter& operator=(const CsvSplitter&) = delete;
  ~CsvSplitter() { csv_free(&parser_); }

  // Whether this line ends a record. After an error, the next line starts a new one.
  Result<bool> Feed(std::string_view text, uint64_t line);
  // Fails if a quoted cell is open.
  Status Finish() const;

  // Whether a quoted cell goes on in the next line.
  bool open() const { return open_; }
  // The last record. A blank line has no cells.
  Cells cells() const { return {cells_.data(), count_}; }
  uint64_t first_line() const { return first_line_; }
  char delimiter() const { return static_cast<char>(parser_.delim_char); }

 private:
  static void OnCell(void* text, size_t size, void* self);
  static void OnRecord(int terminator, void* self);
  Error Abandon(Error error);

  csv_parser parser_{};
  std::vector<std::string> cells_;  // Kept between records, to spare allocations.
  size_t count_ = 0;
  size_t record_bytes_ = 0;
  uint64_t first_line_ = 0;
  bool open_ = false;
};

}  // namespace varve::transfer
