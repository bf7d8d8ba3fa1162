#include <algorithm>
#include <atomic>
#include <deque>
#include <vector>

#include "base/async.h"
#include "base/counter.h"
#include "base/hooks.h"
#include "base/limits.h"
#include "base/quantities.h"
#include "store/create.h"
#include "table/blob.h"
#include "table/blob_format.h"

namespace varve {
namespace {

Counter written_bytes("blob_written_bytes", "Bytes of blobs uploaded for values that clients sent");

// With a few, a lone value does not wait for another's upload. With more, blobs would be smaller.
constexpr size_t kUploadsInFlight = 4;
constexpr size_t kMaxWaitingBytes = 8 * kMaxValueBytes;
constexpr size_t kTurnBytes = 1 * kMiB;
constexpr Duration kWeedingInterval = 50ms;
// Under a backlog a value starts with little time left. So a blob should take at most this much
// longer than the quickest that there has been, and at most this long in all, unless the store's
// distance leaves no time for that.
constexpr Duration kSendingTime = 400ms;
constexpr Duration kLongestUpload = 1s;
// How much goes in that time is first guessed, and then measured. The least is for a store that has
// become slow and not narrow, where smaller blobs would be no quicker.
constexpr uint64_t kFirstTimelyBytes = 4 * kMiB;
constexpr uint64_t kLeastTimelyBytes = 512 * kKiB;

Error Refusal(const Error& failure) {
  if (failure.code != ErrorCode::kFull) return {ErrorCode::kUnavailable, failure.message};
  return MakeError(ErrorCode::kFull, "the store is full; nothing was applied ({})",
                   failure.message);
}

class Packer final : public BlobPacker {
 public:
  Packer(const Storage& storage, Executor& executor, std::function<Timestamp()> ticket)
      : storage_(storage), executor_(executor), ticket_(std::move(ticket)) {}

  Future<Result<BlobPointer>> Add(Bytes value, Instant start_by) override {
    const Promise<Result<BlobPointer>> stored;
    executor_.Post([this, value = std::move(value), start_by, stored]() mutable {
      Enqueue({std::move(value), start_by, stored});
    });
    return stored.future();
  }

  bool short_of_room() const override { return Now() < short_until_.load(); }

 private:
  struct Waiter {
    Bytes value;
    Instant start_by;
    Promise<Result<BlobPointer>> stored;
  };

  void Enqueue(Waiter waiter) {
    if (waiting_bytes_ >= kMaxWaitingBytes) {
      waiter.stored.Set(MakeError(ErrorCode::kOverloaded,
                                  "{} of large values are waiting for the store; try again",
                                  FormatSize(waiting_bytes_)));
      return;
    }
    waiting_bytes_ += StoredValueSize(waiter.value.size());
    waiting_.push_back(std::move(waiter));
    if (uploaders_ < kUploadsInFlight) executor_.tasks().Spawn(UploadWhileValuesWait());
    if (uploaders_ == kUploadsInFlight && !weeding_) executor_.tasks().Spawn(DropAbandoned());
  }

  // A value counts against its connection's buffers only while its write waits for it.
  Task<> DropAbandoned() {
    weeding_ = true;
    while (!waiting_.empty()) {
      co_await Sleep(kWeedingInterval);
      std::erase_if(waiting_, [this](const Waiter& waiter) {
        const bool abandoned = waiter.stored.abandoned();
        if (abandoned) waiting_bytes_ -= StoredValueSize(waiter.value.size());
        return abandoned;
      });
    }
    weeding_ = false;
  }

  Task<> UploadWhileValuesWait() {
    ++uploaders_;
    co_await Yield();  // So that values which came together share a blob.
    while (!waiting_.empty()) co_await UploadNextBlob();
    --uploaders_;
  }

  // The next values that are still in time, up to a blob's worth.
  std::vector<Waiter> TakeBatch(uint64_t& blob_size) {
    std::vector<Waiter> batch;
    const Instant now = Now();
    const uint64_t enough = std::min<uint64_t>(storage_.tuning.blob_bytes, timely_bytes_);
    for (; !waiting_.empty() && (batch.empty() || blob_size < enough); waiting_.pop_front()) {
      Waiter& waiter = waiting_.front();
      const uint64_t stored_size = StoredValueSize(waiter.value.size());
      waiting_bytes_ -= stored_size;
      if (now + ExtraTime(waiter.value.size()) > waiter.start_by) {
        waiter.stored.Set(Error{
            ErrorCode::kUnavailable,
            "the store is behind with large values; nothing was applied. Send it again later"});
        continue;
      }
      blob_size += stored_size;
      batch.push_back(std::move(waiter));
    }
    return batch;
  }

