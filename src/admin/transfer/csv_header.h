#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "admin/transfer/csv_splitter.h"

namespace varve::transfer {

inline constexpr std::string_view kDelimiters = ",;\t|";

struct CsvHeader {
  // Fails if two columns have one name, or the key's are not all there. `key` is one column's name,
  // or else several with commas between them.
  static Result<CsvHeader> Of(Cells cells, const std::string& key);

  size_t key_index() const { return key_indexes.front(); }
  const std::string& key_name() const { return names[key_index()]; }
  // Whether the record holds just these names, in any order and case. One name alone could be a
  // key, so a header of one column is never repeated.
  bool IsRepeatedBy(Cells cells) const;

  std::vector<std::string> names;  // Without blanks around them, or unnamed columns at the end.
  std::vector<size_t> key_indexes;
  char delimiter = ',';
  uint64_t line = 0;  // Zero if the user gave the names.
};

// The delimiter that splits a file's first row into so many cells, or else a comma.
char DelimiterOf(std::string_view first_line, size_t columns);

// Finds a CSV file's header, and with it the delimiter. The header is the first record with cells
// that name the key's columns, in any case. What lies above it is a title, so it fails if the
// record just above has the shape of a row.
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

  const std::string key_column_;
  const uint64_t given_line_;
  std::deque<Reading> readings_;

  // To explain why there is no header.
  std::vector<std::string> widest_;
  uint64_t widest_line_ = 0;
  uint64_t json_line_ = 0;  // The first that starts as a JSON object does.
};

}  // namespace varve::transfer
