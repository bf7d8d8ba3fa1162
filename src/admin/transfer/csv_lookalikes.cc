#include "admin/transfer/csv_lookalikes.h"

#include <algorithm>
#include <array>
#include <functional>

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include "admin/transfer/text.h"

namespace varve::transfer {
namespace {

bool IsRule(std::string_view text) {
  constexpr std::string_view kStrokes = "-=_*~+|:#. \f\x1a";  // Ctrl-Z ends a file from DOS.
  constexpr std::string_view kNoBreakSpace = "\u00a0";
  // Unicode's dashes, its ellipsis and its box-drawing characters. Each takes three bytes.
  const auto is_wide_stroke = [](std::string_view bytes) {
    return (bytes >= "\u2010" && bytes <= "\u2015") || bytes == "\u2026" ||
           (bytes >= "\u2500" && bytes <= "\u257f");
  };
  while (!text.empty()) {
    if (kStrokes.find(text.front()) != std::string_view::npos) {
      text.remove_prefix(1);
    } else if (text.starts_with(kNoBreakSpace)) {
      text.remove_prefix(kNoBreakSpace.size());
    } else if (text.size() >= 3 && is_wide_stroke(text.substr(0, 3))) {
      text.remove_prefix(3);
    } else {
      return false;
    }
  }
  return true;
}

bool IsRowCount(std::string_view text) {
  if (text.starts_with('(') || text.starts_with('[')) text.remove_prefix(1);
  const size_t digits = text.find_first_not_of("0123456789");
  if (digits == 0 || digits == std::string_view::npos) return false;
  const std::string_view word = text.substr(digits, text.find_first_of(" ()", digits + 1) - digits);
  return word == " row" || word == " rows" || text.substr(digits).starts_with(" record(s)");
}

bool IsTiming(const std::string& text) {
  return text.starts_with("Time: ") && absl::StrContains(text, " ms");
}

// A heading in Markdown counts as one.
bool IsComment(std::string_view text) {
  if (text.starts_with("// ") || text.starts_with("-- ")) return true;
  while (text.starts_with("##")) text.remove_prefix(1);
  return text.starts_with("# ");
}

bool HasLetter(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isalpha); }

bool HasDigit(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isdigit); }

bool HasCapital(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isupper); }

bool IsInName(char byte) { return absl::ascii_isalpha(byte) || byte == '_'; }

bool IsNumber(std::string_view text) {
  return HasDigit(text) && text.find_first_not_of("0123456789+-.,/: ") == std::string_view::npos;
}

bool IsPageNumber(const std::string& text) {
  const std::string numbers = absl::StrReplaceAll(text, {{" of ", " "}});
  return absl::StartsWithIgnoreCase(text, "page ") && IsNumber(std::string_view(numbers).substr(5));
}

// The label may have a remark, as in "Total (2 rows)", "Sum: all" or "Total 2026".
bool IsTotalsLabel(const std::string& text) {
  static constexpr auto kLabels =
      std::to_array<std::string_view>({"total", "totals", "subtotal", "subtotals", "sub-total",
                                       "sub total", "grand total", "grand totals", "sum"});
  // A spreadsheet names the subtotal of a group so.
  if (text.ends_with(" Total")) return true;
  const std::string lower = absl::AsciiStrToLower(text);
  return std::ranges::any_of(kLabels, [&](std::string_view label) {
    if (!lower.starts_with(label)) return false;
    const std::string_view rest = std::string_view(lower).substr(label.size());
    return rest.empty() || rest == ":" || (rest.starts_with(' ') && !HasLetter(rest)) ||
           std::ranges::any_of(std::array{"(", " (", ": ", " of ", " for "},
                               [&](const char* opening) { return rest.starts_with(opening); });
  });
}

}  // namespace

bool SameName(const std::string& one, const std::string& other) {
  const auto trimmed = [](const std::string& name) {
    const auto text = absl::StripAsciiWhitespace(name);
    return std::string_view(text.data(), text.size());
  };
  return EqualsInAnyCase(trimmed(one), trimmed(other));
}

bool LooksLikeHeader(Cells cells, Cells names, size_t key_index, const std::string& key_column) {
  const auto names_key = [&](const std::string& cell) { return SameName(cell, key_column); };
  if (std::ranges::any_of(cells, names_key) && std::ranges::any_of(names, IsNumber) &&
      std::ranges::none_of(cells, IsNumber)) {
    return true;
  }
  if (key_index >= cells.size()) return false;
  const std::string& key = cells[key_index];
  if (key == key_column) return true;
  if (std::ranges::none_of(names, [&](const auto& name) { return SameName(name, key); }))
    return false;
  if (absl::c_linear_search(names, key) && absl::c_linear_search(cells, names[key_index]))
    return true;
  return names.size() > 1 && std::ranges::is_permutation(cells, names, SameName);
}

