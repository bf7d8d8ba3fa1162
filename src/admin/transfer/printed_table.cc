#include "admin/transfer/printed_table.h"

#include <absl/strings/ascii.h>

#include "admin/transfer/line_reader.h"

namespace varve::transfer {

std::optional<PrintedTable> PrintedTable::Of(const CsvHeader& header, std::string_view rule) {
  if (header.delimiter != '|' && header.names.size() > 1) return std::nullopt;
  if (rule.find('-') == std::string_view::npos ||
      rule.find_first_not_of("-+|: \t") != std::string_view::npos) {
    return std::nullopt;
  }
  // A rule that marks no columns only underlines the header of a CSV file.
  if (header.names.size() > 1 && rule.find_first_of("+|") == std::string_view::npos)
    return std::nullopt;
  PrintedTable table;
  table.indent_ = rule.find_first_not_of(' ');
  table.columns_ = header.names.size();
  table.framed_ = header.names.front().empty() || rule.ends_with('+') || rule.ends_with('|');
  table.markdown_ = rule.find('|') != std::string_view::npos;
  return table;
}

Result<std::vector<std::string>> PrintedTable::Split(std::string_view text, uint64_t line) const {
  // With one column there are no bars, and psql marks a row of text by a single blank before it.
  if (columns_ == 1 && text.find_first_not_of(' ') != indent_ + 1)
    return std::vector<std::string>();
  std::vector<std::string> cells(1);
  for (const char byte : text) {
    if (byte != '|') {
      cells.back() += byte;
    } else if (markdown_ && cells.back().ends_with('\\')) {
      cells.back().back() = byte;
    } else if (cells.size() <= columns_ + 1) {  // One too many is enough to refuse the line.
      cells.emplace_back();
    }
  }
  if (cells.size() < columns_) return std::vector<std::string>();
  for (std::string& cell : cells) absl::StripAsciiWhitespace(&cell);
  if (WithoutEmptyEnd(cells).size() > columns_ ||
      (!markdown_ && cells.size() > columns_ + (framed_ ? 1 : 0))) {
    return BadLine(line, "this row has more bars than the header. {}",
                   markdown_ ? "Write a bar inside a cell as \\|" : "Save the table as CSV");
  }
  return cells;
}

}  // namespace varve::transfer
