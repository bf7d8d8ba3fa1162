#include "custody/seat_log.h"

#include <algorithm>
#include <array>
#include <deque>
#include <mutex>
#include <optional>

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/hooks.h"
#include "custody/seat_frames.h"

namespace varve {
namespace {

Counter syncs("seat_syncs", "Times this node has synced the log's tail to its --log-dir");
Counter synced_bytes("seat_written_bytes", "Bytes that this node has written to its --log-dir");

// The log's last record names the newest holder, or one shortly before it.
constexpr uint64_t kHoldersKept = 64;
// So that a failing disk does not make the leader name one panel after another.
constexpr Duration kRestAfterFailure = 1min;

}  // namespace

class SeatLog::State : public std::enable_shared_from_this<State> {
 public:
  State(SeatDisk& disk, ClusterId cluster) : disk_(&disk), cluster_(cluster) {}

  void Close() {
    const std::lock_guard lock(mutex_);
    disk_ = nullptr;
  }

  Status Load(const Bytes& file) {
    const std::lock_guard lock(mutex_);
    holders_ = HoldersIn(file);
    for (const SeatHolder& holder : holders_) {
      if (holder.cluster == cluster_) continue;
      return MakeError(ErrorCode::kInvalid,
                       "the --log-dir belongs to cluster {:016x}, and may hold its last writes. If "
                       "that cluster is gone for good, empty the directory",
                       holder.cluster.value);
    }
    return kOk;
  }

  Future<Status> Enter(ProcessId self) {
    const std::lock_guard lock(mutex_);
    if (failure_) {
      failed_at_ = failed_at_.value_or(Now());
      if (Now() < *failed_at_ + kRestAfterFailure) return Future<Status>::Ready(*failure_);
      failure_.reset();
      failed_at_.reset();
    }
    if (self_ == self) return Future<Status>::Ready(kOk);
    const Promise<Status> entered;
    entering_.push_back(entered);
    if (entering_.size() > 1) return entered.future();
    SeatHolder holder{.cluster = cluster_, .process = self};
    for (const SeatHolder& old : holders_) holder.number = std::max(holder.number, old.number + 1);
    disk_->Write(SeatFile::kHolders, holder.number % kHoldersKept * kSeatBlockBytes,
                 FrameOf(holder), std::bind_front(&State::OnEntered, shared_from_this(), self));
    return entered.future();
  }

  Future<Status> Append(PanelId panel, Slot confirmed, std::vector<SeatEntry> entries) {
    const std::lock_guard lock(mutex_);
    if (const Status taken = Take(panel, confirmed, std::move(entries)); !taken.ok()) {
      return Future<Status>::Ready(taken);
    }
    if (PLANTED_BUG("seat_answers_before_sync") || (unwritten_.empty() && !writing_)) {
      WriteGroup();
      return Future<Status>::Ready(kOk);
    }
    Future<Status> synced = waiting_.emplace_back().future();
    WriteGroup();
    return synced;
  }

  Future<SeatTail> Seal(Panel panel, Slot after) {
    const std::lock_guard lock(mutex_);
    if (self_ && std::ranges::count(panel.seats, *self_, &Panel::Seat::process) > 0) {
      if (!PLANTED_BUG("seat_not_sealed")) sealed_ = std::max(sealed_, panel.id);
      return Future<SeatTail>::Ready(OwnTail(panel.id, after));
    }
    if (!on_disk_ || on_disk_->panel != panel.id || on_disk_->after != after) {
      on_disk_ = std::make_shared<Reading>(panel.id, after);
      if (TailOnDisk(panel, after, holders_, {}).seats.empty()) {
        on_disk_->tail.emplace();
      } else {
        for (const SeatFile half : {SeatFile::kEvenHalf, SeatFile::kOddHalf}) {
          disk_->Read(half, std::bind_front(&State::OnRead, shared_from_this(), on_disk_, panel));
        }
      }
    }
    if (on_disk_->tail) return Future<SeatTail>::Ready(*on_disk_->tail);
    std::erase_if(on_disk_->askers, std::mem_fn(&Promise<SeatTail>::abandoned));
    return on_disk_->askers.emplace_back().future();
  }

  Future<Status> Scrub(Slot stored, PanelId named) {
    const std::lock_guard lock(mutex_);
    Future<Status> done =
        scrubs_.emplace_back(std::make_shared<Scrubbing>(stored, named))->done.future();
    WriteGroup();
    return done;
  }

 private:
  struct Scrubbing {
    Scrubbing(Slot slot, PanelId id) : stored(slot), named(id) {}

    const Slot stored;
    const PanelId named;
    std::vector<Bytes> halves;
    std::vector<SeatExtent> spent;
    Promise<Status> done;
  };

  // What earlier processes left on the disk. It is kept, since candidates ask again and again.
  struct Reading {
    Reading(PanelId id, Slot slot) : panel(id), after(slot) {}