  Duration upload_time() const {
    return std::min(quickest_ + kSendingTime, std::max(kLongestUpload, distance_ + kSendingTime));
  }

  // A slow blob may have met a distant store or a narrow link. A request with no body tells which.
  Task<> MeasureDistance(std::string blob) {
    const Instant began = Now();
    if (!(co_await storage_.store->Exists(std::move(blob), Lane::kClient)).ok()) co_return;
    // A create may be two requests.
    distance_ = std::min(2 * Elapsed(began, Now()), kLongestUpload);
  }

  // What a value needs beyond that. It is at most what its write is allowed for it, so that a
  // value that has not waited is always tried.
  Duration ExtraTime(uint64_t size) const {
    if (size <= timely_bytes_) return {};
    return std::min<Duration>(upload_time() * (size - timely_bytes_) / timely_bytes_,
                              TransferTime(size));
  }

  // A small blob that was in time says nothing of the link's width.
  void NoteUpload(uint64_t size, Duration took, bool landed) {
    // What even the least blob takes is distance, so a store that has become slower shows there.
    const bool least = timely_bytes_ == kLeastTimelyBytes && size < 2 * kLeastTimelyBytes;
    if (landed) quickest_ = least ? took : std::min(quickest_, took);
    if (took <= upload_time() && (size < timely_bytes_ || !landed)) return;
    timely_bytes_ =
        std::max<uint64_t>(kLeastTimelyBytes, upload_time() * size / std::max<Duration>(took, 1ms));
  }

  Task<> UploadNextBlob() {
    uint64_t size = kBlobHeaderBytes;
    std::vector<Waiter> batch = TakeBatch(size);
    if (batch.empty()) co_return;
    if (batch.size() > 1) REACHED("blob.values_shared_an_upload");

    const ObjectId id{ticket_(), executor_.Random()};
    BlobBuilder builder(storage_.sealer(), id, size);
    std::vector<BlobPointer> pointers;
    size_t turn_bytes = 0;
    for (Waiter& waiter : batch) {
      if (turn_bytes >= kTurnBytes) {
        turn_bytes = 0;
        co_await Yield();
      }
      turn_bytes += waiter.value.size();
      pointers.push_back(builder.Add(std::exchange(waiter.value, {}).view()));
    }

    const Instant began = Now();
    const Status created =
        co_await CreateExactly(*storage_.store, ObjectName(ObjectKind::kBlob, id),
                               std::move(builder).Finish(), Lane::kClient, kRequestTimeout / 2);
    NoteUpload(size, Elapsed(began, Now()), created.ok());
    if (created.ok() && quickest_ + kSendingTime > kLongestUpload) {
      executor_.tasks().Spawn(MeasureDistance(ObjectName(ObjectKind::kBlob, id)));
    }
    if (created.Is(ErrorCode::kFull)) short_until_ = Now() + 1min;
    if (created.ok()) written_bytes.Add(size);
    for (size_t i = 0; i < batch.size(); ++i) {
      batch[i].stored.Set(created.ok() ? Result<BlobPointer>(pointers[i])
                                       : Refusal(created.error()));
    }
  }

  Storage storage_;
  Executor& executor_;
  std::function<Timestamp()> ticket_;
  std::deque<Waiter> waiting_;
  size_t waiting_bytes_ = 0;
  size_t uploaders_ = 0;
  bool weeding_ = false;
  Duration quickest_ = kLongestUpload;
  Duration distance_{};  // What an empty blob would take. Only measured if blobs are slow.
  uint64_t timely_bytes_ = kFirstTimelyBytes;  // Of one upload, in upload_time().
  std::atomic<Instant> short_until_ = kLongAgo;
};

}  // namespace

std::unique_ptr<BlobPacker> BlobPacker::Create(Storage storage, Executor& executor,
                                               std::function<Timestamp()> ticket) {
  return std::make_unique<Packer>(storage, executor, std::move(ticket));
}

}  // namespace varve
