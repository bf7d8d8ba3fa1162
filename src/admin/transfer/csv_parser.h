#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "admin/transfer/csv_header.h"
#include "admin/transfer/csv_splitter.h"
#include "admin/transfer/row_parser.h"

namespace varve::transfer {

// What to do with a file's last row, if it has a label such as "Total".
enum class Totals : uint8_t { kStop, kSkip, kKeep };

struct CsvOptions {
  std::string key_column;  // Or several, with commas between them.
  std::string key_separator = "/";
  std::string columns;       // For a file with no header: the line that it would have, with commas.
  uint64_t header_line = 0;  // Zero to search for it.
  Totals totals = Totals::kStop;
};

// Some columns are the key, and the others make a JSON object of strings. Each record below the
// header becomes a row or an error, unless it is empty, or is a last row of totals that is to be
// skipped.
class CsvParser final : public RowParser {
 public:
  explicit CsvParser(CsvOptions options);

  Status Parse(std::string_view text, uint64_t line, FileRows& rows) override;
  bool within_row() const override { return splitter_ && splitter_->open(); }
  Status Finish(FileRows& rows) override;
  Status Release(FileRows& rows) override;

  // Sentences that tell the user of everything that was skipped, except for empty records.
  const std::vector<std::string>& Notes() const { return notes_; }

 private:
  // A record with a label of totals. It is data if any other record follows.
  struct Held {
    Result<FileRow> row;
    std::string label;
    uint64_t line = 0;
  };

  // For a file with no header.
  Result<CsvHeader> NameColumns(std::string_view first_line) const;
  void Begin(CsvHeader header);
  // Whether this line ends a record.
  Result<bool> Split(std::string_view text, uint64_t line);
  // Fails if the record shows that the header was a title, or that this is not one table of CSV.
  // `text` is the record's last line.
  Status CheckHeaderAgainst(Cells cells, std::string_view text, uint64_t line) const;
  // Whether the record may be the real header, below notes of which the first names the key column.
  bool MayBeHeader(Cells cells) const;
  Result<std::string> MakeKey(Cells cells, uint64_t line) const;
  Result<FileRow> MakeRow(Cells cells, uint64_t line) const;

  const CsvOptions options_;
  HeaderFinder finder_;
  std::vector<std::string> notes_;

  std::unique_ptr<CsvSplitter> splitter_;  // Null until the header is found.
  CsvHeader header_;
  std::string header_place_;  // For messages.
  // Each column's name as `"name":`, or empty if it has none or is part of the key.
  std::vector<std::string> labels_;
  size_t row_like_lines_ = 0;  // Those of this record that have the delimiters of a whole row.
  uint64_t rows_ = 0;
  bool after_gap_ = false;  // The record before this one was empty.
  bool numbered_ = false;   // The first column has no name, and numbers the rows, as in pandas.
  std::optional<Held> held_;
};

}  // namespace varve::transfer