    const PanelId panel;
    const Slot after;
    std::vector<Result<Bytes>> halves;
    std::optional<SeatTail> tail;
    std::vector<Promise<SeatTail>> askers;
  };

  void OnEntered(ProcessId self, const Status& written) {
    const std::lock_guard lock(mutex_);
    if (written.ok()) {
      self_ = self;
    } else {
      failure_ = written.error();
    }
    for (const auto& promise : std::exchange(entering_, {})) promise.Set(written);
  }

  Status Take(PanelId panel, Slot confirmed, std::vector<SeatEntry> entries) {
    if (!self_) return Error{ErrorCode::kInvalid, "this process has no seat"};
    if (panel <= sealed_ || panel < panel_) return Error{ErrorCode::kExists, "the seat is sealed"};
    if (panel == failed_panel_) return Error{ErrorCode::kUnavailable, "the seat's disk has failed"};
    if (std::exchange(panel_, panel) != panel) Replace();
    confirmed_ = std::max(confirmed_, confirmed);
    while (!held_.empty() && held_.front().slot <= confirmed_) held_.pop_front();
    for (SeatEntry& entry : entries) {
      const auto place = std::pair(entry.slot, entry.index);
      if (entry.slot <= confirmed_) continue;
      if (!held_.empty() && place <= std::pair(held_.back().slot, held_.back().index)) continue;
      const bool follows =
          entry.BeginsSlotAfter(held_.empty() ? confirmed_ : held_.back().slot) ||
          (!held_.empty() && place == std::pair(held_.back().slot, held_.back().index + 1));
      if (!follows) return Error{ErrorCode::kInvalid, "the seat lacks an earlier entry"};
      reach_ = entry.number;
      held_.push_back(entry);
      unwritten_.push_back(std::move(entry));
    }
    return kOk;
  }

  // A panel gets its first entry only once all that earlier ones held is in confirmed records (H4).
  void Replace() {
    held_.clear();
    unwritten_.clear();
    confirmed_ = {};
    reach_ = 0;
    last_slots_ = {};
    on_disk_.reset();
    const Error replaced{ErrorCode::kExists, "the seat has been taken for a later panel"};
    for (const auto& promise : std::exchange(waiting_, {})) promise.Set(replaced);
  }

  void WriteGroup() {
    if (writing_ || disk_ == nullptr) return;
    if (!scrubs_.empty()) {
      // No group may land between the reading of a block and its zeroing.
      writing_ = true;
      return ScrubOn(scrubs_.front(), kOk);
    }
    if (unwritten_.empty()) {
      for (const auto& promise : std::exchange(waiting_, {})) promise.Set(kOk);
      return;
    }
    const bool other_is_needed =
        last_slots_.at(1 - half_) > confirmed_ && !PLANTED_BUG("seat_overwrites_unconfirmed");
    if (offset_ >= disk_->ready_bytes() && !other_is_needed) {
      half_ = 1 - half_;
      offset_ = 0;
    }
    last_slots_.at(half_) = unwritten_.back().slot;
    const Bytes frame = FrameOf(SeatGroup{.process = self_.value_or(0),
                                          .panel = panel_,
                                          .number = groups_++,
                                          .confirmed = confirmed_,
                                          .entries = std::exchange(unwritten_, {})});
    writing_ = true;
    synced_bytes.Add(frame.size());
    disk_->Write(static_cast<SeatFile>(half_), std::exchange(offset_, offset_ + frame.size()),
                 frame,
                 std::bind_front(&State::OnWritten, shared_from_this(), panel_,
                                 std::exchange(waiting_, {})));
  }

  // After a failed sync the kernel may call the pages clean, so no later sync would cover them.
  void OnWritten(PanelId panel, const std::vector<Promise<Status>>& covered,
                 const Status& written) {
    const std::lock_guard lock(mutex_);
    writing_ = false;
    syncs.Add();
    for (const auto& promise : covered) promise.Set(written);
    if (!written.ok() && panel == panel_ && !PLANTED_BUG("seat_goes_on_after_failed_sync")) {
      spdlog::warn("this node gives up its seat, since its --log-dir has failed: {}",
                   written.error().message);
      failure_ = written.error();
      failed_panel_ = panel;
      unwritten_.clear();
      for (const auto& promise : std::exchange(waiting_, {})) promise.Set(written);
      // The next panel replaces all, and needs no more room than the halves have had.
      offset_ = 0;
    }
    WriteGroup();
  }

