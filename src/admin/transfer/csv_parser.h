#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "admin/transfer/csv_splitter.h"
#include "admin/transfer/row_parser.h"

namespace varve::transfer {

// What to do with a row whose key is a word such as "Total": it may be a spreadsheet's own sum.
enum class Totals : uint8_t { kStop, kSkip, kKeep };

// One column is the key, and the others make a JSON object of strings. The header is the first
// record with a cell that names the key column, in either case, which also settles the delimiter.
// What lies above it, blank rows, and repeats of the header are skipped. A record with no other
// cell may be a title, so it is the header only if no wider one follows within the first 100 lines.
class CsvParser final : public RowParser {
 public:
  CsvParser(std::string key_column, Totals totals);

  Status Parse(std::string_view text, uint64_t line, FileRows& rows) override;
  bool within_row() const override;
  Status Finish(FileRows& rows) override;

  // Zero until the header is found.
  uint64_t header_line() const { return header_line_; }

 private:
  using Cells = std::span<const std::string>;

  // A record whose only cell names the key column, and the lines since.
  struct LoneName {
    std::string name;
    char delimiter = ',';
    uint64_t line = 0;
    std::vector<std::string> later_lines;
    uint64_t wider_line = 0;  // The first of them that has several cells, if any.
  };

  Status SeekHeader(std::string_view text, uint64_t line);
  // For when no header of several columns can follow.
  Status SettleOnOneColumn(FileRows& rows);
  Status TakeHeader(Cells names, uint64_t line, char delimiter);
  Error NoHeader() const;
  Status ParseRow(std::string_view text, uint64_t line, FileRows& rows);
  bool LooksLikeHeader(Cells cells) const;
  Result<FileRow> MakeRow(Cells cells, uint64_t line) const;
  bool NamesKey(const std::string& cell) const;

  const std::string key_column_;
  const Totals totals_;
  std::deque<CsvSplitter> splitters_;  // One for each delimiter.

  // The widest record above the header, to show when there is none.
  std::vector<std::string> likely_header_;
  uint64_t likely_line_ = 1;
  uint64_t json_line_ = 0;  // The first that starts as a JSON object does.
  bool fenced_ = false;     // A Markdown code block opens above the header.
  std::optional<LoneName> lone_name_;

  CsvSplitter* splitter_ = nullptr;  // Null until the header is found.
  uint64_t header_line_ = 0;
  std::vector<std::string> header_;  // Without the unnamed columns at its end.
  std::vector<std::string> labels_;  // Each name as `"name":`.
  size_t key_index_ = 0;
};

}  // namespace varve::transfer
