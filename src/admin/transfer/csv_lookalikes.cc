#include "admin/transfer/csv_lookalikes.h"

#include <algorithm>
#include <array>

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

namespace varve::transfer {
namespace {

bool IsRule(std::string_view text) {
  constexpr std::string_view kStrokes = "-=_*~+|:#. ";
  // Unicode's dashes and its box-drawing characters. Each takes three bytes.
  const auto is_wide_stroke = [](std::string_view bytes) {
    return (bytes >= "\u2010" && bytes <= "\u2015") || (bytes >= "\u2500" && bytes <= "\u257f");
  };
  while (!text.empty()) {
    if (kStrokes.find(text.front()) != std::string_view::npos) {
      text.remove_prefix(1);
    } else if (text.size() >= 3 && is_wide_stroke(text.substr(0, 3))) {
      text.remove_prefix(3);
    } else {
      return false;
    }
  }
  return true;
}

bool IsRowCount(std::string_view text) {
  if (text.starts_with('(')) text.remove_prefix(1);
  const size_t digits = text.find_first_not_of("0123456789");
  if (digits == 0 || digits == std::string_view::npos) return false;
  const std::string_view word = text.substr(digits, text.find_first_of(" )", digits + 1) - digits);
  return word == " row" || word == " rows";
}

}  // namespace

bool SameName(const std::string& one, const std::string& other) {
  return absl::EqualsIgnoreCase(absl::StripAsciiWhitespace(one), absl::StripAsciiWhitespace(other));
}

bool LooksLikeHeader(Cells cells, Cells names, size_t key_index) {
  if (key_index >= cells.size()) return false;
  const std::string& key = cells[key_index];
  if (std::ranges::none_of(names, [&](const auto& name) { return SameName(name, key); }))
    return false;
  if (absl::c_linear_search(names, key) && absl::c_linear_search(cells, names[key_index]))
    return true;
  return names.size() > 1 && std::ranges::is_permutation(cells, names, SameName);
}

bool LooksLikeTotals(Cells cells, size_t key_index) {
  static constexpr std::array kLabels{"total", "totals", "subtotal", "grand total", "sum"};
  if (key_index >= cells.size()) return false;
  const absl::string_view key = absl::StripSuffix(cells[key_index], ":");
  return std::ranges::any_of(kLabels,
                             [&](const char* label) { return absl::EqualsIgnoreCase(key, label); });
}

bool LooksLikeDecoration(Cells cells) {
  if (std::ranges::all_of(cells, IsRule)) return true;
  const std::string& first = cells.front();
  if (first.starts_with("# ") || first.starts_with("// ")) return true;
  return cells.size() == 1 &&
         (first.starts_with(kCodeFence) || first.starts_with("sep=") || IsRowCount(first));
}

}  // namespace varve::transfer
