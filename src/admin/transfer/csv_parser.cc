#include "admin/transfer/csv_parser.h"

#include <algorithm>

#include "admin/transfer/line_reader.h"
#include "admin/transfer/text.h"

namespace varve::transfer {
namespace {

// For a row that is too like data for any option to skip it.
Error MayBeData(uint64_t line, std::string_view or_else, std::string_view option) {
  return BadLine(line, "this may be data, or {}. Remove what is not data, and give --{} keep",
                 or_else, option);
}

}  // namespace

void CsvParser::Lookalike::Skip(uint64_t line) {
  if (skipped++ == 0) first_skipped_line = line;
}

Result<bool> CsvParser::Lookalike::SkipOrStop(uint64_t line, std::string_view doubt) {
  if (choice == Choice::kStop) {
    return BadLine(line, "{0}. Give --{1} skip, or --{1} keep", doubt, name);
  }
  Skip(line);
  return false;
}

CsvParser::CsvParser(const CsvOptions& options)
    : key_column_(options.key_column),
      finder_(options.key_column, options.header_line),
      headers_{"headers", options.headers},
      totals_{"totals", options.totals},
      decoration_{"decoration", options.decoration} {}

Status CsvParser::Parse(std::string_view text, uint64_t line, FileRows& rows) {
  Status fed = Feed(text, line, rows);
  if (!fed.ok()) ReleaseHeldRow(rows);
  return fed;
}

Status CsvParser::Feed(std::string_view text, uint64_t line, FileRows& rows) {
  if (splitter_ != nullptr) return ParseRow(text, line, rows);
  ASSIGN_OR_RETURN(std::optional<CsvHeader> header, finder_.Feed(text, line));
  if (!header) return kOk;
  return Begin(*std::move(header), rows);
}

bool CsvParser::within_row() const {
  return splitter_ != nullptr ? splitter_->open() : finder_.within_row();
}

Status CsvParser::Finish(FileRows& rows) {
  Status begun = kOk;
  if (splitter_ == nullptr) {
    ASSIGN_OR_RETURN(CsvHeader header, finder_.Finish());
    begun = Begin(std::move(header), rows);
  }
  ReleaseHeldRow(rows);
  return begun.ok() ? splitter_->Finish() : begun;
}

std::vector<std::string> CsvParser::Notes() const {
  std::vector<std::string> notes;
  if (header_.line > 1) {
    notes.push_back(
        fmt::format("The header was on line {}. What is above it was skipped.", header_.line));
  } else if (header_.line == 1 && header_.key_name() != key_column_) {
    notes.push_back(fmt::format("The header was on line 1, with {} for {}.",
                                Quoted(header_.key_name()), Quoted(key_column_)));
  }
  for (const Lookalike& kind : {headers_, totals_, decoration_}) {
    if (kind.skipped == 0) continue;
    notes.push_back(
        fmt::format("Skipped as {}: line {}{}.", kind.name, kind.first_skipped_line,
                    kind.skipped == 1 ? "" : fmt::format(" and {} more", kind.skipped - 1)));
  }
  return notes;
}

Status CsvParser::Begin(CsvHeader header, FileRows& rows) {
  header_ = std::move(header);
  for (const std::string& name : header_.names) {
    std::string& label = labels_.emplace_back();
    if (name.empty()) continue;
    AppendJsonString(label, name);
    label += ':';
  }
  splitter_ = std::make_unique<CsvSplitter>(header_.delimiter);
  in_code_block_ = finder_.fenced();
  for (const auto& [text, line] : finder_.TakeHeldLines())
    RETURN_IF_ERROR(ParseRow(text, line, rows));
  return kOk;
}

Error CsvParser::MayBeHeader(uint64_t line) const {
  return BadLine(line,
                 "this may be data, or another header than the one on line {}. Give --headers keep "
                 "if it is data, or --header-line {} if the table starts here, or else import each "
                 "part by itself",
                 header_.line, line);
}

Status CsvParser::LookBelowHeldRow(std::string_view next_line, FileRows& rows) {
  if (!held_ || held_->has_rule) return kOk;
  std::string strokes(next_line);
  std::erase(strokes, header_.delimiter);
  if (strokes.find_first_of("-=") != std::string::npos && LooksLikeRule({&strokes, 1})) {
    switch (held_->rule) {
      case HeldRow::Rule::kHeader:
        return RefuseHeldRow();
      case HeldRow::Rule::kHeaderOrEnd:
        held_->has_rule = true;
        return kOk;
      case HeldRow::Rule::kFaintSign:
        doubt_.Raise(held_->row.line + 1);  // The row may also be the last of its table.
    }
  }
  ReleaseHeldRow(rows);
  return kOk;
}

void CsvParser::ReleaseHeldRow(FileRows& rows) {
  if (held_) rows.push_back(std::move(held_->row));
  held_.reset();
}

Status CsvParser::ParseRow(std::string_view text, uint64_t line, FileRows& rows) {
  RETURN_IF_ERROR(LookBelowHeldRow(text, rows));
  if (printed_ && !splitter_->open()) {
    ASSIGN_OR_RETURN(const std::vector<std::string> cells, printed_->Split(text, line));
    if (!cells.empty()) return TakeRecord(cells, line, /*barred=*/true, rows);
  }
  if (!printed_ && keys_.empty() && !splitter_->open() && decoration_.choice == Choice::kSkip) {
    ASSIGN_OR_RETURN(printed_, PrintedTable::Of(header_, text));
  }
  if (!splitter_->open()) row_like_lines_ = 0;
  if ((header_.delimiter == '\t' || header_.delimiter == '|') &&
      std::ranges::count(text, header_.delimiter) + 1 >= std::ssize(header_.names)) {
    ++row_like_lines_;
  }
  ASSIGN_OR_RETURN(const bool whole, splitter_->Feed(text, line));
  if (!whole) return kOk;
  // Many programs write tabs or bars with no quoting, so that a ditto mark stands alone.
  if (row_like_lines_ > 1 && header_.names.size() > 1) {
    return BadLine(
        splitter_->first_line(),
        "a quote here closes on line {}, and would join lines that look like whole rows. "
        "Save the file with commas, so that its quotes are clear",
        line);
  }
  return TakeRecord(splitter_->cells(), splitter_->first_line(), /*barred=*/false, rows);
}

Status CsvParser::TakeRecord(Cells cells, uint64_t line, bool barred, FileRows& rows) {
  ASSIGN_OR_RETURN(const bool data, IsData(cells, line, barred));
  if (!data) {
    const Cells filled = WithoutEmptyEnd(cells);
    const bool first_rule = gap_ == Gap::kNone && !filled.empty() && LooksLikeRule(filled);
    gap_ = first_rule ? Gap::kOneRule : Gap::kWide;
    if (std::ranges::equal(filled, header_.names, SameName)) {
      gap_ = Gap::kNone;
      ReleaseHeldRow(rows);
    }
    return kOk;
  }
  if (held_) return RefuseHeldRow();
  last_gap_ = std::exchange(gap_, Gap::kNone);
  const bool set_apart = last_gap_ == Gap::kWide ||
                         (last_gap_ == Gap::kNone && printed_ && printed_->rules_only_headers());
  const bool may_head_table = set_apart && !keys_.empty() && headers_.choice != Choice::kKeep &&
                              decoration_.choice != Choice::kKeep;
  ASSIGN_OR_RETURN(FileRow row, MakeRow(cells, line));
  const bool stands_out = keys_.numbered() && keys_.IsFirstWord(row.key);
  RETURN_IF_ERROR(NoteKey(row));
  if (!may_head_table) {
    rows.push_back(std::move(row));
  } else if (last_gap_ == Gap::kWide || stands_out) {
    held_ = {std::move(row), HeldRow::Rule::kHeader};
  } else if (IsWrittenLikeHeader(cells, header_.key_index)) {
    held_ = {std::move(row), HeldRow::Rule::kHeaderOrEnd};
  } else {
    held_ = {std::move(row), HeldRow::Rule::kFaintSign};
  }
  return kOk;
}

Status CsvParser::NoteKey(const FileRow& row) {
  RETURN_IF_ERROR(doubt_.Check(row.key, row.line));
  keys_.Add(row.key);
  keys_have_blanks_ |= row.key.find(' ') != std::string::npos;
  if (!keys_have_blanks_ || remark_line_ == 0) return kOk;
  return BadLine(row.line,
                 "the key {} has a blank, so line {}, which was skipped as a remark, may be data. "
                 "Remove what is not data, and give --decoration keep",
                 Quoted(row.key), remark_line_);
}

Result<bool> CsvParser::IsData(Cells record, uint64_t line, bool barred) {
  const Cells cells = WithoutEmptyEnd(record);
  if (cells.empty()) return false;
  const Cells names = header_.names;
  if (headers_.choice != Choice::kKeep &&
      LooksLikeHeader(cells, names, header_.key_index, key_column_)) {
    if (!std::ranges::equal(cells, names, SameName)) return MayBeHeader(line);
    const bool several = names.size() - std::ranges::count(names, "") > 1;
    if (!several || !std::ranges::equal(cells, names)) {
      return headers_.SkipOrStop(line, "this may be data, or the header again");
    }
    headers_.Skip(line);
    return false;
  }
  if (totals_.choice != Choice::kKeep && LooksLikeTotals(cells, header_.key_index)) {
    return totals_.SkipOrStop(line, fmt::format("the key {} looks like a row of totals",
                                                Quoted(cells[header_.key_index])));
  }
  ASSIGN_OR_RETURN(const bool data, IsNotDecoration(record, line, barred));
  if (!data) return false;
  if (headers_.choice != Choice::kKeep) {
    const Sign sign = HintsAtHeader(cells, names, header_.key_index, keys_, WhatIsAbove());
    if (sign == Sign::kClear) return MayBeHeader(line);
    if (sign == Sign::kFaint) doubt_.Raise(line);
  }
  if (totals_.choice != Choice::kKeep && !LooksLikeStyledTotals(cells, header_.key_index) &&
      HintsAtTotals(cells, header_.key_index, keys_)) {
    return MayBeData(line, "a row of totals", totals_.name);
  }
  return true;
}

Result<bool> CsvParser::IsNotDecoration(Cells record, uint64_t line, bool barred) {
  const Cells cells = WithoutEmptyEnd(record);
  const bool fence = finder_.fenced() && cells.size() == 1 && cells.front().starts_with(kCodeFence);
  if (fence && in_code_block_ && cells.front() == kCodeFence) {
    in_code_block_ = false;
    decoration_.Skip(line);
    return false;
  }
  const bool after_block = finder_.fenced() && !in_code_block_;
  in_code_block_ |= fence;  // The table may go on in another block.
  if (decoration_.choice == Choice::kKeep) return true;
  const bool by_a_shell = barred && printed_ && !printed_->markdown();
  const bool drawn = !by_a_shell && (LooksLikeStyledTotals(cells, header_.key_index) ||
                                     (barred ? LooksLikeRule(cells) : LooksLikeDecoration(cells)));
  if (after_block || drawn || (!barred && IsRemark(cells))) {
    const bool has_own_key = header_.key_index > 0 && header_.key_index < cells.size() && !barred &&
                             record.size() >= header_.names.size() && LooksLikeDecoration(cells) &&
                             !LooksLikeRule(cells);
    if (has_own_key && !after_block) return MayBeData(line, "a comment", decoration_.name);
    const bool fills_a_row = !after_block && !drawn && record.size() >= header_.names.size();
    if (fills_a_row && remark_line_ == 0) remark_line_ = line;
    const auto shown = std::ranges::find_if_not(cells, std::ranges::empty);
    return decoration_.SkipOrStop(
        line, fmt::format("{} may be data, or only decorate the table", Quoted(*shown)));
  }
  return true;
}

Above CsvParser::WhatIsAbove() const {
  if (keys_.empty()) return Above::kHeader;
  if (gap_ != Gap::kWide) return Above::kRow;
  return last_gap_ == Gap::kWide ? Above::kUsualGap : Above::kGap;
}

bool CsvParser::IsRemark(Cells cells) const {
  if (keys_have_blanks_ || !LooksLikeRemark(cells)) return false;
  // With one column every key stands alone, so words must also differ from the keys so far.
  return header_.names.size() > 1 || keys_.RulesOut(cells.front());
}

Result<FileRow> CsvParser::MakeRow(Cells cells, uint64_t line) const {
  if (cells.size() < header_.names.size() || WithoutEmptyEnd(cells).size() > header_.names.size()) {
    return BadLine(line, "the header on line {} has {} columns, and this row has {}", header_.line,
                   header_.names.size(), cells.size());
  }
  FileRow row{.key = cells[header_.key_index], .value = "{", .line = line};
  if (row.key.empty()) return BadLine(line, "the key column {} is empty", Quoted(key_column_));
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
