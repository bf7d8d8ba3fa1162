#include "admin/transfer/export.h"

#include <algorithm>

#include "admin/transfer/json_lines.h"
#include "admin/transfer/text.h"
#include "base/async.h"
#include "client/pin.h"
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

// Gives whether anyone still reads the output.
Task<Result<bool>> WriteRows(client::Page page, const ExportOptions& options, Output& output) {
  std::string text;
  for (const client::Row& row : page.rows) {
    (options.json ? AppendJsonLine : AppendTextLine)(text, row, options.scan.keys_only);
    if (text.size() < kWriteBytes) continue;
    CO_RETURN_IF_ERROR(output.Write(text));
    text.clear();
  }
  CO_RETURN_IF_ERROR(output.Write(text));
  co_return !output.closed();
}

Task<Result<ExportReport>> ExportPinned(client::Client& client, Timestamp ts, ExportOptions options,
                                        Output& output, client::ProgressBar* progress) {
  options.scan.page_rows = std::min<uint64_t>(options.scan.page_rows, options.limit);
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
    writing = RunOn(writer, [&, page = std::move(page)]() mutable {
      return WriteRows(std::move(page), options, output);
    });
  }
  CO_RETURN_IF_ERROR(co_await writing);
  co_return report;
}

}  // namespace

Task<Result<ExportReport>> Export(client::Client& client, ExportOptions options, Output& output,
                                  client::ProgressBar* progress) {
  CO_RETURN_IF_ERROR(co_await client.Discover());
  CO_RETURN_IF_ERROR(co_await client.StayWithCluster());
  client::Pin pin(client);
  CO_ASSIGN_OR_RETURN(const Timestamp ts, co_await pin.Take(options.when));
  Result<ExportReport> report =
      co_await ExportPinned(client, ts, std::move(options), output, progress);
  // If this fails, the pin soon expires.
  std::ignore = co_await Within(Now() + client::kReplyTimeout, pin.Release());
  if (report.ok()) CO_RETURN_IF_ERROR(output.Finish());
  co_return report;
}

}  // namespace varve::transfer
