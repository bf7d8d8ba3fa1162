#pragma once

#include <concepts>
#include <list>
#include <mutex>

#include "base/async.h"
#include "base/memory_budget.h"

namespace varve {

// The memory that all of a node's reads may hold together. A read is charged before it allocates.
// If there is no room it fails, drops all that it has, and waits in line to start again. So one
// that waits holds nothing that others wait for, and each gets its turn. Any thread may use it.
class ReadBudget {
  struct Line;

 public:
  // A read that needs no more than this never waits, and touches nothing that threads share.
  static constexpr size_t kFreeBytes = MemoryBudget::kSmallBytes;
  // Keys and values are held twice: as stored or as found, and in the reply.
  static constexpr size_t kCopies = 2;
  // What each row of a result costs beside those,
  static constexpr size_t kRowBytes = 128;
  // and each lookup while it is under way: its tasks, and a block.
  static constexpr size_t kLookupBytes = 8 * kKiB;
  // The reads that one connection runs ahead of its first: together they need no room up to the
  // one size, and get none beyond the other.
  static constexpr size_t kFreeAheadBytes = 256 * kKiB;
  static constexpr size_t kMostAheadBytes = 10 * kMiB;

  // The room for one read at a time. Use it on one thread.
  class Reservation {
   public:
    explicit Reservation(ReadBudget& budget) : budget_(budget) {}
    // For a read that runs ahead. It adds its charges to `ahead_bytes`, which its connection's
    // other such reads share. It gets only room that nobody is short of, and must not wait.
    Reservation(ReadBudget& budget, size_t& ahead_bytes) : budget_(budget), ahead_(&ahead_bytes) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { Release(); }

    // What the read has been charged, and what is set aside for it.
    size_t used() const { return used_; }
    size_t held() const { return held_; }

    // Fails with kOverloaded if there is no room now, or the read is too large to wait for it.
    Status Charge(size_t bytes) {
      used_ += bytes;
      const bool free =
          ahead_ != nullptr ? (*ahead_ += bytes) <= kFreeAheadBytes : used_ <= kFreeBytes;
      return free || used_ <= held_ ? kOk : Grow();
    }
    // Says that this much of the next charge is for bytes which the reply shares, and does not
    // copy.
    void NoteShared(size_t bytes) { shared_ += bytes; }
    // Sets aside room for charges to come, so that any wait for it comes before the work.
    Status Expect(size_t bytes) {
      RETURN_IF_ERROR(Charge(bytes));
      Refund(bytes);
      return kOk;
    }
    // For memory that the read has freed. The room stays set aside.
    void Refund(size_t bytes) {
      bytes = std::min(bytes, used_);
      used_ -= bytes;
      shared_ = std::min(shared_, used_);
      if (ahead_ != nullptr) *ahead_ -= bytes;
    }
    // Ends the read, and gives back the room, except for `kept` bytes that its reply still holds.
    void Release(size_t kept = 0) {
      Refund(used_);
      wanted_ = 0;
      waits_end_ = Instant::max();
      if (held_ > 0) Keep(std::min(kept, held_));
    }

    // Exchanges all that the two hold and have been charged. Neither may be one that runs ahead.
    void Swap(Reservation& other);
    ReadBudget& budget() const { return budget_; }

    // Whether that is the failure of a read that would succeed after a wait.
    template <typename T>
    bool MustWait(const Result<T>& result) const {
      return wanted_ > 0 && result.Is(ErrorCode::kOverloaded);
    }

    // Waits for the room that the last charge lacked. It fails with kOverloaded if none comes by
    // `deadline`, or within kTransferTimeout of the read's first wait.
    Task<Status> Wait(Instant deadline = Instant::max());

    // The result of the task that `read` gives, which is started again after each such wait.
    template <std::invocable Function>
    std::invoke_result_t<Function> Run(Function read, Instant deadline = Instant::max()) {
      for (waits_end_ = Instant::max();;) {
        used_ = shared_ = wanted_ = 0;
        auto result = co_await read();
        if (!MustWait(result)) co_return result;
        CO_RETURN_IF_ERROR(co_await Wait(deadline));
      }
    }

   private:
    Status Grow();
    void Keep(size_t reply_bytes);
    // These need the budget's mutex. Hold replaces what is held, and admits nobody.
    void Hold(Line& line, size_t& tally, size_t bytes);
    void GiveBack();

    ReadBudget& budget_;
    size_t* ahead_ = nullptr;
    Line* line_ = nullptr;     // The one that `held_` counts in,
    size_t* tally_ = nullptr;  // and in which of its sums.
    size_t held_ = 0;
    size_t used_ = 0;
    size_t shared_ = 0;    // Of that.
    size_t wanted_ = 0;    // What to wait for, after a charge that failed.
    bool passed_ = false;  // Whether it got its room ahead of a read that came first.
    Instant waits_end_ = Instant::max();
  };

  // Reads get the part of `buffers` that is never given to large requests. One that needs more
  // runs alone, if `buffers` has room for its reply.
  explicit ReadBudget(const MemoryBudget& buffers);

  size_t held() const;
  size_t waiting() const;

 private:
  struct Waiter {
    size_t least = 0;  // It makes do with this, if replies leave it no more.
    size_t bytes = 0;
    bool admitted = false;
    bool passed = false;
    Promise<Done> wake;
  };

  // Reads of one range of sizes, which share some room and are admitted in order. But a client may
  // take its reply as slowly as it likes, so a read that cannot fit beside the replies is passed.
  // The replies of those that pass count only against others that would, so they starve nobody.
  struct Line {
    void Admit();
    size_t held() const { return running + replies + passers_replies; }
    size_t RepliesAgainst(bool passing) const { return replies + (passing ? passers_replies : 0); }
    bool WaitsForClients(const Waiter& waiter) const;

    size_t capacity = 0;
    size_t running = 0;
    size_t replies = 0;
    size_t passers_replies = 0;
    std::list<Waiter*> waiters;
  };

  Line& LineFor(size_t bytes) { return bytes <= most_modest_bytes_ ? modest_ : large_; }
  // `bytes` and up to `extra` more, within what one read may have from the same line.
  size_t Padded(size_t bytes, size_t extra) const;
  // Some slack spares the next rows the lock.
  size_t WithSlack(size_t bytes) const { return Padded(bytes, bytes / 8); }

  const MemoryBudget& buffers_;
  mutable std::mutex mutex_;
  // A document or a short page does not wait behind thousands of large reads.
  Line modest_;
  Line large_;
  const size_t most_modest_bytes_;
};

}  // namespace varve
