#include "admin/transfer/printed_table.h"

#include <algorithm>

#include <absl/strings/ascii.h>

#include "admin/transfer/line_reader.h"

namespace varve::transfer {
namespace {

// Whether the text takes that many columns of a terminal, by which fmt pads.
bool HasWidth(std::string_view text, size_t columns) {
  return fmt::formatted_size("{:{}}", text, columns + 1) == text.size() + 1;
}

}  // namespace

Result<std::optional<PrintedTable>> PrintedTable::Of(const CsvHeader& header,
                                                     std::string_view rule) {
  if (header.delimiter != '|' && header.names.size() > 1) return std::optional<PrintedTable>();
  if (rule.find('-') == std::string_view::npos ||
      rule.find_first_not_of("-+|: \t") != std::string_view::npos) {
    return std::optional<PrintedTable>();
  }
  // A rule that marks no columns only underlines the header of a CSV file.
  if (header.names.size() > 1 && rule.find_first_of("+|") == std::string_view::npos)
    return std::optional<PrintedTable>();
  PrintedTable table;
  table.indent_ = rule.find_first_not_of(' ');
  table.width_ = rule.size();
  table.columns_ = header.names.size();
  table.framed_ = header.names.front().empty() || rule.ends_with('+') || rule.ends_with('|');
  table.margins_ = !header.unpadded;
  table.markdown_ = rule.find('|') != std::string_view::npos;
  table.rules_only_headers_ = table.markdown_ && rule.find('+') == std::string_view::npos;
  const auto escapes_bar = [](const std::string& name) { return name.ends_with('\\'); };
  if (table.markdown_ && std::ranges::any_of(header.names, escapes_bar)) {
    return BadLine(header.line, "a column's name holds a bar, or ends in a backslash. Rename it");
  }
  return std::optional(table);
}

// psql puts a plus in the margin that is otherwise blank. mysql prints the line break as it is.
bool PrintedTable::BreaksOff(std::string_view text, Cells cells) const {
  const auto is_marked = [this](const std::string& cell) {
    return margins_ && cell.starts_with(' ') && cell.ends_with('+');
  };
  if (!framed_ && cells.size() == columns_ && is_marked(cells.back()) && HasWidth(text, width_)) {
    return true;
  }
  if (cells.size() < columns_) return false;
  return (framed_ && cells.size() == columns_) ||
         std::ranges::any_of(cells.first(cells.size() - 1), is_marked);
}

Result<std::vector<std::string>> PrintedTable::Split(std::string_view text, uint64_t line) {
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
  const bool ends_open_row = row_is_open_ && text.ends_with('|') && cells.size() <= columns_ &&
                             !absl::StripAsciiWhitespace(cells.front()).empty();
  if (markdown_ ? ends_open_row : BreaksOff(text, cells)) {
    return BadLine(line, "a cell here has several lines. Save the table as CSV");
  }
  if (cells.size() < columns_) return std::vector<std::string>();
  row_is_open_ = cells.size() == columns_ && absl::StripAsciiWhitespace(cells.front()).empty();
  for (std::string& cell : cells) absl::StripAsciiWhitespace(&cell);
  if (WithoutEmptyEnd(cells).size() > columns_ ||
      (!markdown_ && cells.size() > columns_ + (framed_ ? 1 : 0))) {
    return BadLine(line, "this row has more bars than the header. {}",
                   markdown_ ? "Write a bar inside a cell as \\|" : "Save the table as CSV");
  }
  return cells;
}

}  // namespace varve::transfer
