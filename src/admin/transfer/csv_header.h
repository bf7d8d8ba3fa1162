#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "admin/transfer/csv_splitter.h"

namespace varve::transfer {

struct CsvHeader {
  const std::string& key_name() const { return names[key_index]; }

  std::vector<std::string> names;  // Without blanks around them, or unnamed columns at the end.
  size_t key_index = 0;
  char delimiter = ',';
  uint64_t line = 0;
  bool unpadded = false;  // It has bars, and no blank before any.
};

// Finds a CSV file's header, and with it the delimiter. The header is the first record with a cell
// that names the key column, in any case. What lies above it is skipped, so it fails if that could
// be data.
//
// A record that holds the name alone may be a title. The lines after it are held back until a wider
// header follows, or 100 lines have passed.
class HeaderFinder {
 public:
  struct Line {
    std::string text;
    uint64_t number = 0;
  };

  // If `given_line` is not zero, the header starts there, whatever is around it.
  HeaderFinder(std::string key_column, uint64_t given_line);

  // Gives the header as soon as it is known. Call it no more after that.
  Result<std::optional<CsvHeader>> Feed(std::string_view text, uint64_t line);
  // For a file that ends before Feed has given a header.
  Result<CsvHeader> Finish() const;

  // Whether the next line goes on with a quoted cell in the lines that are held back.
  bool within_row() const;
  // The lines below the header that were fed before it was known.
  std::vector<Line> TakeHeldLines() { return std::exchange(held_, {}); }
  // Whether a Markdown code block opens above the header.
  bool fenced() const { return fenced_; }

 private:
  struct Shape {
    // Whether the record could be a row of a table that is so wide. A title could not, even if a
    // spreadsheet has padded it with empty cells.
    bool Fits(size_t columns) const;

    size_t cells = 0;
    size_t width = 0;   // Without the empty cells at its end.
    size_t filled = 0;  // The cells that hold data.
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
  Error NoHeader() const;

  const std::string key_column_;
  const uint64_t given_line_;
  std::deque<Reading> readings_;
  bool fenced_ = false;

  // To explain why there is no header.
  std::vector<std::string> widest_;
  uint64_t widest_line_ = 0;
  uint64_t json_line_ = 0;  // The first that starts as a JSON object does.

  // A record whose only cell names the key column, and what has followed it.
  std::optional<CsvHeader> lone_;
  bool row_above_lone_ = false;
  std::vector<Line> held_;
  uint64_t wider_line_ = 0;  // The first of them that has several cells.
};

}  // namespace varve::transfer
