#include "admin/change_copier.h"

#include <algorithm>

#include "admin/offline_tree.h"
#include "layers/check_format.h"

namespace varve {
namespace {

constexpr size_t kPageRows = 20'000;
// Sizes are unknown until fetched, so each request is sized by the last reply.
constexpr size_t kFetchBytes = 4 * kMiB;
constexpr size_t kMostKeysPerFetch = 256;
constexpr size_t kFetchesAtOnce = 8;

// A version never changes, so no later backup could mend the row.
Error LacksExpiry(const client::Row& row) {
  return MakeError(ErrorCode::kInvalid,
                   "this store's last backup has {} without its expiry, since release 0.4.0 made "
                   "it. Use an empty store",
                   Quoted(row.key));
}

}  // namespace

ChangeCopier::ChangeCopier(client::Client& client, FormatNumber format, Timestamp ts,
                           const Checkpoint& last, TreeWriter& writer, CopyTally& tally)
    : client_(client),
      with_expiries_(HasExpiry(format)),
      ts_(ts),
      last_ts_(last.cut_ts()),
      writer_(writer),
      last_is_finished_(!last.manifest().cut.state.pins.empty()),
      counts_(tally.counts),
      progress_(tally.progress),
      old_rows_(NewStoredCursor(last, last_ts_, /*keys_only=*/true)),
      fetches_(kFetchesAtOnce) {
  while (fetchers_.size() < kFetchesAtOnce) fetchers_.push_back(client.Another());
}

Task<Status> ChangeCopier::CopyChangesUpTo(std::string key) {
  client::Scan scan = NewScan({.to = std::move(key), .keys_only = true});
  while (!scan.done()) {
    CO_ASSIGN_OR_RETURN(client::Page page, co_await NextPage(scan));
    CO_RETURN_IF_ERROR(co_await CopyChanges(std::move(page)));
  }
  CO_RETURN_IF_ERROR(co_await Reach(std::nullopt));
  co_return co_await WriteChanges(/*all=*/true);
}

Task<Result<bool>> ChangeCopier::CopyAllAfter(std::string key, Instant pause_at) {
  client::Scan scan = NewScan({.after = std::move(key)});
  for (bool pauses = false; !scan.done() && !pauses;) {
    CO_ASSIGN_OR_RETURN(client::Page page, co_await NextPage(scan));
    // The last key that was copied says where to go on.
    pauses = Now() >= pause_at && !page.rows.empty() && !page.rows.back().key.empty();
    CO_RETURN_IF_ERROR(co_await CopyWhole(std::move(page)));
  }
  co_return scan.done();
}

client::Scan ChangeCopier::NewScan(client::ScanOptions options) const {
  options.page_rows = kPageRows;
  options.with_expiries = options.with_expired = with_expiries_;
  return {client_, ts_, std::move(options)};
}

Task<Result<client::Page>> ChangeCopier::NextPage(client::Scan& scan) {
  CO_ASSIGN_OR_RETURN(client::Page page, co_await scan.Next());
  counts_.rows += std::ranges::count_if(
      page.rows, [&](const client::Row& row) { return !IsExpiredAt(row.expires_ts, ts_); });
  progress_.Add(page.rows.size());
  co_return page;
}

Task<Status> ChangeCopier::CopyWhole(client::Page page) {
  RowBatch batch{.kept = {page.reply}};
  batch.rows.reserve(page.rows.size());
  for (const client::Row& row : page.rows) {
    if (last_is_finished_) CO_RETURN_IF_ERROR(CheckIsNew(row));
    Add(row, batch);
  }
  co_return co_await writer_.Add(std::move(batch));
}

Task<Status> ChangeCopier::CopyChanges(client::Page page) {
  for (const client::Row& row : page.rows) {
    if (!Reached(row.key)) CO_RETURN_IF_ERROR(co_await Reach(row.key));
    if (!old_rows_->done() && old_rows_->row().key == row.key) {
      const bool unchanged = old_rows_->row().ts == row.version;
      if (unchanged && old_rows_->row().expires_ts() != row.expires_ts) co_return LacksExpiry(row);
      old_rows_->NextKey();
      if (unchanged) continue;
    }
    CO_RETURN_IF_ERROR(CheckIsNew(row));
    if (IsExpiredAt(row.expires_ts, ts_)) {
      CO_RETURN_IF_ERROR(co_await CopyExpired(std::string(row.key)));
    } else {
      changes_.push_back({.key = std::string(row.key), .expires_ts = row.expires_ts});
    }
  }
  co_return co_await WriteChanges();
}

Task<Status> ChangeCopier::CopyExpired(std::string key) {
  CO_RETURN_IF_ERROR(co_await WriteChanges(/*all=*/true));
  client::Scan scan = NewScan({.from = key, .to = key});
  while (!scan.done()) {
    CO_ASSIGN_OR_RETURN(client::Page page, co_await scan.Next());
    CO_RETURN_IF_ERROR(co_await CopyWhole(std::move(page)));
  }
  co_return kOk;
}

bool ChangeCopier::Reached(std::optional<std::string_view> key) const {
  return old_rows_->done() || (!old_rows_->waiting() && key && old_rows_->row().key >= *key);
}

Task<Status> ChangeCopier::Reach(std::optional<std::string_view> key) {
  while (!Reached(key)) {
    if (old_rows_->waiting()) {
      CO_RETURN_IF_ERROR(co_await old_rows_->Load());
      continue;
    }
    changes_.push_back({std::string(old_rows_->row().key), /*deleted=*/true});
    ++counts_.deleted_rows;
    old_rows_->NextKey();
    if (changes_.size() >= kPageRows) CO_RETURN_IF_ERROR(co_await WriteChanges());
  }
  co_return kOk;
}

Status ChangeCopier::CheckIsNew(const client::Row& row) const {
  if (row.version > last_ts_) return kOk;
  return MakeError(ErrorCode::kInvalid,
                   "this store holds backups of another cluster, or of another copy of this one's "
                   "store: the last, at {}, lacks version {} "
                   "of {}. Use an empty store",
                   last_ts_, row.version, Quoted(row.key));
}

Task<Status> ChangeCopier::WriteChanges(bool all) {
  while (!changes_.empty() || (all && !fetches_.empty())) {
    if (changes_.empty() || fetches_.due()) {
      CO_RETURN_IF_ERROR(co_await Write(co_await fetches_.Next()));
    } else {
      fetches_.Add(Fetch(fetchers_[turn_++ % kFetchesAtOnce], TakeChanges()));
    }
  }
  co_return kOk;
}

// As many as one request fetches the values of.
std::vector<ChangeCopier::Change> ChangeCopier::TakeChanges() {
  std::vector<Change> taken;
  for (size_t values = 0; !changes_.empty() && values < keys_per_fetch_; changes_.pop_front()) {
    if (!taken.emplace_back(std::move(changes_.front())).deleted) ++values;
  }
  return taken;
}

Task<ChangeCopier::Fetched> ChangeCopier::Fetch(client::Client& client,
                                                std::vector<Change> changes) {
  client::Request request = {"GETAT", fmt::to_string(ts_.value)};
  for (const Change& change : changes) {
    if (!change.deleted) request.push_back(change.key);
  }
  const size_t values = request.size() - 2;
  if (values == 0) co_return Fetched{std::move(changes), Bytes()};
  // Several values may be too much for the node, however often it is asked. So they get one try.
  Result<Bytes> reply = values > 1 ? co_await client.connection().Call(request)
                                   : co_await client.Call(std::move(request));
  const size_t fitting = reply.ok() ? values * kFetchBytes / reply->size() : 1;
  keys_per_fetch_ =
      std::clamp(fitting, size_t{1}, std::min(2 * keys_per_fetch_, kMostKeysPerFetch));
  co_return Fetched{std::move(changes), std::move(reply)};
}

Task<Status> ChangeCopier::Write(Fetched fetched) {
  if (!fetched.reply.ok() && fetched.changes.size() > 1) {
    for (const Change& change : fetched.changes) {
      CO_RETURN_IF_ERROR(co_await Write(co_await Fetch(client_, {change})));
    }
    co_return kOk;
  }
  CO_ASSIGN_OR_RETURN(Bytes reply, std::move(fetched.reply));
  CO_ASSIGN_OR_RETURN(RowBatch batch, ToRows(fetched.changes, std::move(reply)));
  co_return co_await writer_.Add(std::move(batch));
}

Result<RowBatch> ChangeCopier::ToRows(std::span<const Change> changes, Bytes reply) {
  RowBatch batch;
  client::ReplyReader reader(batch.Keep(std::move(reply)));
  if (const auto values = std::ranges::count(changes, false, &Change::deleted); values > 0) {
    reader.ExpectArray(2);
    reader.Integer();
    reader.ExpectArray(values);
  }
  for (const Change& change : changes) {
    const std::string_view key = batch.Copy(change.key);
    if (change.deleted) {
      batch.rows.push_back({key, ts_, RowKind::kDelete});
    } else {
      reader.ExpectArray(2);
      Add({key, reader.Text(), {reader.Integer()}, change.expires_ts}, batch);
    }
  }
  RETURN_IF_ERROR(reader.Finish());
  return batch;
}

void ChangeCopier::Add(const client::Row& row, RowBatch& batch) {
  const std::string header = HeaderOf(row.expires_ts, {});
  batch.rows.push_back(
      {row.key, row.version, KindOf(header, /*is_pointer=*/false),
       header.empty() ? row.value : batch.Copy(PayloadOf(header, std::string(row.value)))});
  ++counts_.copied_rows;
  counts_.copied_bytes += row.key.size() + row.value.size();
}

}  // namespace varve
