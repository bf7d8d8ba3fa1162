#pragma once

#include <string>
#include <vector>

#include "base/counter.h"
#include "store/request_waits.h"
#include "store/store.h"

namespace varve {

// When a store stalls, a lane refuses requests once this many are waiting.
inline constexpr size_t kMaxWaitingRequests = 8192;

inline Counter store_read_bytes("store_read_bytes", "Bytes read from the store.");

// Where a request's result goes.
template <typename T>
class Reply {
 public:
  Reply(Promise<Result<T>> promise, std::optional<StoreStopwatch> stopwatch)
      : promise_(std::move(promise)), stopwatch_(stopwatch) {}
  Reply(Reply&&) noexcept = default;
  Reply& operator=(Reply&&) noexcept = default;

  // Called at most once, on any thread, perhaps before the request's own call returns.
  void operator()(Result<T> result) const {
    if constexpr (std::is_same_v<T, Bytes>) store_read_bytes.Add(result.ok() ? result->size() : 0);
    if (stopwatch_) stopwatch_->Stop();
    promise_.Set(std::move(result));
  }

  // Whether nobody waits for the result any more.
  bool abandoned() const { return promise_.abandoned(); }

 private:
  Promise<Result<T>> promise_;
  std::optional<StoreStopwatch> stopwatch_;
};

// One kind of object storage. The operations and their contracts are Store's. OpenStore adds what
// all kinds share.
class Backend {
 public:
  virtual ~Backend() = default;

  virtual void Create(std::string name, Bytes bytes, Lane lane, Reply<Done> reply) = 0;
  virtual void CreateOnce(std::string name, Bytes bytes, Reply<Done> reply) = 0;
  // NOLINTNEXTLINE(performance-unnecessary-value-param): a back end that can, keeps them.
  virtual void Overwrite(std::string name, Bytes /*bytes*/, Reply<Copies> reply) {
    reply(MakeError(ErrorCode::kInvalid, "this kind of store cannot overwrite {}", name));
  }
  virtual void Exists(std::string name, Lane lane, Reply<bool> reply) = 0;
  virtual void Get(std::string name, GetOptions options, Reply<Bytes> reply) = 0;
  virtual bool GetResident(std::string_view /*name*/, uint64_t /*offset*/,
                           std::span<char> /*out*/) {
    return false;
  }
  virtual void List(std::string prefix, NameRange range, Lane lane,
                    Reply<std::vector<ObjectInfo>> reply) = 0;
  virtual void Delete(std::vector<std::string> names, Reply<Done> reply) = 0;
  virtual bool outage() const { return false; }
  virtual uint64_t lapses() const { return 0; }
  virtual uint64_t setbacks() const { return 0; }
  virtual StoreLine client_line() const { return {}; }
  virtual bool may_misplace() const { return false; }
  virtual std::optional<Timestamp> date() const = 0;
  virtual bool has_exact_date() const { return false; }
  virtual bool may_round_dates_up() const { return false; }
  virtual Refusal TakeRefusal() { return Refusal::kNone; }
  virtual void CheckServer(Reply<Done> reply) { reply(kOk); }
  virtual void ReportDrives(Reply<DriveReport> reply) { reply(DriveReport()); }
  virtual void PaceBulk(double /*bytes_per_second*/) {}
};

}  // namespace varve
