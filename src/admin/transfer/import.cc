#include "admin/transfer/import.h"

#include <algorithm>
#include <deque>

#include <absl/container/flat_hash_set.h>

#include "base/async.h"
#include "net/event_loop.h"

namespace varve::transfer {
namespace {

using client::FormatCount;

constexpr size_t kCommitsInFlight = 16;
constexpr size_t kBytesInFlight = 16 * kMiB;

// The commits that are under way, in the file's order. No two share a key, so it does not matter in
// which order they arrive, nor how often each is sent again.
class Window {
 public:
  Window(std::vector<std::string> nodes, const client::Credentials& credentials,
         client::ProgressBar* progress)
      : progress_(progress) {
    for (size_t i = 0; i < nodes.size(); ++i) {
      clients_.emplace_back(nodes, credentials);
      std::ranges::rotate(nodes, nodes.begin() + 1);
    }
  }

  // Waits for room, and starts the commit. It fails if an earlier one did.
  Task<Status> Send(Batch batch) {
    while (!flights_.empty() && (flights_.front().verdict.ready() || !HasRoomFor(batch))) {
      CO_RETURN_IF_ERROR(co_await RetireOldest());
    }
    keys_.insert(batch.key_hashes.begin(), batch.key_hashes.end());
    bytes_ += batch.bytes;
    client::Client& client = clients_[sent_++ % clients_.size()];
    auto verdict = Start(commits_, client.Commit(std::move(batch.ops)));
    flights_.push_back({std::move(batch), std::move(verdict)});
    co_return kOk;
  }

  Task<Result<ImportReport>> Drain() {
    while (!flights_.empty()) CO_RETURN_IF_ERROR(co_await RetireOldest());
    co_return report_;
  }

 private:
  struct Flight {
    Batch batch;
    Future<Result<Timestamp>> verdict;
  };

  bool HasRoomFor(const Batch& batch) const {
    return flights_.size() < kCommitsInFlight && bytes_ + batch.bytes <= kBytesInFlight &&
           std::ranges::none_of(batch.key_hashes, [&](size_t key) { return keys_.contains(key); });
  }

  Task<Status> RetireOldest() {
    const Batch& batch = flights_.front().batch;
    const Result<Timestamp> ts = co_await flights_.front().verdict;
    if (!ts.ok()) {
      co_return MakeError(ts.error().code,
                          "{}\nRows imported: the {} before line {}, and perhaps some later ones. "
                          "It is safe to import the file again.",
                          ts.error().message, FormatCount(report_.rows), batch.first_line);
    }
    report_ = {report_.rows + batch.rows, std::max(report_.ts, *ts)};
    for (const size_t key : batch.key_hashes) keys_.erase(key);
    bytes_ -= batch.bytes;
    if (progress_ != nullptr) progress_->Add(batch.file_bytes);
    flights_.pop_front();
    co_return kOk;
  }

  client::ProgressBar* progress_;
  std::deque<client::Client> clients_;  // Each starts at a different node.
  std::deque<Flight> flights_;
  absl::flat_hash_set<size_t> keys_;
  size_t bytes_ = 0;
  size_t sent_ = 0;
  ImportReport report_;
  TaskScope commits_;
};

Task<Result<std::vector<std::string>>> AllNodes(client::Client& client,
                                                std::vector<std::string> nodes) {
  CO_ASSIGN_OR_RETURN(const std::vector<client::NodeEntry> members, co_await client.Discover());
  for (const client::NodeEntry& member : members) {
    if (std::ranges::count(nodes, member.address) == 0) nodes.push_back(member.address);
  }
  co_return nodes;
}

Task<Batch> Read(Batcher& batcher) { co_return batcher.Next(); }

}  // namespace

Task<Result<ImportReport>> Import(std::vector<std::string> nodes, client::Credentials credentials,
                                  Batcher& batcher, client::ProgressBar* progress) {
  client::Client client(nodes, std::move(credentials));
  CO_ASSIGN_OR_RETURN(nodes, co_await AllNodes(client, std::move(nodes)));
  CO_RETURN_IF_ERROR(co_await client.StayWithCluster());
  Window window(std::move(nodes), client.credentials(), progress);
  EventLoop reader;  // Reads block, and must not hold up replies.
  reader.Start("reader");
  const auto read_ahead = [&] { return RunOn(reader, [&] { return Read(batcher); }); };

  std::optional<Status> end;
  for (Future<Batch> next = read_ahead(); !end;) {
    Batch batch = co_await next;
    end = batch.end;
    if (!end) next = read_ahead();
    if (batch.rows > 0) CO_RETURN_IF_ERROR(co_await window.Send(std::move(batch)));
  }
  CO_ASSIGN_OR_RETURN(const ImportReport report, co_await window.Drain());
  if (end->ok()) co_return report;
  co_return MakeError(end->error().code, "{}\n{}", end->error().message,
                      report.rows == 0 ? "Nothing was imported."
                                       : fmt::format("Rows imported: the {} before that line, and "
                                                     "no others.",
                                                     FormatCount(report.rows)));
}

}  // namespace varve::transfer
