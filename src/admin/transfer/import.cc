#include "admin/transfer/import.h"

#include <algorithm>
#include <deque>

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include "admin/transfer/insert_absent.h"
#include "base/async.h"
#include "base/limits.h"
#include "net/event_loop.h"

namespace varve::transfer {
namespace {

using client::FormatCount;

constexpr size_t kCommitsInFlight = 16;
constexpr size_t kBytesInFlight = 16 * kMiB;
// To find every repeat of a key, memory would have to grow with the file.
constexpr size_t kRememberedKeys = 1'000'000;
// How long a stopped import waits for verdicts, which spare it the longer wait for deadlines.
constexpr Duration kVerdictWait = 1s;

// The commits that are under way, in the file's order. No two share a key, so it does not matter in
// which order they arrive, nor how often each is sent again.
class Window {
 public:
  Window(const client::Client& client, client::ProgressBar* progress) : progress_(progress) {
    for (size_t i = 0; i < client.known_nodes(); ++i) clients_.push_back(client.Another(i));
  }

  // Waits for room, and starts the commit. It fails if an earlier one did.
  Task<Status> Send(Batch batch) {
    while (!flights_.empty() && (flights_.front().verdict.ready() || !HasRoomFor(batch))) {
      CO_RETURN_IF_ERROR(co_await RetireOldest());
    }
    keys_.insert(batch.key_hashes.begin(), batch.key_hashes.end());
    bytes_ += batch.bytes;
    client::Client& client = clients_[sent_++ % clients_.size()];
    auto verdict = Start(commits_, Commit(client, std::move(batch.ops), batch.inserts));
    flights_.push_back({std::move(batch), std::move(verdict)});
    co_return kOk;
  }

  // What `next` is set to, or nothing if a commit fails first, however long the input is quiet.
  Future<std::optional<Batch>> UnlessFailed(Promise<std::optional<Batch>> next) {
    awaited_ = std::move(next);
    if (failed_) awaited_.Set(std::nullopt);
    return awaited_.future();
  }

  Task<Result<ImportReport>> Drain() {
    while (!flights_.empty()) CO_RETURN_IF_ERROR(co_await RetireOldest());
    co_return report_;
  }

  // Returns once no commit can land any more.
  Task<> Stop() {
    const Instant end = Now() + kVerdictWait;
    while (!commits_.empty() && Now() < end) co_await Sleep(10ms);
    co_await Abandon();
  }

 private:
  struct Flight {
    Batch batch;
    Future<Result<Timestamp>> verdict;
  };

  Task<Result<Timestamp>> Commit(client::Client& client, client::Request ops, bool inserts) {
    const Instant sent = Now();
    Result<Timestamp> ts =
        co_await (inserts ? InsertAbsent(client, std::move(ops), report_.inserted)
                          : client.Commit(std::move(ops)));
    // One that takes longer than a node holds it has waited on the way, where more would wait too.
    const bool prompt = Now() - sent < kRequestTimeout;
    width_ = prompt ? std::min(width_ + 1, kCommitsInFlight) : (width_ + 1) / 2;
    failed_ |= !ts.ok();
    if (failed_) awaited_.Set(std::nullopt);
    co_return ts;
  }

  // The commits are not sent again, but none may land after the import has ended.
  Task<> Abandon() {
    commits_.Cancel();
    for (const client::Client& client : clients_) co_await SleepUntil(client.cancelled_until());
  }

  void CountKeys(const Batch& batch) {
    for (const size_t key : batch.key_hashes) {
      if (remembered_.size() < kRememberedKeys) {
        report_.keys += remembered_.insert(key).second ? 1 : 0;
      } else if (!remembered_.contains(key)) {
        ++report_.keys;
        report_.keys_exact = false;
      }
    }
  }

  bool HasRoomFor(const Batch& batch) const {
    return flights_.size() < width_ && bytes_ + batch.bytes <= kBytesInFlight &&
           std::ranges::none_of(batch.key_hashes, [&](size_t key) { return keys_.contains(key); });
  }

  Task<Status> RetireOldest() {
    const Batch& batch = flights_.front().batch;
    const Result<Timestamp> ts = co_await flights_.front().verdict;
    if (!ts.ok()) {
      co_await Abandon();
      co_return MakeError(ts.error().code,
                          "{}\nRows imported: the {} before line {}, and perhaps some later ones. "
                          "It is safe to import the file again.",
                          ts.error().message, FormatCount(report_.rows), batch.first_line);
    }
    report_.rows += batch.rows;
    report_.ts = std::max(report_.ts, *ts);
    CountKeys(batch);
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
  size_t width_ = 2;  // How many commits may be under way.
  size_t sent_ = 0;
  bool failed_ = false;
  Promise<std::optional<Batch>> awaited_;
  absl::flat_hash_set<size_t> remembered_;
  ImportReport report_;
  TaskScope commits_;
};

// Leaves its window in `opened`, which outlives it if it is cancelled.
Task<Result<ImportReport>> SendAll(client::Client& client, Batcher& batcher,
                                   client::ProgressBar* progress, const StopSignals& signals,
                                   std::optional<Window>& opened) {
  CO_RETURN_IF_ERROR(co_await client.Discover());
  client.FollowGuide();
  Window& window = opened.emplace(client, progress);
  EventLoop reader;  // Reads block, and must not hold up replies.
  reader.Start("reader");
  const absl::Cleanup release_reader = [&] { batcher.Interrupt(); };
  const auto read_ahead = [&] {
    const Promise<std::optional<Batch>> next;
    reader.Post([&batcher, next] { next.Set(batcher.Next()); });
    return window.UnlessFailed(next);
  };

  std::optional<Status> end;
  for (auto next = read_ahead(); !end;) {
    std::optional<Batch> batch = co_await next;
    if (!batch) co_return co_await window.Drain();  // Which gives the failure.
    // The same signal may have killed the input's writer in mid-row. Wait here to be cancelled.
    if (signals.Arrived()) co_await Promise<Done>().future();
    end = batch->end;
    if (!end) next = read_ahead();
    if (batch->rows > 0) CO_RETURN_IF_ERROR(co_await window.Send(*std::move(batch)));
  }
  CO_ASSIGN_OR_RETURN(const ImportReport report, co_await window.Drain());
  if (end->ok()) co_return report;
  co_return MakeError(end->error().code, "{}\n{}", end->error().message,
                      report.rows == 0 ? "Nothing was imported."
                                       : fmt::format("Rows imported: the {} before that line, and "
                                                     "no others.",
                                                     FormatCount(report.rows)));
}

using Outcome = Promise<Result<ImportReport>>;

Task<> EndWithRows(Task<Result<ImportReport>> rows, Outcome outcome) { outcome.Set(co_await rows); }

Task<> EndOnStop(Future<Done> stop, Outcome outcome) {
  co_await stop;
  outcome.Set(Error{ErrorCode::kUnknown, "it was stopped"});
}

}  // namespace

Task<Result<ImportReport>> Import(std::vector<std::string> nodes, client::Credentials credentials,
                                  Batcher& batcher, client::ProgressBar* progress,
                                  const StopSignals& signals, Future<Done> stop) {
  client::Client client(nodes, std::move(credentials));
  std::optional<Window> window;
  const Outcome outcome;
  TaskScope running;
  running.Spawn(EndOnStop(std::move(stop), outcome));
  running.Spawn(EndWithRows(SendAll(client, batcher, progress, signals, window), outcome));
  Result<ImportReport> report = co_await outcome.future();
  running.Cancel();
  if (window) co_await window->Stop();
  co_return report;
}

}  // namespace varve::transfer
