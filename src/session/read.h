#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include <boost/intrusive/list.hpp>

#include "base/read_budget.h"
#include "layers/snapshot.h"
#include "session/page_job.h"
#include "time/read_point.h"

namespace varve {

// One read: what it asks, how far it has come, and what it found. After Clear it can be used again,
// and keeps its buffers, so that a read of a few keys from memory allocates nothing.
class Read : public boost::intrusive::list_base_hook<> {
 public:
  // With no keys, it only finds its timestamp.
  struct OfKeys {
    ValueRange part;
  };
  // Of its one key.
  struct OfHistory {
    size_t limit = 0;
  };
  // It finds its View, which the caller must soon drop.
  struct OfView {};

  Read() = default;
  Read(const Read&) = delete;
  Read& operator=(const Read&) = delete;
  virtual ~Read() = default;

  void Clear();
  // What Clear keeps, at most.
  size_t kept_bytes() const;

  // What it asks. The keys' bytes must outlive it.
  When when;
  std::variant<OfKeys, RangeQuery, OfHistory, OfView, ChangeQuery> query;
  std::vector<std::string_view> keys;
  // The cluster's clock as it arrived, if its reply tells how long a key has left.
  Timestamp clock;

  // What it found. One that has failed before it joins a pipeline only keeps its place there.
  Status status = kOk;
  Entries found;  // Every kind of read has the timestamp.
  std::variant<Done, Page, std::vector<HistoryEntry>, ViewPtr, ChangePage> other;
  Instant opened_at;   // When it last found its timestamp, if it has.
  size_t charged = 0;  // The memory that its last try was charged for.

 private:
  friend class ReadPipeline;
  friend class SearchGroup;

  enum class Stage : uint8_t { kUnopened, kRunning, kFinished };
  // The verdict of the empty commit that stands between two writes in place of some reads.
  using Place = std::optional<Result<Timestamp>>;

  struct Trip {
    Misses::Miss miss;
    Error damage;  // Its result, if no newer checkpoint exists.
    // Its first keys. They are the same in any checkpoint, and it has no time to get them twice.
    Entries found;
  };

  // Its turn begins anew after a wait for memory.
  virtual void OnWaitForRoom(bool /*over*/) {}

  // Starts a try. The searches for its first keys are then to be advanced.
  void Open(Snapshot snapshot, ReadBudget::Reservation& room);
  // Takes the result, if those searches have found it all.
  std::optional<Status> TakeFromMemory();
  // The rest of a try that TakeFromMemory did not end. With a `refusal`, it fails with that where
  // it would need the store. Pages of long scans are read on `scans`.
  using Refusal = Snapshot::Refusal;
  Task<Status> Fetch(Refusal refusal, Executor& scans);
  Task<Status> FetchKeys(ValueRange part);
  // The entries that a failed try has got, in whole groups. The next takes them up.
  Entries TakeProgress();
  Status ResumeProgress();
  void BeginSearches(size_t first_key);
  // Call it for each key in order. The search has gone as far as memory allows.
  Search& SearchFor(size_t key);
  Status ChargeForKeys();
  // Ends the try, and drops its View.
  void Close();
  void DropResult();
  // For a read that may wait long, during which nothing is charged for them.
  void DropBuffers();

  const Snapshot& snapshot() const { return *snapshot_; }  // NOLINT(*-unchecked-optional-access)
  uint64_t transfer_bytes() const {
    return page_job_ ? page_job_->transfer_bytes() : snapshot().transfer_bytes();
  }

  Stage stage_ = Stage::kUnopened;
  uint64_t number_ = 0;
  uint64_t writes_before_ = 0;
  uint64_t fetched_bytes_ = 0;  // Of the values of keys that this try has waited for, and got.
  size_t keys_done_ = 0;        // No key before this one lacks its entry.
  ReadRequest request_;
  bool lone_ = false;     // Its client sends one read at a time.
  bool spared_ = false;   // It is not to be shed, even if its client keeps sending.
  bool shed_ = false;     // This try may not wait for the store.
  bool untried_ = false;  // Nor may this one, since its connection has no patience left.
  // A later write of its connection has been submitted, which it must not see. So it reads at
  // `kept_ts_`, or where `place_` says.
  bool overtaken_ = false;
  std::optional<Timestamp> kept_ts_;
  std::shared_ptr<Place> place_;
  // Its last try met a missing or damaged object (V6).
  std::optional<Trip> tripped_;

  std::optional<ReadBudget::Reservation> own_room_;  // If it runs ahead.
  ReadBudget::Reservation* room_ = nullptr;
  std::optional<Snapshot> snapshot_;
  std::unique_ptr<PageJob> page_job_;
  std::vector<RowBuffer> buffers_;
  std::vector<Search> searches_;
  TaskScope task_;
};

}  // namespace varve
