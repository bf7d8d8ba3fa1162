#include "admin/change_copier.h"

#include <algorithm>

#include "client/progress_bar.h"

namespace varve {
namespace {

constexpr size_t kPageRows = 20'000;
// Sizes are unknown until fetched, so each request is sized by the last reply.
constexpr size_t kFetchBytes = 4 * kMiB;
constexpr size_t kMostKeysPerFetch = 512;

}  // namespace

ChangeCopier::ChangeCopier(client::Client& client, Timestamp ts,
                           const std::shared_ptr<const Checkpoint>& last, TreeWriter& writer)
    : client_(client),
      ts_(ts),
      last_ts_(last->cut_ts()),
      writer_(writer),
      keys_only_(!last->manifest().tree.row_runs.empty()),
      old_scan_(last, last_ts_, true) {}

Task<Result<CopyCounts>> ChangeCopier::Copy() {
  client::ProgressBar progress("backup", "rows", 0);
  client::Scan scan(client_, ts_, {.keys_only = keys_only_, .page_rows = kPageRows});
  while (!scan.done()) {
    CO_ASSIGN_OR_RETURN(const client::Page page, co_await scan.Next());
    for (const client::Row& row : page.rows) {
      while (!DeleteBefore(row.key)) CO_RETURN_IF_ERROR(co_await LoadOldRows());
      CO_RETURN_IF_ERROR(Compare(row));
    }
    while (!changed_.empty()) CO_RETURN_IF_ERROR(co_await FetchChanged());
    CO_RETURN_IF_ERROR(co_await writer_.FlushIfFull());
    counts_.rows += page.rows.size();
    progress.Add(page.rows.size());
  }
  while (!DeleteBefore(std::nullopt)) CO_RETURN_IF_ERROR(co_await LoadOldRows());
  co_return counts_;
}

bool ChangeCopier::DeleteBefore(std::optional<std::string_view> key) {
  for (; !old_rows_.empty(); old_rows_.pop_front()) {
    const std::string_view old_key = old_rows_.front().key.view();
    if (key && old_key >= *key) return true;
    writer_.Add({old_key, ts_, RowKind::kDelete});
    ++counts_.deleted_rows;
  }
  return old_scan_.done();
}

Task<Status> ChangeCopier::LoadOldRows() {
  CO_ASSIGN_OR_RETURN(const std::vector<PageRow> rows, co_await old_scan_.Next());
  old_rows_.assign(rows.begin(), rows.end());
  co_return co_await writer_.FlushIfFull();
}

Status ChangeCopier::Compare(const client::Row& row) {
  if (!old_rows_.empty() && old_rows_.front().key.view() == row.key) {
    const Timestamp old_version = old_rows_.front().version;
    old_rows_.pop_front();
    if (row.version == old_version) return kOk;
  }
  if (row.version <= last_ts_) {
    return MakeError(ErrorCode::kInvalid,
                     "this store holds backups of another cluster: the last, at {}, lacks version "
                     "{} of {}. Use an empty store",
                     last_ts_, row.version, Quoted(row.key));
  }
  if (keys_only_) {
    changed_.emplace_back(row.key);
  } else {
    Write(row);
  }
  return kOk;
}

Task<Status> ChangeCopier::FetchChanged() {
  const size_t count = std::min(keys_per_fetch_, changed_.size());
  client::Request request = {"GETAT", fmt::to_string(ts_.value)};
  request.insert(request.end(), changed_.begin(), changed_.begin() + static_cast<ptrdiff_t>(count));
  const Result<Bytes> reply = co_await client_.Call(std::move(request));
  if (reply.Is(ErrorCode::kInvalid) && count > 1) {  // More than one reply may hold.
    keys_per_fetch_ = 1;
    co_return kOk;
  }
  CO_RETURN_IF_ERROR(reply);

  client::ReplyReader reader(reply->view());
  reader.ExpectArray(2);
  reader.Integer();
  reader.ExpectArray(count);
  std::vector<client::Row> rows;
  for (size_t i = 0; i < count; ++i) {
    reader.ExpectArray(2);
    rows.push_back({changed_[i], reader.Text(), {reader.Integer()}});
  }
  CO_RETURN_IF_ERROR(reader.Finish());
  for (const client::Row& row : rows) {
    Write(row);
    changed_.pop_front();
  }
  keys_per_fetch_ = std::clamp(count * kFetchBytes / reply->size(), size_t{1},
                               std::min(2 * keys_per_fetch_, kMostKeysPerFetch));
  co_return co_await writer_.FlushIfFull();
}

void ChangeCopier::Write(const client::Row& row) {
  writer_.Add({row.key, row.version, RowKind::kInline, row.value});
  ++counts_.copied_rows;
  counts_.copied_bytes += row.key.size() + row.value.size();
}

}  // namespace varve
