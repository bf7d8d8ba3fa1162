#pragma once

#include <optional>

#include <boost/container/static_vector.hpp>

#include "session/gateway.h"
#include "session/pipeline_depth.h"
#include "session/read.h"
#include "session/read_patience.h"
#include "session/write_pipeline.h"

namespace varve {

class ReadPipeline;

// Gathers the searches of one thread's reads, so that they go through memory in step. A lone search
// spends most of its time on one miss of the processor's cache after another.
class SearchGroup {
 public:
  void Add(ReadPipeline& pipeline, Read& read);
  // Advances the searches, and has each read go on.
  void Run();

 private:
  Search::Group searches_;
  boost::container::static_vector<std::pair<ReadPipeline*, Read*>, Search::kGroupSize> reads_;
};

// One connection's reads. All are under way at once, and yet they take effect in order (W5):
//
//   - They are opened in order, which gives each its View and its timestamp.
//   - One that must be tried again takes the later ones with it.
//   - One that a later write has overtaken keeps its timestamp.
//
// Only the first has a time limit, and only it may wait for memory. The others run ahead on memory
// that nobody is short of, and only while the store's line is short.
class ReadPipeline final : public Gateway::Customer {
 public:
  static constexpr size_t kMostOpen = 1'024;

  // The first read is charged to `room`. `on_progress` is called, never from inside a call to the
  // pipeline, when finished() or LetsWriteGo() may have changed.
  ReadPipeline(Gateway& gateway, ReadBudget& budget, ReadBudget::Reservation& room,
               WritePipeline& writes, Callback on_progress);
  ~ReadPipeline() override { INVARIANT(empty(), "reads are taken out before their pipeline ends"); }

  // The read had reached this process by `arrived`, and must live until it is popped.
  void Add(Read& read, Instant arrived);
  // The first read, if it has its result.
  Read* finished() {
    return !empty() && first().stage_ == Read::Stage::kFinished ? &first() : nullptr;
  }
  // Takes out the first read, and cancels it if it has not finished.
  Read& Pop();

  // Makes a read in a pipeline that has no other. It is charged to `room` beside what that holds,
  // and does not wait for memory: the caller does that, with Reservation::Run.
  Task<Status> RunAlone(Read& read, Instant arrived);

  // Whether a write may be submitted now. If not, a read before it is about to be opened, or
  // is being fetched.
  bool LetsWriteGo();
  // Call before submitting it.
  void Overtake();
  // The write before the first read found no leader, so that read need not wait for its place.
  void GiveUpPlace(const Error& cause);

  // At most this many reads may be open. With zero, no read's turn begins.
  void Allow(size_t reads);

  bool empty() const { return reads_.empty(); }
  size_t size() const { return reads_.size(); }
  // Whether it has reads, and only Allow holds them all back.
  bool held_back() const { return !empty() && allowed_ == 0 && open_ == 0 && !first_has_room(); }
  // Whether `room` is in use, and must not be released.
  bool first_has_room() const { return room_is_taken_; }
  // What reads that run ahead hold, outside the ReadBudget.
  size_t bytes() const { return std::min(ahead_bytes_, ReadBudget::kFreeAheadBytes); }
  ReadPatience& patience() { return patience_; }

 private:
  friend class SearchGroup;

  using Reads = boost::intrusive::list<Read>;
  using Stage = Read::Stage;

  // The first read's time.
  struct Turn {
    Instant began;
    Duration to_catch_up;
    Duration to_fetch;
    std::optional<Instant> opened;
    bool settling = false;  // It began with a wait only for a date to grow old enough.
  };

  void OnTurn(SearchGroup& group, const ViewPtr& view, Instant now) override;
  void OnSearched() override;

  // Whether it asks for a round trip, if it must wait for a View.
  bool NeedsProof(const Read& read) const;
  // Each is false if the next read must wait.
  bool Admit(Read& read);
  bool OpenNext(SearchGroup& group, const ViewPtr& view, Instant now);
  bool FollowsWrites(Read& read);
  Result<Snapshot> Choose(Read& read, const ViewPtr& view, Instant now);
  // Whether it has tripped, and the View has no newer checkpoint to try.
  static bool IsStranded(const Read& read, const View& view);
  ReadBudget::Reservation& RoomFor(Read& read);
  void Continue(Read& read);
  Task<> Fetch(Read& read);
  void EndTry(Read& read, Status status);
  void Finish(Read& read, Status status);
  void TryAgainFrom(Read& read);
  void CheckTime(Instant now);

  Task<> AwaitWrites();
  Task<> AwaitPlace(Future<Result<Receipt>> verdict, std::shared_ptr<Read::Place> place);
  Task<> AwaitRoom(Read& read);
  Task<> TakeViewWithPauses();

  Read& first() { return reads_.front(); }

  Gateway& gateway_;
  ReadBudget& budget_;
  ReadBudget::Reservation& room_;
  WritePipeline& writes_;
  Callback on_progress_;
  ReadPatience patience_;
  const Store& store_;
  ChosenDepth depth_;

  Reads reads_;
  Reads::iterator next_ = reads_.end();  // Those before it are open: running or finished.
  size_t open_ = 0;
  size_t allowed_ = kMostOpen;
  size_t width_ = kMostOpen;  // How many seem to fit in memory.
  uint64_t added_ = 0;
  size_t ahead_bytes_ = 0;
  Instant newest_arrival_ = kLongAgo;  // When the newest read that NeedsProof arrived,
  Instant asked_for_ = kLongAgo;       // and the newest for which one was asked.
  std::optional<Turn> turn_;
  // Since when the first read has waited for nothing but its place. That is part of its time.
  std::optional<Instant> unplaced_since_;
  Read* to_try_again_ = nullptr;  // The earliest such.

  bool keeps_sending_ = false;  // Its client has gone deeper than it chose, while it waited.
  bool overlapped_ = false;     // The last read to be added found another.
  bool progressed_ = false;
  bool write_waits_ = false;  // For a running read.
  bool awaiting_view_ = false;
  bool awaiting_writes_ = false;
  bool awaiting_room_ = false;
  bool room_is_taken_ = false;
  // For RunAlone: what `room` held before, and its caller's wait.
  std::optional<size_t> callers_bytes_;
  std::optional<Promise<Done>> caller_;
  // For tests, which can park a read just before or after it takes its View.
  TaskScope parked_;
  ViewPtr parked_view_;

  TaskScope tasks_;
};

}  // namespace varve
