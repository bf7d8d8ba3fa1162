#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "admin/transfer/csv_header.h"
#include "admin/transfer/csv_lookalikes.h"
#include "admin/transfer/csv_splitter.h"
#include "admin/transfer/header_doubt.h"
#include "admin/transfer/printed_table.h"
#include "admin/transfer/row_parser.h"

namespace varve::transfer {

// What to do with a record that may or may not be data.
enum class Choice : uint8_t { kStop, kSkip, kKeep };

struct CsvOptions {
  std::string key_column;
  uint64_t header_line = 0;  // Zero to search for it.
  // One for each kind of record in csv_lookalikes.h.
  Choice headers = Choice::kStop;
  Choice totals = Choice::kStop;
  Choice decoration = Choice::kStop;
};

// One column is the key, and the others make a JSON object of strings. Unless the options say
// otherwise, each record below the header becomes a row or an error. The exceptions are empty
// records, exact copies of a header of several columns, and the end of a code block around the
// file.
class CsvParser final : public RowParser {
 public:
  explicit CsvParser(const CsvOptions& options);

  Status Parse(std::string_view text, uint64_t line, FileRows& rows) override;
  bool within_row() const override;
  Status Finish(FileRows& rows) override;
  void Abort(FileRows& rows) override { ReleaseHeldRow(rows); }

  // Sentences that tell the user of everything that was skipped, except for empty records.
  std::vector<std::string> Notes() const;

 private:
  // A kind of record that may not be data, and those of it that have been skipped.
  struct Lookalike {
    void Skip(uint64_t line);
    // Gives false, as IsData does, unless the user has yet to choose.
    Result<bool> SkipOrStop(uint64_t line, std::string_view doubt);

    std::string_view name;  // Also that of its option.
    Choice choice;
    uint64_t skipped = 0;
    uint64_t first_skipped_line = 0;
  };

  // A row that may head another table, if a rule comes below it.
  struct HeldRow {
    // What that rule would show.
    enum class Rule : uint8_t { kHeader, kHeaderOrEnd, kFaintSign };

    FileRow row;
    Rule rule;
    bool has_rule = false;  // It ends the table, unless another row follows.
  };

  Status Feed(std::string_view text, uint64_t line, FileRows& rows);
  Status Begin(CsvHeader header, FileRows& rows);
  Status ParseRow(std::string_view text, uint64_t line, FileRows& rows);
  // Fails if `next_line` is a rule that would make the held row a header.
  Status LookBelowHeldRow(std::string_view next_line, FileRows& rows);
  void ReleaseHeldRow(FileRows& rows);
  Error RefuseHeldRow() { return MayBeHeader(std::exchange(held_, {})->row.line); }
  Error MayBeHeader(uint64_t line) const;
  // `barred` says that it has all the bars of a printed table's row.
  Status TakeRecord(Cells cells, uint64_t line, bool barred, FileRows& rows);
  // False if the record is to be skipped. Fails if only the user can tell.
  Result<bool> IsData(Cells record, uint64_t line, bool barred);
  Result<bool> IsNotDecoration(Cells record, uint64_t line, bool barred);
  Above WhatIsAbove() const;
  bool IsRemark(Cells cells) const;
  Status NoteKey(const FileRow& row);
  Result<FileRow> MakeRow(Cells cells, uint64_t line) const;

  const std::string key_column_;
  HeaderFinder finder_;
  Lookalike headers_;
  Lookalike totals_;
  Lookalike decoration_;

  std::unique_ptr<CsvSplitter> splitter_;  // Null until the header is found.
  CsvHeader header_;
  std::vector<std::string> labels_;  // Each column's name as `"name":`, or empty if it has none.
  std::optional<PrintedTable> printed_;
  size_t row_like_lines_ = 0;  // Those of this record that have the delimiters of a whole row.
  bool in_code_block_ = false;
  bool keys_have_blanks_ = false;  // Then words alone in a row are no sign of a remark.
  uint64_t remark_line_ =
      0;  // The first that was skipped as one, though it had all of a row's cells.
  KeyStyles keys_;
  // What has come since the last row or header. Some tables have a rule between any two rows.
  enum class Gap : uint8_t { kNone, kOneRule, kWide } gap_ = Gap::kNone;
  Gap last_gap_ = Gap::kNone;  // What came before the last row.
  std::optional<HeldRow> held_;
  HeaderDoubt doubt_;
};

}  // namespace varve::transfer
