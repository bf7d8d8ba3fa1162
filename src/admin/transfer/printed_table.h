#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "admin/transfer/csv_header.h"

namespace varve::transfer {

// Splits the rows of a table in Markdown, or as an SQL shell prints one. Unlike CSV, these have no
// quoting: a quote is text.
class PrintedTable {
 public:
  // Nothing unless the header, and the rule below it, are those of such a table. Fails if a name
  // holds a bar.
  static Result<std::optional<PrintedTable>> Of(const CsvHeader& header, std::string_view rule);

  // The cells, trimmed. Empty if the line lacks some of a row's bars. Fails if it has more, or if a
  // cell has several lines.
  Result<std::vector<std::string>> Split(std::string_view text, uint64_t line);

  // Markdown draws its rules and totals with a row's bars. A shell gives those only to data.
  bool markdown() const { return markdown_; }
  // Whether a rule comes only below a header, and is no part of a frame.
  bool rules_only_headers() const { return rules_only_headers_; }

 private:
  // Whether a shell has marked one of these untrimmed cells as going on below, or broken off in it.
  bool BreaksOff(std::string_view text, Cells cells) const;

  size_t columns_ = 0;  // With the nameless one before a frame's first bar.
  size_t indent_ = 0;
  size_t width_ = 0;
  bool framed_ = false;  // A bar ends each row.
  bool margins_ = false;
  bool markdown_ = false;
  bool rules_only_headers_ = false;
  bool row_is_open_ = false;  // The last one lacked its closing bar, as Markdown allows.
};

}  // namespace varve::transfer
