#include "admin/transfer/csv_parser.h"

#include <algorithm>

#include <absl/algorithm/container.h>
#include <absl/strings/match.h>

#include "admin/transfer/line_reader.h"
#include "admin/transfer/text.h"

namespace varve::transfer {
namespace {

// The label may have a remark, as in "Total (2 rows)". SUM in capitals is a place's code.
bool IsTotalsLabel(const std::string& cell) {
  for (const std::string_view label : {"total", "totals", "grand total"}) {
    if (!absl::StartsWithIgnoreCase(cell, {label.data(), label.size()})) continue;
    const std::string_view rest = std::string_view(cell).substr(label.size());
    if (rest.empty() || rest == ":" || rest.starts_with(": ") || rest.starts_with(" ("))
      return true;
  }
  return cell == "Sum";
}

// The key or the first filled cell, if that is a label of totals. Otherwise null.
const std::string* TotalsLabel(Cells cells, size_t key_index) {
  if (key_index < cells.size() && IsTotalsLabel(cells[key_index])) return &cells[key_index];
  const std::string& first = *std::ranges::find_if_not(cells, std::ranges::empty);
  return IsTotalsLabel(first) ? &first : nullptr;
}

// As Markdown and SQL shells draw one below a header.
bool IsUnderline(std::string_view text) {
  return text.find("--") != std::string_view::npos &&
         text.find_first_not_of("-+: ,;\t|") == std::string_view::npos;
}

Status Append(Result<FileRow> row, FileRows& rows) {
  if (!row.ok()) return row.error();
  rows.push_back(*std::move(row));
  return kOk;
}

}  // namespace

CsvParser::CsvParser(CsvOptions options)
    : options_(std::move(options)), finder_(options_.key_column, options_.header_line) {}

Status CsvParser::Parse(std::string_view text, uint64_t line, FileRows& rows) {
  if (!splitter_) {
    ASSIGN_OR_RETURN(std::optional<CsvHeader> header, finder_.Feed(text, line));
    if (header) Begin(*std::move(header));
    return kOk;
  }
  const Result<bool> whole = Split(text, line);
  if (whole.ok() && (!*whole || WithoutEmptyEnd(splitter_->cells()).empty())) return kOk;
  RETURN_IF_ERROR(Release(rows));
  if (!whole.ok()) return whole.error();

  const Cells cells = splitter_->cells();
  const uint64_t first_line = splitter_->first_line();
  RETURN_IF_ERROR(CheckHeaderAgainst(cells, text, first_line));
  first_row_ = false;
  Result<FileRow> row = MakeRow(cells, first_line);
  if (const std::string* label = TotalsLabel(cells, header_.key_index);
      label != nullptr && options_.totals != Totals::kKeep) {
    held_ = {std::move(row), *label, first_line};
    return kOk;
  }
  return Append(std::move(row), rows);
}

Status CsvParser::Finish(FileRows& rows) {
  if (!splitter_) return finder_.NoHeader();
  if (splitter_->open()) RETURN_IF_ERROR(Release(rows));
  if (!held_) return splitter_->Finish();
  if (options_.totals == Totals::kStop) {
    return BadLine(held_->line,
                   "the last row has {}, so it may be a row of totals. Give --totals keep if it is "
                   "data, or --totals skip to leave out this one row",
                   Quoted(held_->label));
  }
  notes_.push_back(fmt::format("Skipped as totals: line {}, the last row, which has {}.",
                               held_->line, Quoted(held_->label)));
  return kOk;
}

Status CsvParser::Release(FileRows& rows) {
  if (!held_) return kOk;
  Result<FileRow> row = std::move(held_->row);
  held_.reset();
  return Append(std::move(row), rows);
}

void CsvParser::Begin(CsvHeader header) {
  header_ = std::move(header);
  splitter_ = std::make_unique<CsvSplitter>(header_.delimiter);
  for (const std::string& name : header_.names) {
    std::string& label = labels_.emplace_back();
    if (name.empty()) continue;
    AppendJsonString(label, name);
    label += ':';
  }
  if (header_.line > 1) {
    notes_.push_back(
        fmt::format("The header was on line {}. What is above it was skipped.", header_.line));
  } else if (header_.key_name() != options_.key_column) {
    notes_.push_back(fmt::format("The header was on line 1, with {} for {}.",
                                 Quoted(header_.key_name()), Quoted(options_.key_column)));
  }
}

Result<bool> CsvParser::Split(std::string_view text, uint64_t line) {
  if (!splitter_->open()) row_like_lines_ = 0;
  if ((header_.delimiter == '\t' || header_.delimiter == '|') &&
      std::ranges::count(text, header_.delimiter) + 1 >= std::ssize(header_.names)) {
    ++row_like_lines_;
  }
  ASSIGN_OR_RETURN(const bool whole, splitter_->Feed(text, line));
  // Many programs write tabs or bars with no quoting, so that a ditto mark stands alone.
  if (whole && row_like_lines_ > 1 && header_.names.size() > 1) {
    return BadLine(
        splitter_->first_line(),
        "a quote here closes on line {}, and would join lines that look like whole rows. "
        "Save the file with commas, so that its quotes are clear",
        line);
  }
  return whole;
}

Status CsvParser::CheckHeaderAgainst(Cells cells, std::string_view text, uint64_t line) const {
  if (header_.IsRepeatedBy(cells)) {
    return BadLine(line,
                   "this has the names of the header on line {} again. If files were joined, "
                   "import each by itself",
                   header_.line);
  }
  if (first_row_ && IsUnderline(text)) {
    return BadLine(line, "this underlines the header, as in a printed table. Save that as CSV");
  }
  if (options_.header_line != 0) return kOk;
  const bool names_key = first_row_ && (absl::c_linear_search(cells, options_.key_column) ||
                                        absl::c_linear_search(cells, header_.key_name()));
  const bool is_wider = header_.names.size() == 1 && text.find('"') == std::string_view::npos &&
                        cells.front().find_first_of(kDelimiters) != std::string::npos;
  if (!names_key && !is_wider) return kOk;
  return BadLine(line,
                 "this {0}, so line {1} may be a title. Give --header-line {1} if that is the "
                 "header, or else the header's own line",
                 names_key ? "names the key column too" : "may have several columns", header_.line);
}

Result<FileRow> CsvParser::MakeRow(Cells cells, uint64_t line) const {
  if (cells.size() < header_.names.size() || WithoutEmptyEnd(cells).size() > header_.names.size()) {
    return BadLine(line, "the header on line {} has {} columns, and this row has {}", header_.line,
                   header_.names.size(), cells.size());
  }
  FileRow row{.key = cells[header_.key_index], .value = "{", .line = line};
  if (row.key.empty())
    return BadLine(line, "the key column {} is empty", Quoted(header_.key_name()));
  for (size_t i = 0; i < header_.names.size(); ++i) {
    if (i == header_.key_index || (labels_[i].empty() && cells[i].empty())) continue;
    if (labels_[i].empty()) {
      return BadLine(line, "column {} holds {}, but has no name in the header on line {}", i + 1,
                     Quoted(cells[i]), header_.line);
    }
    if (row.value.size() > 1) row.value += ',';
    row.value += labels_[i];
    AppendJsonString(row.value, cells[i]);
  }
  row.value += '}';
  return row;
}

}  // namespace varve::transfer
