// Recognises CSV records that may not be data. Any of them could be, so none of these is reason
// enough to drop a record. `cells` has no empty cell at its end.
#pragma once

#include <string>
#include <string_view>

#include "admin/transfer/csv_splitter.h"

namespace varve::transfer {

// Opens and closes a code block in Markdown.
inline constexpr std::string_view kCodeFence = "```";

// Ignores case, and blanks at either end.
bool SameName(const std::string& one, const std::string& other);

// Whether the record may be a header, below one whose columns are `names`. Any of these will do:
// - It has all of several names, in any order and case.
// - Its key is exactly `key_column`, as the user gave it.
// - It holds the key column's name and has a column's name for its key, both exactly.
// - It names the key column and holds no number, while `names` do, as a title like "ID,456" would.
bool LooksLikeHeader(Cells cells, Cells names, size_t key_index, const std::string& key_column);

// Whether the key is a label such as "Total" or "Total (2)", as in a spreadsheet's own sum.
bool LooksLikeTotals(Cells cells, size_t key_index);

// Whether the key is such a word between Markdown's asterisks, as in "**Total**".
bool LooksLikeStyledTotals(Cells cells, size_t key_index);

// Whether the record is only a rule, or other filler.
bool LooksLikeRule(Cells cells);

// Whether the record is one that tools draw around a table: a rule or other filler, a comment, a
// code fence, a page's number, Excel's "sep=;", or an SQL shell's "(3 rows)" or "Time: 0.4 ms".
bool LooksLikeDecoration(Cells cells);

// Whether the record is a few words in the first column alone, as a spreadsheet's footer is.
bool LooksLikeRemark(Cells cells);

// Whether the words end as a sentence or a heading does.
bool LooksLikeProse(std::string_view words);

// How a file's keys have been written so far, from which a header or a remark stands out.
class KeyStyles {
 public:
  void Add(std::string_view key);
  bool empty() const { return empty_; }

  // Whether it has no digit, though every key has one.
  bool IsFirstWord(std::string_view key) const;
  // Whether they are numbers, codes or a series, and not just names with digits, as "bob42" is.
  bool numbered() const { return numbered_; }
  // Whether the text lacks the digit that every key has, or has the capital that none has.
  bool StandsOut(std::string_view text) const;
  // Whether several words, alone on their line, are too unlike the keys to pass for one.
  bool RulesOut(std::string_view words) const;

 private:
  bool empty_ = true;
  bool all_have_digits_ = true;
  bool any_has_capital_ = false;
  bool numbered_ = false;
  std::string last_stem_;  // Of the last key, without the digits at its end.
};

// Weaker signs than those above, for which no record is skipped.

// A faint sign fits many a row of data too, so it counts only if a later row repeats a key.
enum class Sign : uint8_t { kNone, kFaint, kClear };

// What is directly above a record. A gap is usual if the row before had one too.
enum class Above : uint8_t { kRow, kHeader, kGap, kUsualGap };

// Whether the record may be a header. These are clear signs:
// - It has the first key that is a word, and some column's name.
// - It is below no row, holds no number, and names the key column in another cell.
// These are at least faint:
// - Its key is the key column's name in another case. That is clear if the key stands out, the
//   record names another column too, or it is below an unusual gap.
// - It is below no row, holds no number, and has the first key that is a word, spelled only with
//   letters and underscores. That is clear if the keys are numbered.
Sign HintsAtHeader(Cells cells, Cells names, size_t key_index, const KeyStyles& keys, Above above);

// Whether a row of a Markdown table is written as a header would be, and not as data with numbers.
bool IsWrittenLikeHeader(Cells cells, size_t key_index);

// Whether its first cell is a label of totals, or the first key that is a word has "total" in it.
bool HintsAtTotals(Cells cells, size_t key_index, const KeyStyles& keys);

}  // namespace varve::transfer
