#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "admin/transfer/csv_splitter.h"

namespace varve::transfer {

inline constexpr std::string_view kDelimiters = ",;\t|";

struct CsvHeader {
  const std::string& key_name() const { return names[key_index]; }
  // Whether the record holds just these names, in any order and case. One name alone could be a
  // key, so a header of one column is never repeated.
  bool IsRepeatedBy(Cells cells) const;

  std::vector<std::string> names;  // Without blanks around them, or unnamed columns at the end.
  size_t key_index = 0;
  char delimiter = ',';
  uint64_t line = 0;
};

// Finds a CSV file's header, and with it the delimiter. The header is the first record with a cell
// that names the key column, in any case. What lies above it is a title, so it fails if the record
// just above has the shape of a row.
class HeaderFinder {
 public:
  // If `given_line` is not zero, the header starts there, whatever is above it.
  HeaderFinder(std::string key_column, uint64_t given_line);

  // Gives the header if this line ends it. Call it no more after that.
  Result<std::optional<CsvHeader>> Feed(std::string_view text, uint64_t line);
  // Explains why the lines so far hold no header.
  Error NoHeader() const;

 private:
  struct Shape {
    // Whether the record could be a row of a table that is so wide. A title could not, even if a
    // spreadsheet has padded it with empty cells.
    bool Fits(size_t columns) const;

    size_t cells = 0;
    size_t width = 0;   // Without the empty cells at its end.
    size_t filled = 0;  // The cells that hold text.
  };
  // The file as one delimiter splits it.
  struct Reading {
    explicit Reading(char delimiter) : splitter(delimiter) {}

    CsvSplitter splitter;
    Shape last;
    Shape above;  // The record before the last.
  };

  // The reading in which this line ends the widest record that names the key column, or null.
  const Reading* Split(std::string_view text, uint64_t line);
  Result<CsvHeader> MakeHeader(const CsvSplitter& splitter) const;

  const std::string key_column_;
  const uint64_t given_line_;
  std::deque<Reading> readings_;

  // To explain why there is no header.
  std::vector<std::string> widest_;
  uint64_t widest_line_ = 0;
  uint64_t json_line_ = 0;  // The first that starts as a JSON object does.
};

}  // namespace varve::transfer
