#include "admin/transfer/csv_parser.h"

#include <algorithm>
#include <utility>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "admin/transfer/line_reader.h"
#include "admin/transfer/text.h"

namespace varve::transfer {
namespace {

// How many lines of notes are allowed for, above a header that the first of them resembles.
constexpr uint64_t kNoteRows = 10;

bool HasDigit(const std::string& cell) { return std::ranges::any_of(cell, absl::ascii_isdigit); }

bool IsRowNumber(const std::string& cell) {
  return !cell.empty() && std::ranges::all_of(cell, absl::ascii_isdigit);
}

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
  if (!splitter_ && !options_.columns.empty()) {
    if (text.empty()) return kOk;
    ASSIGN_OR_RETURN(CsvHeader header, NameColumns(text));
    Begin(std::move(header));
  } else if (!splitter_) {
    ASSIGN_OR_RETURN(std::optional<CsvHeader> header, finder_.Feed(text, line));
    if (header) Begin(*std::move(header));
    return kOk;
  }
  const Result<bool> whole = Split(text, line);
  if (whole.ok() && !*whole) return kOk;
  if (whole.ok() && WithoutEmptyEnd(splitter_->cells()).empty()) {
    after_gap_ = true;
    return kOk;
  }
  RETURN_IF_ERROR(Release(rows));
  if (!whole.ok()) return whole.error();

  const Cells cells = splitter_->cells();
  const uint64_t first_line = splitter_->first_line();
  RETURN_IF_ERROR(CheckHeaderAgainst(cells, text, first_line));
  after_gap_ = false;
  if (rows_++ == 0 && header_.names.front().empty() && IsRowNumber(cells.front())) {
    numbered_ = true;
    notes_.emplace_back("The first column has no name, and numbers the rows. It was skipped.");
  }
  Result<FileRow> row = MakeRow(cells, first_line);
  if (const std::string* label = TotalsLabel(cells, header_.key_index());
      label != nullptr && options_.totals != Totals::kKeep) {
    held_ = {std::move(row), *label, first_line};
    return kOk;
  }
  return Append(std::move(row), rows);
}

Status CsvParser::Finish(FileRows& rows) {
  if (!splitter_) return options_.columns.empty() ? Status(finder_.NoHeader()) : kOk;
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

Result<CsvHeader> CsvParser::NameColumns(std::string_view first_line) const {
  CsvSplitter names(',');
  const Result<bool> whole = names.Feed(options_.columns, 1);
  if (!whole.ok() || !*whole) {
    return Error{ErrorCode::kInvalid, "in --columns, a quote is out of place"};
  }
  Result<CsvHeader> header = CsvHeader::Of(names.cells(), options_.key_column);
  if (!header.ok())
    return MakeError(ErrorCode::kInvalid, "in --columns, {}", header.error().message);
  header->delimiter = DelimiterOf(first_line, names.cells().size());
  return header;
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
  for (const size_t column : header_.key_indexes) labels_[column].clear();
  header_place_ =
      header_.line == 0 ? "--columns" : fmt::format("the header on line {}", header_.line);
  if (header_.line > 1) {
    notes_.push_back(
        fmt::format("The header was on line {}. What is above it was skipped.", header_.line));
  } else if (header_.line == 1 && header_.key_indexes.size() == 1 &&
             header_.key_name() != options_.key_column) {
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
    return BadLine(line, "this has the names of {} again. {}", header_place_,
                   header_.line == 0 ? "Leave that out for a file that has a header"
                                     : "If files were joined, import each by itself");
  }
  if (rows_ == 0 && IsUnderline(text)) {
    return BadLine(line, "this underlines the header, as in a printed table. Save that as CSV");
  }
  if (options_.header_line != 0 || header_.line == 0) return kOk;
  const bool names_key = MayBeHeader(cells);
  const bool is_wider = header_.names.size() == 1 && text.find('"') == std::string_view::npos &&
                        cells.front().find_first_of(kDelimiters) != std::string::npos;
  if (!names_key && !is_wider) return kOk;
  return BadLine(line,
                 "this {0}, so line {1} may be a title. Give --header-line {1} if that is the "
                 "header, or else the header's own line",
                 names_key ? "names the key column too" : "may have several columns", header_.line);
}

bool CsvParser::MayBeHeader(Cells cells) const {
  if (rows_ >= kNoteRows) return false;
  const auto name = std::ranges::find_if(cells, [this](const std::string& cell) {
    return cell == options_.key_column || cell == header_.key_name();
  });
  if (name == cells.end()) return false;
  if (rows_ == 0) return true;
  // Where the key is, as `id` is among the codes of languages, it takes a gap above to be in doubt.
  const bool is_key = std::cmp_equal(name - cells.begin(), header_.key_index());
  return (after_gap_ || !is_key) && WithoutEmptyEnd(cells).size() > 1 &&
         std::ranges::none_of(cells, HasDigit);
}

Result<std::string> CsvParser::MakeKey(Cells cells, uint64_t line) const {
  const std::string& separator = options_.key_separator;
  std::string key;
  for (size_t left = header_.key_indexes.size(); const size_t column : header_.key_indexes) {
    const std::string& name = header_.names[column];
    if (cells[column].empty()) return BadLine(line, "the key column {} is empty", Quoted(name));
    const size_t start = key.size();
    key += cells[column];
    if (--left == 0 || separator.empty()) continue;
    key += separator;
    if (key.find(separator, start) + separator.size() < key.size()) {
      return BadLine(line,
                     "the key column {} holds {}, so that two rows could get one key. Give another "
                     "--key-separator",
                     Quoted(name), Quoted(separator));
    }
  }
  return key;
}

Result<FileRow> CsvParser::MakeRow(Cells cells, uint64_t line) const {
  if (cells.size() < header_.names.size() || WithoutEmptyEnd(cells).size() > header_.names.size()) {
    return BadLine(line, "{} has {} columns, and this row has {}", header_place_,
                   header_.names.size(), cells.size());
  }
  FileRow row{.value = "{", .line = line};
  ASSIGN_OR_RETURN(row.key, MakeKey(cells, line));
  for (size_t i = 0; i < header_.names.size(); ++i) {
    if (i == 0 && numbered_ && IsRowNumber(cells[i])) continue;
    if (header_.names[i].empty() && !cells[i].empty()) {
      return BadLine(line, "column {} holds {}, but has no name in {}", i + 1, Quoted(cells[i]),
                     header_place_);
    }
    if (labels_[i].empty()) continue;
    if (row.value.size() > 1) row.value += ',';
    row.value += labels_[i];
    AppendJsonString(row.value, cells[i]);
  }
  row.value += '}';
  return row;
}

}  // namespace varve::transfer
