#include "admin/transfer/csv_splitter.h"

#include <algorithm>

#include "admin/transfer/line_reader.h"
#include "base/limits.h"
#include "base/quantities.h"

namespace varve::transfer {
namespace {

// As many as a spreadsheet has.
constexpr size_t kMaxColumns = 16'384;
constexpr size_t kMaxRecordBytes = kMaxValueBytes + kMaxKeyBytes;

}  // namespace

Cells WithoutEmptyEnd(Cells cells) {
  while (!cells.empty() && cells.back().empty()) cells = cells.first(cells.size() - 1);
  return cells;
}

CsvSplitter::CsvSplitter(char delimiter) {
  csv_init(&parser_, CSV_STRICT | CSV_REPALL_NL);
  csv_set_delim(&parser_, delimiter);
  csv_set_blk_size(&parser_, kMiB);  // Its buffer grows by this much at a time.
}

Result<bool> CsvSplitter::Feed(std::string_view text, uint64_t line) {
  if (!std::exchange(open_, true)) {
    count_ = record_bytes_ = 0;
    first_line_ = line;
  }
  record_bytes_ += text.size() + 1;
  if (record_bytes_ > kMaxRecordBytes) {
    return Abandon(BadLine(first_line_, "the row is longer than {}. Is a quote left open?",
                           FormatSize(kMaxValueBytes)));
  }
  const size_t parsed = csv_parse(&parser_, text.data(), text.size(), OnCell, OnRecord, this);
  if (parsed < text.size()) {
    return Abandon(BadLine(first_line_,
                           "a quote is out of place in column {}{}. Put the whole cell in quotes, "
                           "and double each quote inside it",
                           count_ + 1, line > first_line_ ? ", or is left open" : ""));
  }
  csv_parse(&parser_, "\n", 1, OnCell, OnRecord, this);
  if (count_ > kMaxColumns) {
    return Abandon(BadLine(first_line_, "the row has more than {} cells", kMaxColumns));
  }
  return !open_;
}

Status CsvSplitter::Finish() const {
  if (!open_) return kOk;
  return BadLine(first_line_, "the quote that opens column {} is never closed", count_ + 1);
}

void CsvSplitter::OnCell(void* text, size_t size, void* self) {
  auto& splitter = *static_cast<CsvSplitter*>(self);
  if (++splitter.count_ > kMaxColumns) return;
  splitter.cells_.resize(std::max(splitter.cells_.size(), splitter.count_));
  std::string& cell = splitter.cells_[splitter.count_ - 1];
  cell.assign(static_cast<const char*>(text), size);
}

void CsvSplitter::OnRecord(int /*terminator*/, void* self) {
  static_cast<CsvSplitter*>(self)->open_ = false;
}

Error CsvSplitter::Abandon(Error error) {
  csv_fini(&parser_, nullptr, nullptr, nullptr);
  open_ = false;
  count_ = 0;
  return error;
}

}  // namespace varve::transfer
