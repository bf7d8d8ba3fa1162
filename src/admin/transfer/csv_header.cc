#include "admin/transfer/csv_header.h"

#include <algorithm>
#include <functional>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include "admin/transfer/csv_lookalikes.h"
#include "admin/transfer/line_reader.h"

namespace varve::transfer {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr uint64_t kSearchedLines = 100;
constexpr size_t kShownColumns = 20;

Error RowAbove(const CsvHeader& header) {
  return BadLine(header.line,
                 "this is the first line with {}, but it may be data, since the line above has the "
                 "same columns. If it is the header, give --header-line {}",
                 Quoted(header.key_name()), header.line);
}

}  // namespace

bool HeaderFinder::Shape::Fits(size_t columns) const {
  return width <= columns && columns <= cells && filled >= std::min<size_t>(columns, 2);
}

HeaderFinder::HeaderFinder(std::string key_column, uint64_t given_line)
    : key_column_(std::move(key_column)), given_line_(given_line) {
  for (const char delimiter : kDelimiters) readings_.emplace_back(delimiter);
}

Result<std::optional<CsvHeader>> HeaderFinder::Feed(std::string_view text, uint64_t line) {
  fenced_ |= !lone_ && text.starts_with(kCodeFence);
  if (line < given_line_) return std::nullopt;
  if (json_line_ == 0 && text.starts_with("{\"")) json_line_ = line;
  if (lone_) held_.push_back({std::string(text), line});

  if (const Reading* reading = Split(text, line)) {
    ASSIGN_OR_RETURN(CsvHeader header, MakeHeader(reading->splitter));
    header.unpadded =
        text.find('|') != std::string_view::npos && text.find(" |") == std::string_view::npos;
    if (given_line_ != 0) return header;
    const bool row_above = reading->above.Fits(header.names.size());
    if (header.names.size() > 1) {
      const auto may_be_key = [&](const Line& held) {
        return held.number < header.line &&
               held.text.find_first_not_of(" ,;\t|") != std::string::npos;
      };
      if (lone_ && std::ranges::any_of(TakeHeldLines(), may_be_key)) {
        return BadLine(header.line,
                       "this may be the header, or line {} may be, with keys below it. Choose with "
                       "--header-line",
                       lone_->line);
      }
      if (row_above) return RowAbove(header);
      return header;
    }
    if (!lone_) {
      lone_ = std::move(header);
      row_above_lone_ = row_above;
    }
  }
  if (line - given_line_ < kSearchedLines) return std::nullopt;
  ASSIGN_OR_RETURN(CsvHeader header, Finish());
  return header;
}

Result<CsvHeader> HeaderFinder::Finish() const {
  if (!lone_) return NoHeader();
  if (row_above_lone_) return RowAbove(*lone_);
  if (wider_line_ != 0) {
    return BadLine(wider_line_,
                   "this row has several columns, but only line {} names {}, and it has one. If "
                   "this is one key, put it in quotes",
                   lone_->line, Quoted(key_column_));
  }
  return *lone_;
}

bool HeaderFinder::within_row() const {
  return lone_ && readings_[kDelimiters.find(lone_->delimiter)].splitter.open();
}

const HeaderFinder::Reading* HeaderFinder::Split(std::string_view text, uint64_t line) {
  const Reading* best = nullptr;
  for (Reading& reading : readings_) {
    CsvSplitter& splitter = reading.splitter;
    const Result<bool> whole = splitter.Feed(text, line);
    if (whole.ok() && !*whole) continue;
    if (given_line_ != 0 && splitter.first_line() != given_line_) continue;

    // A title need not be CSV. One that cannot be split has no cells.
    const Cells cells = WithoutEmptyEnd(splitter.cells());
    const size_t filled =
        LooksLikeDecoration(cells) ? 0 : cells.size() - std::ranges::count(cells, "");
    reading.above = std::exchange(reading.last, {splitter.cells().size(), cells.size(), filled});
    if (lone_ && wider_line_ == 0 && cells.size() > 1) wider_line_ = splitter.first_line();
    if (std::ranges::any_of(cells, std::bind_front(SameName, key_column_))) {
      if (best == nullptr || reading.last.cells > best->last.cells) best = &reading;
    } else if (cells.size() > widest_.size()) {
      widest_.assign(cells.begin(), cells.end());
      widest_line_ = splitter.first_line();
    }
  }
  return best;
}

Result<CsvHeader> HeaderFinder::MakeHeader(const CsvSplitter& splitter) const {
  CsvHeader header{.delimiter = splitter.delimiter(), .line = splitter.first_line()};
  std::vector<std::string>& names = header.names;
  absl::flat_hash_set<std::string> seen;
  for (const std::string& cell : WithoutEmptyEnd(splitter.cells())) {
    const std::string& name = names.emplace_back(absl::StripAsciiWhitespace(cell));
    if (!name.empty() && !seen.insert(name).second) {
      return BadLine(header.line, "two columns are named {}", Quoted(name));
    }
  }
  auto key = std::ranges::find(names, key_column_);
  if (key == names.end()) {
    const auto names_key = std::bind_front(SameName, key_column_);
    if (std::ranges::count_if(names, names_key) > 1) {
      return BadLine(header.line, "two columns are named {} but for case. Give --key as it is here",
                     Quoted(key_column_));
    }
    key = std::ranges::find_if(names, names_key);
  }
  header.key_index = key - names.begin();
  return header;
}

Error HeaderFinder::NoHeader() const {
  if (json_line_ != 0) {
    return BadLine(json_line_, "this looks like JSON Lines, and --key is for CSV. Leave it out");
  }
  if (widest_.empty()) {
    return BadLine(std::max<uint64_t>(given_line_, 1),
                   "there is no header, and so no column named {}", Quoted(key_column_));
  }
  std::string names;
  for (size_t i = 0; i < std::min(widest_.size(), kShownColumns); ++i) {
    names += (i == 0 ? "" : ", ") + Quoted(widest_[i]);
  }
  const std::string where =
      given_line_ != 0 ? ""
                       : fmt::format(", here or elsewhere in the first {} lines", kSearchedLines);
  return BadLine(widest_line_, "no column is named {}{}. This line has {}", Quoted(key_column_),
                 where, names);
}

}  // namespace varve::transfer