Sign HintsAtHeader(Cells cells, Cells names, size_t key_index, const KeyStyles& keys, Above above) {
  if (key_index >= cells.size()) return Sign::kNone;
  const std::string& key = cells[key_index];
  const auto is_name = [&](const std::string& cell) {
    return !cell.empty() && std::ranges::any_of(names, std::bind_front(SameName, cell));
  };
  const auto names_key = std::bind_front(SameName, std::cref(names[key_index]));
  if (names_key(key)) {
    const bool clear =
        keys.StandsOut(key) || above == Above::kGap || std::ranges::count_if(cells, is_name) > 1;
    return clear ? Sign::kClear : Sign::kFaint;
  }
  const bool first_word = keys.IsFirstWord(key);
  if (first_word && std::ranges::any_of(cells, is_name)) return Sign::kClear;
  if (above == Above::kRow || std::ranges::any_of(cells, IsNumber)) return Sign::kNone;
  if (first_word && HasLetter(key) && std::ranges::all_of(key, IsInName)) {
    return keys.numbered() ? Sign::kClear : Sign::kFaint;
  }
  return std::ranges::any_of(cells, names_key) ? Sign::kClear : Sign::kNone;
}

bool IsWrittenLikeHeader(Cells cells, size_t key_index) {
  return !HasDigit(cells[key_index]) && std::ranges::none_of(cells, IsNumber);
}

bool LooksLikeTotals(Cells cells, size_t key_index) {
  return key_index < cells.size() && IsTotalsLabel(cells[key_index]);
}

bool HintsAtTotals(Cells cells, size_t key_index, const KeyStyles& keys) {
  if (key_index >= cells.size() || cells[key_index].empty()) return false;
  const std::string& key = cells[key_index];
  const size_t first = std::ranges::find_if_not(cells, std::ranges::empty) - cells.begin();
  return LooksLikeTotals(cells, first) || LooksLikeStyledTotals(cells, first) ||
         (keys.IsFirstWord(key) && absl::StrContains(absl::AsciiStrToLower(key), "total"));
}

bool LooksLikeStyledTotals(Cells cells, size_t key_index) {
  if (key_index >= cells.size()) return false;
  const std::string& key = cells[key_index];
  return key.starts_with('*') && IsTotalsLabel(absl::StrReplaceAll(key, {{"*", ""}}));
}

bool LooksLikeRule(Cells cells) { return std::ranges::all_of(cells, IsRule); }

bool LooksLikeDecoration(Cells cells) {
  if (LooksLikeRule(cells)) return true;
  const std::string& first = cells.front();
  if (IsComment(first)) return true;
  return cells.size() == 1 && (first.starts_with(kCodeFence) || first.starts_with("sep=") ||
                               IsRowCount(first) || IsTiming(first) || IsPageNumber(first));
}

bool LooksLikeRemark(Cells cells) {
  return cells.size() == 1 && absl::StrContains(cells.front(), ' ');
}

bool LooksLikeProse(std::string_view words) {
  const std::string_view last = words.substr(words.rfind(' ') + 1);
  // Unlike a name such as "Acme Inc."
  const bool ends_sentence = !last.empty() && absl::ascii_islower(last.front()) &&
                             last.find_first_of(".?!") == last.size() - 1;
  return ends_sentence || words.ends_with(':');
}

bool KeyStyles::RulesOut(std::string_view words) const {
  return !empty_ && !HasDigit(words) && (all_have_digits_ || LooksLikeProse(words));
}

void KeyStyles::Add(std::string_view key) {
  empty_ = false;
  all_have_digits_ &= HasDigit(key);
  any_has_capital_ |= HasCapital(key);
  if (numbered_ || !all_have_digits_) return;
  const std::string_view stem = key.substr(0, key.find_last_not_of("0123456789") + 1);
  numbered_ =
      stem == last_stem_ || HasDigit(stem) || std::ranges::none_of(stem, absl::ascii_islower);
  last_stem_ = stem;
}

bool KeyStyles::StandsOut(std::string_view text) const {
  return IsFirstWord(text) || (!empty_ && !any_has_capital_ && HasCapital(text));
}

bool KeyStyles::IsFirstWord(std::string_view key) const {
  return !empty_ && all_have_digits_ && !HasDigit(key);
}

}  // namespace varve::transfer
