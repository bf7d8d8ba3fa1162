// Rows as CSV for a spreadsheet: the key, and a column for each field of the JSON objects.
#pragma once

#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/result.h"
#include "client/scan.h"

namespace varve::transfer {

// The header comes first and names every column, so each row must be surveyed before any is
// written. A nested field has a dotted name, and a value that is no object is in the column
// `value`.
class CsvTable {
 public:
  // A spreadsheet has no more.
  static constexpr size_t kMostColumns = 16'384;

  // Fails with kInvalid if the row's fields make too many columns.
  Status Survey(const client::Row& row);

  void AppendHeader(std::string& out) const;
  // Takes only a row that was surveyed.
  void AppendRow(std::string& out, const client::Row& row) const;

 private:
  std::vector<std::string> names_;  // In order of first appearance.
  absl::flat_hash_map<std::string, size_t> columns_;
  bool is_ascii_ = true;
};

}  // namespace varve::transfer
