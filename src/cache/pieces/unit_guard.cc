#include "cache/pieces/unit_guard.h"

#include <atomic>

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/counter.h"
#include "base/quantities.h"

namespace varve {
namespace {

Counter stalls("cache_disk_stalls", "Times the disk cache was set aside for being slow.");

// Whether one kind of work, reading or writing, is late.
class Lateness {
 public:
  Lateness(std::string_view work, Duration patience, Duration rest)
      : work_(work), patience_(patience), rest_(rest) {}

  bool late() const { return overdue_ > 0; }

  // Passes the disk's result to `answer`, or an empty one if the disk takes too long.
  template <typename T>
  static Task<> Watch(std::shared_ptr<Lateness> self, Future<T> from_disk, Promise<T> answer) {
    TaskScope timer;
    bool overdue = false;
    timer.Spawn(self->Expire(answer, overdue));
    answer.Set(co_await from_disk);
    timer.Cancel();
    if (!overdue) co_return;
    co_await Sleep(self->rest_);
    if (--self->overdue_ == 0) spdlog::info("the disk cache is {} again", self->work_);
  }

 private:
  template <typename T>
  Task<> Expire(Promise<T> answer, bool& overdue) {
    co_await Sleep(patience_);
    overdue = true;
    if (overdue_++ == 0) {
      stalls.Add();
      spdlog::warn("the disk cache has stopped {} until its disk, which took over {}, catches up",
                   work_, FormatDuration(patience_));
    }
    answer.Set({});
  }

  const std::string_view work_;
  const Duration patience_;
  const Duration rest_;
  std::atomic<size_t> overdue_ = 0;
};

class UnitGuard : public UnitStore {
 public:
  UnitGuard(std::shared_ptr<UnitStore> disk, const CopyTuning& tuning)
      : disk_(std::move(disk)),
        reads_(std::make_shared<Lateness>("reading", tuning.disk_read_patience, tuning.disk_rest)),
        writes_(
            std::make_shared<Lateness>("filling", tuning.disk_write_patience, tuning.disk_rest)) {}

  bool Contains(const Piece& unit) const override { return disk_->Contains(unit); }

  Future<std::optional<Bytes>> Read(const Piece& unit, Span wanted, bool reward) override {
    if (!reads_->late()) return Watched(reads_, disk_->Read(unit, wanted, reward));
    return Future<std::optional<Bytes>>::Ready(disk_->ReadAtOnce(unit, wanted, reward));
  }

  bool ReadResident(const Piece& unit, Span wanted, char* out) override {
    return disk_->ReadResident(unit, wanted, out);
  }

  bool Accepts(const Piece& unit) const override { return !late() && disk_->Accepts(unit); }

  void Add(const Piece& unit, Bytes bytes) override {
    if (!Accepts(unit)) return;
    disk_->Add(unit, std::move(bytes));
    std::ignore = Written();
  }

  Future<Done> Written() override { return Watched(writes_, disk_->Written()); }
  void Discard(const Piece& unit) override { disk_->Discard(unit); }
  std::vector<Piece> List() const override { return disk_->List(); }
  uint64_t bytes() const override { return disk_->bytes(); }
  uint64_t budget() const override { return late() ? 0 : disk_->budget(); }

 private:
  bool late() const { return reads_->late() || writes_->late(); }

  // The watch outlives a caller that gives up.
  template <typename T>
  static Future<T> Watched(const std::shared_ptr<Lateness>& lateness, Future<T> from_disk) {
    if (from_disk.ready()) return from_disk;
    const Promise<T> answer;
    Executor::Current().tasks().Spawn(Lateness::Watch(lateness, std::move(from_disk), answer));
    return answer.future();
  }

  const std::shared_ptr<UnitStore> disk_;
  const std::shared_ptr<Lateness> reads_;
  const std::shared_ptr<Lateness> writes_;
};

}  // namespace

std::unique_ptr<UnitStore> GuardAgainstHangs(std::shared_ptr<UnitStore> disk,
                                             const CopyTuning& tuning) {
  return std::make_unique<UnitGuard>(std::move(disk), tuning);
}

}  // namespace varve
