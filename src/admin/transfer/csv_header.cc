#include "admin/transfer/csv_header.h"

#include <algorithm>
#include <functional>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "admin/transfer/line_reader.h"
#include "admin/transfer/text.h"

namespace varve::transfer {
namespace {

constexpr uint64_t kSearchedLines = 100;
constexpr size_t kShownColumns = 20;

// Ignores case, and blanks at either end.
bool SameName(const std::string& one, const std::string& other) {
  const auto trimmed = [](const std::string& name) {
    const auto text = absl::StripAsciiWhitespace(name);
    return std::string_view(text.data(), text.size());
  };
  return EqualsInAnyCase(trimmed(one), trimmed(other));
}

bool HasName(Cells cells, const std::string& name) {
  return std::ranges::any_of(cells, std::bind_front(SameName, std::cref(name)));
}

// The columns that `key` asks of a header with these cells. A column's own name may hold a comma.
std::vector<std::string> KeyNames(Cells cells, const std::string& key) {
  if (HasName(cells, key)) return {key};
  return absl::StrSplit(key, ',', absl::SkipWhitespace());
}

bool HasKey(Cells cells, const std::string& key) {
  const std::vector<std::string> names = KeyNames(cells, key);
  return !names.empty() && std::ranges::all_of(names, std::bind_front(HasName, cells));
}

}  // namespace

Result<CsvHeader> CsvHeader::Of(Cells cells, const std::string& key) {
  CsvHeader header;
  std::vector<std::string>& names = header.names;
  absl::flat_hash_set<std::string> seen;
  for (const std::string& cell : WithoutEmptyEnd(cells)) {
    const std::string& name = names.emplace_back(absl::StripAsciiWhitespace(cell));
    if (!name.empty() && !seen.insert(name).second) {
      return MakeError(ErrorCode::kInvalid, "two columns are named {}", Quoted(name));
    }
  }
  if (!HasKey(names, key)) {
    return MakeError(ErrorCode::kInvalid, "no column is named {}", Quoted(key));
  }
  for (const std::string& wanted : KeyNames(names, key)) {
    auto column = std::ranges::find(names, wanted);
    if (column == names.end()) {
      const auto names_it = std::bind_front(SameName, wanted);
      if (std::ranges::count_if(names, names_it) > 1) {
        return MakeError(ErrorCode::kInvalid,
                         "two columns are named {} but for case. Give --key as it is here",
                         Quoted(wanted));
      }
      column = std::ranges::find_if(names, names_it);
    }
    header.key_indexes.push_back(column - names.begin());
  }
  return header;
}

char DelimiterOf(std::string_view first_line, size_t columns) {
  std::optional<char> unfinished;
  for (const char delimiter : kDelimiters) {
    CsvSplitter splitter(delimiter);
    const Result<bool> whole = splitter.Feed(first_line, 1);
    if (!whole.ok()) continue;
    if (*whole && splitter.cells().size() == columns) return delimiter;
    if (!*whole && !unfinished) unfinished = delimiter;
  }
  return unfinished.value_or(',');
}

bool CsvHeader::IsRepeatedBy(Cells cells) const {
  return HasName(cells, key_name()) && std::ssize(names) - std::ranges::count(names, "") > 1 &&
         std::ranges::is_permutation(WithoutEmptyEnd(cells), names, SameName);
}

bool HeaderFinder::Shape::Fits(size_t columns) const {
  return width <= columns && columns <= cells && filled >= std::min<size_t>(columns, 2);
}

HeaderFinder::HeaderFinder(std::string key_column, uint64_t given_line)
    : key_column_(std::move(key_column)), given_line_(given_line) {
  for (const char delimiter : kDelimiters) readings_.emplace_back(delimiter);
}

Result<std::optional<CsvHeader>> HeaderFinder::Feed(std::string_view text, uint64_t line) {
  if (line < given_line_) return std::nullopt;
  if (json_line_ == 0 && text.starts_with("{\"")) json_line_ = line;
  const Reading* reading = Split(text, line);
  if (reading == nullptr) {
    if (line - given_line_ < kSearchedLines) return std::nullopt;
    return NoHeader();
  }
  const CsvSplitter& splitter = reading->splitter;
  Result<CsvHeader> named = CsvHeader::Of(splitter.cells(), key_column_);
  if (!named.ok()) return BadLine(splitter.first_line(), "{}", named.error().message);
  CsvHeader header = *std::move(named);
  header.delimiter = splitter.delimiter();
  header.line = splitter.first_line();
  if (given_line_ == 0 && reading->above.Fits(header.names.size())) {
    return BadLine(header.line,
                   "this is the first line with {}, but it may be data, since the line above has "
                   "the same columns. If it is the header, give --header-line {}",
                   Quoted(header.key_name()), header.line);
  }
  return header;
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
    const size_t filled = cells.size() - std::ranges::count(cells, "");
    reading.above = std::exchange(reading.last, {splitter.cells().size(), cells.size(), filled});
    if (HasKey(cells, key_column_)) {
      if (best == nullptr || reading.last.cells > best->last.cells) best = &reading;
    } else if (cells.size() > widest_.size()) {
      widest_.assign(cells.begin(), cells.end());
      widest_line_ = splitter.first_line();
    }
  }
  return best;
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
