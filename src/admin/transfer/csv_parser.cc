#include "admin/transfer/csv_parser.h"

#include <algorithm>
#include <array>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include "admin/transfer/line_reader.h"
#include "admin/transfer/text.h"

namespace varve::transfer {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr std::string_view kFence = "```";
constexpr uint64_t kLastHeaderLine = 100;
constexpr size_t kShownColumns = 20;

std::span<const std::string> WithoutEmptyEnd(std::span<const std::string> cells) {
  while (!cells.empty() && cells.back().empty()) cells = cells.first(cells.size() - 1);
  return cells;
}

bool SameName(const std::string& one, const std::string& other) {
  return absl::EqualsIgnoreCase(absl::StripAsciiWhitespace(one), absl::StripAsciiWhitespace(other));
}

bool LabelsTotal(absl::string_view key) {
  static constexpr std::array kLabels{"total", "totals", "subtotal", "grand total", "sum"};
  absl::ConsumeSuffix(&key, ":");
  return std::ranges::any_of(kLabels,
                             [&](const char* label) { return absl::EqualsIgnoreCase(key, label); });
}

}  // namespace

CsvParser::CsvParser(std::string key_column, Totals totals)
    : key_column_(std::move(key_column)), totals_(totals) {
  for (const char delimiter : kDelimiters) splitters_.emplace_back(delimiter);
}

Status CsvParser::Parse(std::string_view text, uint64_t line, FileRows& rows) {
  if (splitter_ != nullptr) return ParseRow(text, line, rows);
  RETURN_IF_ERROR(SeekHeader(text, line));
  if (splitter_ == nullptr && line >= kLastHeaderLine) return SettleOnOneColumn(rows);
  return kOk;
}

bool CsvParser::within_row() const {
  if (splitter_ != nullptr) return splitter_->open();
  return lone_name_ && splitters_[kDelimiters.find(lone_name_->delimiter)].open();
}

Status CsvParser::Finish(FileRows& rows) {
  if (splitter_ == nullptr) RETURN_IF_ERROR(SettleOnOneColumn(rows));
  return splitter_->Finish();
}

Status CsvParser::ParseRow(std::string_view text, uint64_t line, FileRows& rows) {
  ASSIGN_OR_RETURN(const bool whole, splitter_->Feed(text, line));
  if (!whole) return kOk;
  const Cells filled = WithoutEmptyEnd(splitter_->cells());
  if (filled.empty() || std::ranges::equal(filled, header_, SameName)) return kOk;
  if (fenced_ && filled.size() == 1 && filled.front() == kFence) return kOk;
  if (LooksLikeHeader(filled)) {
    return BadLine(splitter_->first_line(),
                   "this looks like another header than the one on line {}. Import each part by "
                   "itself or, if it is a row, rename the column {}",
                   header_line_, Quoted(key_column_));
  }
  if (totals_ != Totals::kKeep && key_index_ < filled.size() && LabelsTotal(filled[key_index_])) {
    if (totals_ == Totals::kSkip) return kOk;
    return BadLine(splitter_->first_line(),
                   "the key {} looks like a row of totals. Give --totals skip, or --totals keep",
                   Quoted(filled[key_index_]));
  }
  ASSIGN_OR_RETURN(FileRow row, MakeRow(splitter_->cells(), splitter_->first_line()));
  rows.push_back(std::move(row));
  return kOk;
}

bool CsvParser::NamesKey(const std::string& cell) const { return SameName(cell, key_column_); }

// Whether it has the key column's name in that column, or else beside another column's name.
bool CsvParser::LooksLikeHeader(Cells cells) const {
  return std::ranges::any_of(cells, [&](const std::string& cell) { return NamesKey(cell); }) &&
         std::ranges::any_of(cells, [&](const std::string& cell) {
           if (NamesKey(cell)) return key_index_ < cells.size() && &cell == &cells[key_index_];
           return !cell.empty() && std::ranges::any_of(header_, [&](const std::string& name) {
             return SameName(cell, name);
           });
         });
}

