#include "admin/transfer/csv_parser.h"

#include <algorithm>

#include "admin/transfer/csv_lookalikes.h"
#include "admin/transfer/line_reader.h"
#include "admin/transfer/text.h"

namespace varve::transfer {

void CsvParser::Lookalike::Skip(uint64_t line) {
  if (skipped++ == 0) first_skipped_line = line;
}

CsvParser::CsvParser(const CsvOptions& options)
    : key_column_(options.key_column),
      finder_(options.key_column, options.header_line),
      headers_{"headers", options.headers},
      totals_{"totals", options.totals},
      decoration_{"decoration", options.decoration} {}

Status CsvParser::Parse(std::string_view text, uint64_t line, FileRows& rows) {
  if (splitter_ != nullptr) return ParseRow(text, line, rows);
  ASSIGN_OR_RETURN(std::optional<CsvHeader> header, finder_.Feed(text, line));
  if (!header) return kOk;
  return Begin(*std::move(header), rows);
}

bool CsvParser::within_row() const {
  return splitter_ != nullptr ? splitter_->open() : finder_.within_row();
}

Status CsvParser::Finish(FileRows& rows) {
  if (splitter_ == nullptr) {
    ASSIGN_OR_RETURN(CsvHeader header, finder_.Finish());
    RETURN_IF_ERROR(Begin(std::move(header), rows));
  }
  return splitter_->Finish();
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

Status CsvParser::ParseRow(std::string_view text, uint64_t line, FileRows& rows) {
  ASSIGN_OR_RETURN(const bool whole, splitter_->Feed(text, line));
  if (!whole) return kOk;
  const Cells cells = WithoutEmptyEnd(splitter_->cells());
  if (cells.empty()) return kOk;
  ASSIGN_OR_RETURN(const bool data, IsData(cells, splitter_->first_line()));
  if (!data) return kOk;
  ASSIGN_OR_RETURN(FileRow row, MakeRow(splitter_->cells(), splitter_->first_line()));
  keys_have_blanks_ |= row.key.find(' ') != std::string::npos;
  rows.push_back(std::move(row));
  return kOk;
}

Result<bool> CsvParser::IsData(Cells cells, uint64_t line) {
  // `certain` says that the rest of the file leaves no doubt, so that the user need not choose.
  const auto skip_or_stop = [&](Lookalike& kind, bool certain,
                                std::string_view doubt) -> Result<bool> {
    if (!certain && kind.choice == Choice::kStop) {
      return BadLine(line, "{0}. Give --{1} skip, or --{1} keep", doubt, kind.name);
    }
    kind.Skip(line);
    return false;
  };
  const Cells names = header_.names;
  if (headers_.choice != Choice::kKeep &&
      LooksLikeHeader(cells, names, header_.key_index, key_column_)) {
    if (!std::ranges::equal(cells, names, SameName)) {
      return BadLine(line,
                     "this may be data, or another header than the one on line {}. Give --headers "
                     "keep if it is data, or --header-line {} if the table starts here, or else "
                     "import each part by itself",
                     header_.line, line);
    }
    const bool several = names.size() - std::ranges::count(names, "") > 1;
    return skip_or_stop(headers_, several && std::ranges::equal(cells, names),
                        "this may be data, or the header again");
  }
  if (totals_.choice != Choice::kKeep && LooksLikeTotals(cells, header_.key_index)) {
    return skip_or_stop(
        totals_, false,
        fmt::format("the key {} looks like a row of totals", Quoted(cells[header_.key_index])));
  }
  const bool fence = finder_.fenced() && cells.size() == 1 && cells.front().starts_with(kCodeFence);
  if (fence && in_code_block_ && cells.front() == kCodeFence) {
    in_code_block_ = false;
    decoration_.Skip(line);
    return false;
  }
  const bool after_block = finder_.fenced() && !in_code_block_;
  in_code_block_ |= fence;  // The table may go on in another block.
  const bool remark = !keys_have_blanks_ && LooksLikeRemark(cells, names.size());
  if (decoration_.choice != Choice::kKeep && (after_block || remark || LooksLikeDecoration(cells) ||
                                              LooksLikeStyledTotals(cells, header_.key_index))) {
    const auto shown = std::ranges::find_if_not(cells, std::ranges::empty);
    return skip_or_stop(decoration_, false,
                        fmt::format("{} may be data, or only decorate the table", Quoted(*shown)));
  }
  return true;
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
