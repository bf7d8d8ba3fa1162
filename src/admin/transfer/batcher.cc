#include "admin/transfer/batcher.h"

#include <chrono>

#include <absl/container/flat_hash_map.h>

#include "base/limits.h"

namespace varve::transfer {
namespace {

// Small enough that other clients' writes do not wait long behind one.
constexpr size_t kBatchRows = 2'000;
constexpr size_t kBatchBytes = 512 * kKiB;
static_assert(kBatchRows <= kMaxCommitOps);
// How long a batch waits for a pipe's next line, and the age after which it waits no more.
constexpr auto kLineWait = 100ms;
constexpr auto kBatchWait = 1s;

// Where each key's value is in a batch's ops. The keys point into the ops.
using Places = absl::flat_hash_map<std::string_view, size_t>;

size_t Size(const FileRow& row) { return row.key.size() + row.value.size(); }

Status Check(const FileRow& row) {
  if (row.key.empty() || row.key.size() > kMaxKeyBytes) {
    return BadLine(row.line, "a key must have 1 to {} bytes, and this one has {}", kMaxKeyBytes,
                   row.key.size());
  }
  if (row.value.size() > kMaxValueBytes) {
    return BadLine(row.line, "a value may have {} bytes, and this one has {}", kMaxValueBytes,
                   row.value.size());
  }
  return kOk;
}

// By the same places.
using Expiries = absl::flat_hash_map<size_t, Timestamp>;

void Add(FileRow row, Batch& batch, Places& places, Expiries& expiries) {
  if (batch.rows++ == 0) batch.first_line = row.line;
  batch.bytes += Size(row);
  if (const auto earlier = places.find(row.key); earlier != places.end()) {
    if (batch.inserts) return;
    batch.ops[earlier->second] = std::move(row.value);
    expiries.erase(earlier->second);
    if (row.expires_ts != Timestamp{}) expiries[earlier->second] = row.expires_ts;
    return;
  }
  batch.ops.emplace_back(batch.inserts ? "INSERT" : "PUT");
  const std::string_view key = batch.ops.emplace_back(std::move(row.key));
  places.emplace(key, batch.ops.size());
  if (row.expires_ts != Timestamp{}) expiries[batch.ops.size()] = row.expires_ts;
  batch.ops.push_back(std::move(row.value));
  batch.key_hashes.push_back(absl::Hash<std::string_view>()(key));
}

client::Request WithExpiries(client::Request ops, const Expiries& expiries) {
  client::Request words;
  for (size_t i = 0; i < ops.size(); ++i) {
    words.push_back(std::move(ops[i]));
    if (const auto expiry = expiries.find(i); expiry != expiries.end()) {
      words.insert(words.end(), {"EXPIRES", fmt::to_string(expiry->second.value)});
    }
  }
  return words;
}

}  // namespace

Batch Batcher::Next() {
  const uint64_t start = lines_.offset();
  Batch batch{.inserts = inserts_};
  batch.ops.reserve(3 * (kBatchRows + 1));  // The keys never move, and a token fits too.
  Places places;
  places.reserve(kBatchRows);
  Expiries expiries;
  const auto waits_until = std::chrono::steady_clock::now() + kBatchWait;
  const auto line_wait = [&] {
    return std::chrono::steady_clock::now() < waits_until ? kLineWait : 0ms;
  };
  while (batch.rows < kBatchRows && !batch.end) {
    if (!held_.empty()) {
      FileRow& row = held_.front();
      if (batch.rows > 0 && batch.bytes + prefix_.size() + Size(row) > kBatchBytes) break;
      row.key.insert(0, prefix_);
      if (const Status fits = Check(row); fits.ok()) {
        Add(std::move(row), batch, places, expiries);
      } else {
        batch.end = fits;
      }
      held_.pop_front();
    } else if (end_) {
      batch.end = end_;
    } else if (batch.rows > 0 && (batch.bytes >= kBatchBytes || lines_.Stalled(line_wait()))) {
      break;
    } else {
      ReadLine();
    }
  }
  if (!expiries.empty()) batch.ops = WithExpiries(std::move(batch.ops), expiries);
  batch.file_bytes = lines_.offset() - start;
  return batch;
}

void Batcher::ReadLine() {
  const Result<std::optional<std::string_view>> text = lines_.Next(parser_.within_row());
  if (!text.ok()) {
    const Status released = parser_.Release(held_);
    end_ = released.ok() ? text.error() : released.error();
  } else if (const std::optional<std::string_view>& line = *text; !line) {
    end_ = parser_.Finish(held_);
  } else if (Status parsed = parser_.Parse(*line, lines_.line(), held_); !parsed.ok()) {
    end_ = std::move(parsed);
  }
}

}  // namespace varve::transfer
