// Rows as JSON Lines: {"key":"shipment/7","value":"loaded","version":1799148221123456}. Bytes that
// are not text go in "key_base64" or "value_base64" instead.
#pragma once

#include <string>

#include "admin/transfer/row_parser.h"
#include "client/scan.h"

namespace varve::transfer {

void AppendJsonLine(std::string& out, const client::Row& row, bool keys_only);

// Skips blank lines, and ignores versions. Any other field is an error, so none is lost unseen.
class JsonLinesParser final : public RowParser {
 public:
  Status Parse(std::string_view text, uint64_t line, FileRows& rows) override;
  Status Finish(FileRows& /*rows*/) override { return kOk; }
};

}  // namespace varve::transfer
