#include "admin/transfer/export.h"

#include <algorithm>
#include <climits>
#include <optional>

#include "admin/transfer/csv_table.h"
#include "admin/transfer/json_lines.h"
#include "admin/transfer/text.h"
#include "base/async.h"
#include "client/pin.h"
#include "layers/check_format.h"
#include "net/event_loop.h"

namespace varve::transfer {
namespace {

constexpr size_t kWriteBytes = 1 * kMiB;

void AppendTextLine(std::string& out, const client::Row& row, bool keys_only) {
  AppendEscaped(out, row.key);
  if (!keys_only) {
    out += '\t';
    AppendEscaped(out, row.value);
  }
  out += '\n';
}

// Writes rows as lines. JSON Lines stop short of the last row's end until Finish, so that no reader
// can take the output of an export that failed, or was killed, for a whole one. Its calls block.
class RowWriter {
 public:
  RowWriter(const ExportOptions& options, Output& output)
      : json_(options.format == Format::kJsonLines),
        keys_only_(options.scan.keys_only),
        held_bytes_(json_ && !output.terminal() ? kRowEnd.size() : 0),
        output_(output) {
    if (json_ && output.in_place() && output.regular_file()) file_end_ = output.offset();
  }

  // From now on, rows are written as this table's.
  void Begin(CsvTable table) { table_.emplace(std::move(table)).AppendHeader(text_); }

  // Gives whether anyone still reads the output.
  Task<Result<bool>> Write(client::Page page) {
    for (const client::Row& row : page.rows) {
      if (++rows_ == 2) Mark(kFirstRowMark);
      const size_t start = text_.size();
      if (table_) {
        table_->AppendRow(text_, row);
      } else {
        (json_ ? AppendJsonLine : AppendTextLine)(text_, row, keys_only_);
      }
      if (file_end_) KeepEndOffBlock(start);
      if (text_.size() >= kWriteBytes) CO_RETURN_IF_ERROR(Flush());
    }
    CO_RETURN_IF_ERROR(Flush());
    co_return !output_.closed();
  }

  Status Finish() {
    if (rows_ > 1) Mark(kLastRowMark);
    RETURN_IF_ERROR(output_.Write(text_));
    return output_.Finish();
  }

  // No output at all would look like an export of no rows.
  void Abandon() {
    if (held_bytes_ > 0 && text_.empty() && output_.in_place()) std::ignore = output_.Write("{");
  }

 private:
  static constexpr std::string_view kRowEnd = "}\n";

  // Adds to the row whose end is held.
  void Mark(std::string_view mark) {
    if (held_bytes_ == 0) return;
    text_.insert(text_.size() - held_bytes_, mark);
    if (file_end_) *file_end_ += mark.size();
  }

  // A kill, a full disk or a limit on size cuts a file where a block ends. So a row that would end
  // there, with or without its newline, gets a space or two after its first brace.
  void KeepEndOffBlock(size_t row_start) {
    constexpr uint64_t kBlockBytes = 512;
    const size_t mark_bytes = rows_ == 1 ? kFirstRowMark.size() : 0;
    for (*file_end_ += text_.size() - row_start; (*file_end_ + mark_bytes) % kBlockBytes <= 1;
         ++*file_end_) {
      text_.insert(row_start + 1, " ");
    }
  }

  Status Flush() {
    const size_t size = text_.size() - std::min(held_bytes_, text_.size());
    Status written = kOk;
    for (size_t done = 0; done < size && written.ok();) {
      const std::string_view piece = FirstPiece(std::string_view(text_).substr(done, size - done));
      written = output_.Write(piece);
      done += piece.size();
    }
    text_.erase(0, size);
    return written;
  }

  // A kill can cut a long write at any page, which may be at the end of a row. A pipe takes a short
  // one whole or not at all, so the text goes in short pieces that each end inside a row.
  std::string_view FirstPiece(std::string_view text) const {
    if (held_bytes_ == 0 || !output_.in_place() || text.size() <= PIPE_BUF) return text;
    size_t size = PIPE_BUF;
    while (text[size - 1] == '\n' || text[size] == '\n') --size;
    return text.substr(0, size);
  }

  const bool json_;
  const bool keys_only_;
  const size_t held_bytes_;
  Output& output_;
  std::optional<CsvTable> table_;
  std::string text_;
  uint64_t rows_ = 0;
  // Where `text_` will end in a file that is written in place.
  std::optional<uint64_t> file_end_;
};

Task<Result<CsvTable>> Survey(client::Client& client, Timestamp ts, client::ScanOptions options) {
  CsvTable table;
  for (client::Scan scan(client, ts, std::move(options)); !scan.done();) {
    CO_ASSIGN_OR_RETURN(const client::Page page, co_await scan.Next());
    for (const client::Row& row : page.rows) CO_RETURN_IF_ERROR(table.Survey(row));
  }
  co_return table;
}

Task<Result<ExportReport>> ExportPinned(client::Client& client, Timestamp ts, ExportOptions options,
                                        RowWriter& rows, client::ProgressBar* progress) {
  options.scan.page_rows = std::min<uint64_t>(options.scan.page_rows, options.limit);
  if (options.format == Format::kCsv) {
    CO_ASSIGN_OR_RETURN(CsvTable table, co_await Survey(client, ts, options.scan));
    rows.Begin(std::move(table));
  } else if (options.format == Format::kJsonLines) {
    CO_ASSIGN_OR_RETURN(const client::Info info, co_await client.StayWithCluster());
    options.scan.with_expiries = HasExpiry(static_cast<FormatNumber>(info.Integer("varve_format")));
  }
  client::Scan scan(client, ts, options.scan);
  EventLoop writer;  // Writes block, and must not hold up the pin's renewal or the next page.
  writer.Start("writer");
  auto writing = Future<Result<bool>>::Ready(true);
  ExportReport report{.ts = ts};
  while (!scan.done() && report.rows < options.limit) {
    CO_ASSIGN_OR_RETURN(client::Page page, co_await scan.Next());
    page.rows.resize(std::min<uint64_t>(page.rows.size(), options.limit - report.rows));
    CO_ASSIGN_OR_RETURN(const bool wanted, co_await writing);
    if (!wanted) co_return report;
    report.rows += page.rows.size();
    if (progress != nullptr) progress->Add(page.rows.size());
    writing = RunOn(writer,
                    [&, page = std::move(page)]() mutable { return rows.Write(std::move(page)); });
  }
  CO_RETURN_IF_ERROR(co_await writing);
  co_return report;
}

Task<Result<ExportReport>> PinAndExport(client::Client& client, ExportOptions options,
                                        RowWriter& rows, client::ProgressBar* progress) {
  CO_RETURN_IF_ERROR(co_await client.Discover());
  client.FollowGuide();
  client::Pin pin(client);
  CO_ASSIGN_OR_RETURN(const Timestamp ts, co_await pin.Take(options.when));
  Result<ExportReport> report =
      co_await ExportPinned(client, ts, std::move(options), rows, progress);
  // If this fails, the pin soon expires.
  std::ignore = co_await Within(Now() + client::kReplyTimeout, pin.Release());
  co_return report;
}

}  // namespace

Task<Result<ExportReport>> Export(client::Client& client, ExportOptions options, Output& output,
                                  client::ProgressBar* progress) {
  RowWriter rows(options, output);
  Result<ExportReport> report = co_await PinAndExport(client, std::move(options), rows, progress);
  if (report.ok()) {
    CO_RETURN_IF_ERROR(rows.Finish());
  } else {
    rows.Abandon();
  }
  co_return report;
}

}  // namespace varve::transfer
