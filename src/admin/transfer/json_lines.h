// Rows as JSON Lines: {"key":"shipment/7","value":"loaded","version":1799148221123456}. Bytes that
// are not text go in "key_base64" or "value_base64" instead. A row that expires has "expires", a
// timestamp, before its version.
#pragma once

#include <string>

#include "admin/transfer/row_parser.h"
#include "client/changes.h"
#include "client/scan.h"

namespace varve::transfer {

// An export of several rows has these before the last brace of its first row and of its last. So
// one that was cut between two rows can be told from a whole one, and other readers see only rows.
inline constexpr std::string_view kFirstRowMark = " ";
inline constexpr std::string_view kLastRowMark = "  ";

void AppendJsonLine(std::string& out, const client::Row& row, bool keys_only);
// A delete has the value null, and so has "old" if the key was absent.
void AppendJsonChange(std::string& out, const client::Change& change, bool with_old);

// Skips blank lines, and ignores versions. Any other field is an error, so none is lost unseen.
class JsonLinesParser final : public RowParser {
 public:
  // Unless it takes `parts`, an export that begins in the file must end there too.
  explicit JsonLinesParser(bool parts = false) : parts_(parts) {}

  Status Parse(std::string_view text, uint64_t line, FileRows& rows) override;
  Status Finish(FileRows& rows) override;

 private:
  void NoteMark(std::string_view text);

  const bool parts_;
  uint64_t last_line_ = 0;
  int64_t open_exports_ = 0;  // First rows less last ones, in whatever order they come.
};

}  // namespace varve::transfer
