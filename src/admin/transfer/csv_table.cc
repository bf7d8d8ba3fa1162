#include "admin/transfer/csv_table.h"

#include <algorithm>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include "admin/transfer/json_library.h"
#include "admin/transfer/text.h"

namespace varve::transfer {
namespace {

struct Cell {
  std::string column;
  std::string text;
};

// Cuts a JSON object into cells. An array stays JSON, and a number keeps its spelling.
class Flattener : public rapidjson::BaseReaderHandler<rapidjson::UTF8<>, Flattener> {
 public:
  using Size = rapidjson::SizeType;

  bool Null() { return in_array() ? array_.Null() : Add(""); }
  bool Bool(bool value) { return in_array() ? array_.Bool(value) : Add(value ? "true" : "false"); }
  bool RawNumber(const char* text, Size size, bool /*copy*/) {
    return in_array() ? array_.RawValue(text, size, rapidjson::kNumberType) : Add({text, size});
  }
  bool String(const char* text, Size size, bool /*copy*/) {
    return in_array() ? array_.String(text, size) : Add({text, size});
  }
  bool StartObject() {
    if (in_array()) return array_.StartObject();
    if (!parents_.empty()) path_ += '.';
    parents_.push_back(path_.size());
    return true;
  }
  bool Key(const char* text, Size size, bool /*copy*/) {
    if (in_array()) return array_.Key(text, size);
    path_.replace(parents_.back(), std::string::npos, text, size);
    return path_.size() <= kLongestName;
  }
  bool EndObject(Size /*members*/) {
    if (in_array()) return array_.EndObject();
    parents_.pop_back();
    return true;
  }
  bool StartArray() {
    if (arrays_++ == 0) {
      array_text_.Clear();
      array_.Reset(array_text_);
    }
    return array_.StartArray();
  }
  bool EndArray(Size /*elements*/) {
    array_.EndArray();
    return --arrays_ > 0 || Add({array_text_.GetString(), array_text_.GetSize()});
  }

  std::vector<Cell> TakeCells() { return std::move(cells_); }

 private:
  static constexpr size_t kLongestName = 1'024;

  bool in_array() const { return arrays_ > 0; }

  // Fails outside an object, and where one cell would replace another.
  bool Add(std::string_view text) {
    cells_.push_back({path_, std::string(text)});
    return !parents_.empty() && used_.insert(path_).second;
  }

  std::vector<Cell> cells_;
  absl::flat_hash_set<std::string> used_;
  std::string path_;
  std::vector<size_t> parents_;  // Where each open object's names begin in the path.
  size_t arrays_ = 0;
  rapidjson::StringBuffer array_text_;
  rapidjson::Writer<rapidjson::StringBuffer> array_;
};

std::vector<Cell> CellsOf(std::string_view value) {
  constexpr unsigned kFlags =
      rapidjson::kParseIterativeFlag | rapidjson::kParseNumbersAsStringsFlag;
  rapidjson::MemoryStream stream(value.data(), value.size());
  Flattener flattener;
  // The parser takes a NUL for the end.
  if (rapidjson::Reader().Parse<kFlags>(stream, flattener) && stream.Tell() == value.size()) {
    return flattener.TakeCells();
  }
  return {{"value", std::string(value)}};
}

bool IsAscii(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isascii); }

bool IsPlainText(std::string_view text) {
  return Utf8Prefix(text) == text.size() && std::ranges::none_of(text, [](char c) {
           return absl::ascii_iscntrl(c) && c != '\t' && c != '\n' && c != '\r';
         });
}

// A spreadsheet would run it. A negative number, such as -5 or -1e-3, can do nothing.
bool LooksLikeAFormula(std::string_view text) {
  const size_t start = text.find_first_not_of(" \t\r\n");
  if (start == std::string_view::npos || text.find_first_of("=+-@") != start) return false;
  double number = 0;
  return text[start] != '-' || !absl::ascii_isdigit(text.back()) ||
         !absl::SimpleAtod(std::string(text), &number);
}

void AppendCell(std::string& out, std::string_view text) {
  std::string cell = LooksLikeAFormula(text) ? "'" : "";
  if (IsPlainText(text)) {
    cell += text;
  } else {
    AppendEscaped(cell, text);
  }
  if (cell.find_first_of(",;\"\t\r\n") == std::string::npos &&
      absl::StripAsciiWhitespace(cell) == cell) {
    out += cell;
  } else {
    out += '"' + absl::StrReplaceAll(cell, {{"\"", "\"\""}}) + '"';
  }
}

}  // namespace

Status CsvTable::Survey(const client::Row& row) {
  is_ascii_ &= IsAscii(row.key);
  for (Cell& cell : CellsOf(row.value)) {
    is_ascii_ &= IsAscii(cell.column) && IsAscii(cell.text);
    if (columns_.try_emplace(cell.column, names_.size()).second) {
      names_.push_back(std::move(cell.column));
    }
  }
  if (names_.size() < kMostColumns) return kOk;
  return MakeError(
      ErrorCode::kInvalid,
      "the rows up to {} have more fields than the {} columns of a spreadsheet. Choose "
      "some with --fields",
      Quoted(row.key), kMostColumns);
}

void CsvTable::AppendHeader(std::string& out) const {
  // Without this mark, Excel reads the file in the machine's own code page.
  if (!is_ascii_) out += "\xEF\xBB\xBF";
  std::string key = "key";
  const auto is_key = [&](const std::string& name) { return EqualsInAnyCase(name, key); };
  while (std::ranges::any_of(names_, is_key)) key.insert(0, "_");
  out += key;
  for (const std::string& name : names_) AppendCell(out += ',', name);
  out += "\r\n";
}

void CsvTable::AppendRow(std::string& out, const client::Row& row) const {
  std::vector<std::string> texts(names_.size());
  for (Cell& cell : CellsOf(row.value)) texts[columns_.at(cell.column)] = std::move(cell.text);
  AppendCell(out, row.key);
  for (const std::string& text : texts) AppendCell(out += ',', text);
  out += "\r\n";
}

}  // namespace varve::transfer