Status CsvParser::SeekHeader(std::string_view text, uint64_t line) {
  if (json_line_ == 0 && text.starts_with("{\"")) json_line_ = line;
  fenced_ |= !lone_name_ && text.starts_with(kFence);
  if (lone_name_) lone_name_->later_lines.emplace_back(text);
  CsvSplitter* best = nullptr;
  for (CsvSplitter& splitter : splitters_) {
    const Result<bool> whole = splitter.Feed(text, line);
    if (!whole.ok() || !*whole) continue;  // A title need not be CSV.
    const Cells cells = WithoutEmptyEnd(splitter.cells());
    if (lone_name_ && lone_name_->wider_line == 0 && cells.size() > 1) {
      lone_name_->wider_line = splitter.first_line();
    }
    if (std::ranges::any_of(cells, [&](const std::string& cell) { return NamesKey(cell); })) {
      if (best == nullptr || splitter.cells().size() > best->cells().size()) best = &splitter;
    } else if (cells.size() > likely_header_.size()) {
      likely_header_.assign(cells.begin(), cells.end());
      likely_line_ = splitter.first_line();
    }
  }
  if (best == nullptr) return kOk;
  const Cells names = WithoutEmptyEnd(best->cells());
  if (names.size() > 1) return TakeHeader(names, best->first_line(), best->delimiter());
  if (!lone_name_) lone_name_ = {names.front(), best->delimiter(), line};
  return kOk;
}

Status CsvParser::SettleOnOneColumn(FileRows& rows) {
  if (!lone_name_) return NoHeader();
  const LoneName lone = *std::move(lone_name_);
  if (lone.wider_line != 0) {
    return BadLine(lone.wider_line,
                   "this row has several columns, but only line {} names {}, and it has one. If "
                   "this is one key, put it in quotes",
                   lone.line, Quoted(key_column_));
  }
  RETURN_IF_ERROR(TakeHeader({&lone.name, 1}, lone.line, lone.delimiter));
  uint64_t line = lone.line;
  for (const std::string& text : lone.later_lines) RETURN_IF_ERROR(ParseRow(text, ++line, rows));
  return kOk;
}

Status CsvParser::TakeHeader(Cells names, uint64_t line, char delimiter) {
  header_.assign(names.begin(), names.end());
  auto key = std::ranges::find(header_, key_column_);
  if (key == header_.end()) {
    key = std::ranges::find_if(header_, [&](const std::string& name) { return NamesKey(name); });
  }
  key_index_ = key - header_.begin();

  absl::flat_hash_set<std::string> seen;
  for (const std::string& cell : header_) {
    const std::string name(absl::StripAsciiWhitespace(cell));
    std::string& label = labels_.emplace_back();
    if (name.empty()) continue;
    if (!seen.insert(name).second) return BadLine(line, "two columns are named {}", Quoted(name));
    AppendJsonString(label, name);
    label += ':';
  }
  splitter_ = &splitters_.emplace_back(delimiter);
  header_line_ = line;
  return kOk;
}

Error CsvParser::NoHeader() const {
  if (json_line_ != 0) {
    return BadLine(json_line_, "this looks like JSON Lines, and --key is for CSV. Leave it out");
  }
  if (likely_header_.empty()) {
    return BadLine(1, "there is no header, and so no column named {}", Quoted(key_column_));
  }
  std::string names;
  for (size_t i = 0; i < std::min(likely_header_.size(), kShownColumns); ++i) {
    names += (i == 0 ? "" : ", ") + Quoted(likely_header_[i]);
  }
  return BadLine(likely_line_,
                 "no column is named {}, here or elsewhere in the first {} lines. This line has {}",
                 Quoted(key_column_), kLastHeaderLine, names);
}

Result<FileRow> CsvParser::MakeRow(Cells cells, uint64_t line) const {
  if (cells.size() < header_.size() || WithoutEmptyEnd(cells).size() > header_.size()) {
    return BadLine(line, "the header on line {} has {} columns, and this row has {}", header_line_,
                   header_.size(), cells.size());
  }
  FileRow row{.key = cells[key_index_], .value = "{", .line = line};
  if (row.key.empty()) return BadLine(line, "the key column {} is empty", Quoted(key_column_));
  for (size_t i = 0; i < header_.size(); ++i) {
    if (i == key_index_ || (labels_[i].empty() && cells[i].empty())) continue;
    if (labels_[i].empty()) {
      return BadLine(line, "column {} holds {}, but has no name in the header on line {}", i + 1,
                     Quoted(cells[i]), header_line_);
    }
    if (row.value.size() > 1) row.value += ',';
    row.value += labels_[i];
    AppendJsonString(row.value, cells[i]);
  }
  row.value += '}';
  return row;
}

}  // namespace varve::transfer
