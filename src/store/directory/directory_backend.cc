#include "store/directory/directory_backend.h"

#include <array>
#include <atomic>
#include <limits>
#include <thread>

#include "store/directory/directory.h"
#include "store/directory/mount.h"
#include "store/directory/mount_point.h"
#include "store/line_gauge.h"
#include "store/upload_turns.h"
#include "store/workers.h"

namespace varve {
namespace {

constexpr size_t kClientThreads = 16;

// Runs a Directory's blocking calls on the threads of their lane.
class DirectoryBackend : public Backend {
 public:
  DirectoryBackend(File root, const StoreOptions& options)
      : tuning_(options.tuning),
        journal_(CheckJournal(root)),
        directory_(std::move(root), {}, options.only_reads) {
    TidyAfter(0s);
  }
  // The creates that are under way are waited for.
  ~DirectoryBackend() override { bulk_rate_ = kUnlimited; }

  void Create(std::string name, Bytes bytes, Lane lane, Reply<Done> reply) override {
    Directory::Pace pace;
    if (Merged(lane) == Lane::kBulk) {
      pace = std::bind_front(&DirectoryBackend::TakeTurn, this, lane);
    }
    Run(pace ? bulk_creates_ : WorkersOf(lane), std::move(reply),
        [this, name = std::move(name), bytes = std::move(bytes), lane, pace] {
          return directory_.Create(name, bytes.view(), lane, pace);
        });
  }

  // A Directory starts a create again only if its file never got the name.
  void CreateOnce(std::string name, Bytes bytes, Reply<Done> reply) override {
    Create(std::move(name), std::move(bytes), Lane::kLog, std::move(reply));
  }

  void Exists(std::string name, Lane lane, Reply<bool> reply) override {
    // Fresh reads and commits wait for this, and a thread's wake-up would take ten times as long.
    if (lane == Lane::kLog && directory_.IsKnownAbsent(name)) return reply(false);
    Run(lane == Lane::kLog ? log_looks_ : WorkersOf(lane), std::move(reply),
        [this, name = std::move(name)] { return directory_.Exists(name); });
  }

  void Get(std::string name, GetOptions options, Reply<Bytes> reply) override {
    // Bulk work always waits its turn, so that a long job lets the others on its thread run.
    if (options.lane != Lane::kClient) {
      Run(WorkersOf(options.lane), std::move(reply),
          [this, name = std::move(name), options] { return directory_.Get(name, options); });
      return;
    }
    if (auto bytes = directory_.GetIfResident(name, options)) return reply(*std::move(bytes));
    line_.Join();
    const bool posted =
        Run(WorkersOf(Lane::kClient), std::move(reply), [this, name = std::move(name), options] {
          const Instant began = std::chrono::steady_clock::now();
          Result<Bytes> bytes = directory_.Get(name, options);
          const Instant now = std::chrono::steady_clock::now();
          line_.OnAnswer(now, Elapsed(began, now), kClientThreads);
          line_.Leave();
          return bytes;
        });
    if (!posted) line_.Leave();
  }

  bool GetResident(std::string_view name, uint64_t offset, std::span<char> out) override {
    return directory_.GetIfResident(name, offset, out);
  }

  void List(std::string prefix, NameRange range, Lane lane,
            Reply<std::vector<ObjectInfo>> reply) override {
    Run(WorkersOf(lane), std::move(reply),
        [this, prefix = std::move(prefix), range = std::move(range)] {
          return directory_.List(prefix, range);
        });
  }

  void Delete(std::vector<std::string> names, Reply<Done> reply) override {
    Run(WorkersOf(Lane::kBulk), std::move(reply),
        [this, names = std::move(names)] { return directory_.Delete(names); });
  }

  void CheckServer(Reply<Done> reply) override { reply(journal_); }

  std::optional<Timestamp> date() const override { return directory_.clock().Read(); }
  StoreLine client_line() const override { return line_.Read(); }
  bool has_exact_date() const override { return true; }
  void PaceBulk(double bytes_per_second) override { bulk_rate_ = bytes_per_second; }

 private:
  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();

  size_t TakeTurn(Lane lane, size_t left) {
    const auto [at, bytes] = bulk_turns_.Take(std::chrono::steady_clock::now(), bulk_rate_, left,
                                              /*gives_way=*/lane == Lane::kCompaction);
    std::this_thread::sleep_until(at);
    return bytes;
  }

  static Lane Merged(Lane lane) { return lane == Lane::kCompaction ? Lane::kBulk : lane; }

  Workers& WorkersOf(Lane lane) { return lanes_.at(static_cast<size_t>(Merged(lane))); }

  // False if it was refused.
  template <typename T, typename Call>
  static bool Run(Workers& workers, Reply<T> reply, Call call) {
    if (workers.waiting() >= kMaxWaitingRequests) {
      reply(MakeError(ErrorCode::kUnavailable, "the store has stalled, with {} requests waiting",
                      kMaxWaitingRequests));
      return false;
    }
    workers.Post([reply = std::move(reply), call = std::move(call)]() mutable { reply(call()); });
    return true;
  }

  void TidyAfter(Duration delay) {
    janitor_.PostAfter(delay,
                       [this] { TidyAfter(directory_.Tidy(std::chrono::steady_clock::now())); });
  }

  const StoreTuning tuning_;
  const Status journal_;
  Directory directory_;
  LineGauge line_{kClientThreads};
  std::atomic<double> bulk_rate_ = kUnlimited;
  UploadTurns bulk_turns_{tuning_, tuning_.least_disk_turn_bytes};
  // In Lane's order.
  std::array<Workers, 3> lanes_{Workers(8), Workers(kClientThreads), Workers(3)};
  // Enough for a flush, a compaction and a manifest. Each keeps at most one piece in the disk's
  // queue, and mostly waits for its turn.
  Workers bulk_creates_{7};
  Workers log_looks_{4};  // All of the log's own threads may be waiting for syncs.
  Workers janitor_{1};
};

}  // namespace

Result<std::unique_ptr<Backend>> OpenDirectoryBackend(const std::string& path,
                                                      const StoreOptions& options) {
  if (options.create_directory) RETURN_IF_ERROR(CheckVolumeIsMounted(path));
  Result<File> root = File::OpenDirectory(path, options.create_directory);
  if (!root.ok()) {
    return Error{options.may_be_unmounted ? ErrorCode::kUnavailable : ErrorCode::kInvalid,
                 root.error().message};
  }
  RETURN_IF_ERROR(CheckMount(*root, options.only_reads));
  return std::make_unique<DirectoryBackend>(*std::move(root), options);
}

}  // namespace varve