  // Begins the scrub's next read or write, or ends it.
  void ScrubOn(const std::shared_ptr<Scrubbing>& scrub, const Status& so_far) {
    if (disk_ == nullptr) return;
    if (so_far.ok() && scrub->halves.size() < 2) {
      disk_->Read(static_cast<SeatFile>(scrub->halves.size()),
                  std::bind_front(&State::OnReadToScrub, shared_from_this(), scrub));
    } else if (so_far.ok() && !scrub->spent.empty()) {
      const auto [half, offset, size] = scrub->spent.back();
      scrub->spent.pop_back();
      disk_->Write(static_cast<SeatFile>(half), offset, Bytes(std::string(size, '\0')),
                   std::bind_front(&State::OnZeroed, shared_from_this(), scrub));
    } else {
      scrub->done.Set(so_far);
      scrubs_.pop_front();
      writing_ = false;
      WriteGroup();
    }
  }

  void OnReadToScrub(const std::shared_ptr<Scrubbing>& scrub, Result<Bytes> half) {
    if (half.ok()) scrub->halves.push_back(*half);
    if (scrub->halves.size() == 2) {
      scrub->spent = SpentExtents(scrub->halves, scrub->stored, scrub->named);
    }
    const std::lock_guard lock(mutex_);
    ScrubOn(scrub, half.ok() ? kOk : Status(half.error()));
  }

  void OnZeroed(const std::shared_ptr<Scrubbing>& scrub, const Status& written) {
    const std::lock_guard lock(mutex_);
    ScrubOn(scrub, written);
  }

  SeatTail OwnTail(PanelId panel, Slot after) const {
    SeatTail tail{.seats = {self_.value_or(0)}, .live = true};
    if (panel != panel_) return tail;
    tail.confirmed = confirmed_;
    tail.reach = reach_;
    if (confirmed_ > after) return tail;
    std::ranges::copy_if(held_, std::back_inserter(tail.entries),
                         [after](const SeatEntry& entry) { return entry.slot > after; });
    return tail;
  }

  void OnRead(const std::shared_ptr<Reading>& reading, const Panel& panel, Result<Bytes> half) {
    reading->halves.push_back(std::move(half));
    if (reading->halves.size() < 2) return;
    std::vector<SeatGroup> groups;
    bool unreadable = false;
    for (const Result<Bytes>& file : std::exchange(reading->halves, {})) {
      unreadable |= !file.ok();
      if (file.ok()) std::ranges::move(GroupsIn(*file), std::back_inserter(groups));
    }
    const std::lock_guard lock(mutex_);
    reading->tail = TailOnDisk(panel, reading->after, holders_, std::move(groups));
    reading->tail->unreadable = unreadable;
    for (const auto& asker : std::exchange(reading->askers, {})) asker.Set(*reading->tail);
    if (unreadable && on_disk_ == reading) on_disk_.reset();
  }

  std::mutex mutex_;
  SeatDisk* disk_;
  const ClusterId cluster_;

  std::vector<SeatHolder> holders_;  // Before this process.
  std::shared_ptr<Reading> on_disk_;
  std::optional<ProcessId> self_;  // Once its entry is durable.
  std::vector<Promise<Status>> entering_;

  PanelId panel_;
  PanelId sealed_;
  Slot confirmed_;
  uint64_t reach_ = 0;
  std::deque<SeatEntry> held_;

  // The newest of those, which wait for the write that is under way.
  std::vector<SeatEntry> unwritten_;
  std::vector<Promise<Status>> waiting_;
  bool writing_ = false;
  uint64_t groups_ = 0;
  size_t half_ = 0;
  uint64_t offset_ = 0;
  std::array<Slot, 2> last_slots_;  // Of the entries in each half.
  std::deque<std::shared_ptr<Scrubbing>> scrubs_;

  PanelId failed_panel_;
  std::optional<Error> failure_;
  std::optional<Instant> failed_at_;  // The disk's thread has no clock, so Enter notes it.
};

SeatLog::SeatLog(std::unique_ptr<SeatDisk> disk, ClusterId cluster)
    : disk_(std::move(disk)), state_(std::make_shared<State>(*disk_, cluster)) {}

SeatLog::~SeatLog() { state_->Close(); }

Task<Status> SeatLog::Load() {
  const Promise<Result<Bytes>> read;
  disk_->Read(SeatFile::kHolders, [read](Result<Bytes> file) { read.Set(std::move(file)); });
  CO_ASSIGN_OR_RETURN(const Bytes file, co_await read.future());
  co_return state_->Load(file);
}

Future<Status> SeatLog::Enter(ProcessId self) { return state_->Enter(self); }

Future<Status> SeatLog::Append(PanelId panel, Slot confirmed, std::vector<SeatEntry> entries) {
  return state_->Append(panel, confirmed, std::move(entries));
}

Future<SeatTail> SeatLog::Seal(Panel panel, Slot after) {
  return state_->Seal(std::move(panel), after);
}

Future<Status> SeatLog::Scrub(Slot stored, PanelId named) { return state_->Scrub(stored, named); }

}  // namespace varve
