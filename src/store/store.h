#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/future.h"
#include "base/result.h"
#include "base/task.h"
#include "base/types.h"
#include "flow/store_line.h"

namespace varve {

// Requests in one lane never wait behind those in another.
enum class Lane : uint8_t {
  kLog,     // Records, claims and roots: the lead depends on them.
  kClient,  // A client is waiting.
  kBulk,    // Checkpoints, compaction and collection. Writes are paced to spare the log.
  // Part of kBulk, whose creates give way to the rest when writes are held back.
  kCompaction,
};

struct GetOptions {
  static constexpr uint64_t kToEnd = UINT64_MAX;

  Lane lane = Lane::kClient;
  uint64_t offset = 0;
  uint64_t size = kToEnd;
  // For an object found by looking, whose writer may have died before syncing it: make sure that
  // it will survive a power cut before returning it.
  bool durable = false;
  // For an object that is overwritten. It is sent as Exists is, and no cache gives it.
  bool changes = false;
  // A server that cannot make a get durable then gives, in place of the bytes, when the object was
  // written. So the result differs once it has been lost and has landed again.
  bool stamp = false;
};

// How many copies of a request the store may have been sent. All but one of them may yet land.
enum class Copies : uint8_t { kOne, kSeveral };

// What a store has found wrong with the settings that a request was made with.
enum class Refusal : uint8_t {
  kNone,
  kBucket,  // It is missing. MinIO also says so just after it has lost drives.
  kRegion,
  kKey,  // It is wrong, has expired, or lacks a permission.
};

// The names that sort after `after`, up to and including `last` if that is given.
struct NameRange {
  // NOLINTBEGIN(google-explicit-constructor,*-explicit-conversions): most listings have no end.
  NameRange(const char* after) : after(after) {}
  NameRange(std::string after, std::optional<std::string> last = {})
      : after(std::move(after)), last(std::move(last)) {}
  // NOLINTEND(google-explicit-constructor,*-explicit-conversions)

  bool EndsBefore(std::string_view name) const { return last && *last < name; }
  bool Contains(std::string_view name) const { return after < name && !EndsBefore(name); }

  std::string after;
  std::optional<std::string> last;
};

struct ObjectInfo {
  std::string name;
  uint64_t size = 0;
  // When it was written, by the store's clock, perhaps cut to whole seconds.
  std::optional<Timestamp> modified;
};

// MinIO's account of its drives. Any other store gives zeros.
struct DriveReport {
  bool can_heal() const { return drives > 1 && away == 0; }

  int64_t drives = 0;
  int64_t away = 0;     // This can be two seconds old.
  uint64_t errors = 0;  // Operations that have failed or hung. A restart of a server lowers it.
};

// Shared object storage. An object is visible only when whole, and only a latch changes. Names are
// paths such as "log/1-a/7". Any thread may call, and no call blocks. kUnavailable means that the
// request may or may not have taken effect, or may still.
class Store {
 public:
  virtual ~Store() = default;

  // Succeeds once the object is durable. Fails with kExists if the name is taken, perhaps by an
  // earlier attempt of the caller's.
  virtual Future<Status> Create(std::string name, Bytes bytes, Lane lane) = 0;

  // As Create. A store that follows a create with checks of its own sets `stored` before them, so
  // that the caller's next request can run beside them. The create may still fail after that.
  virtual Future<Status> CreateInSteps(std::string name, Bytes bytes, Lane lane,
                                       const Promise<Done>& /*stored*/) {
    return Create(std::move(name), std::move(bytes), lane);
  }

  // As Create in Lane::kLog, but the request is sent at most once, so it takes effect at most once
  // even in a store that lets a create replace an object. After kUnavailable it may yet do so.
  virtual Future<Status> CreateOnce(std::string name, Bytes bytes) = 0;

  // Writes a small object in Lane::kLog, whether or not the name is taken. Succeeds once it is
  // durable, and no get gives the earlier bytes after that. Only a store that needs latches can.
  virtual Future<Result<Copies>> Overwrite(std::string name, Bytes bytes) = 0;

  // Whether the name was taken at some moment during the call. It errs less than a get, but false
  // proves nothing in a store that needs latches. No cache gives it, and in Lane::kLog it waits
  // behind no other kind of request.
  virtual Future<Result<bool>> Exists(std::string name, Lane lane) = 0;

  // Fails with kNotFound. The result is short, or empty, if the object ends within the range.
  // If the future is dropped while the get waits its turn, it may never be sent.
  virtual Future<Result<Bytes>> Get(std::string name, GetOptions options) = 0;

  // A get of a table or a blob that ends at once and allocates nothing, if the whole range is in
  // this machine's memory. False says nothing about the object: Get does.
  virtual bool GetResident(std::string_view /*name*/, uint64_t /*offset*/,
                           std::span<char> /*out*/) {
    return false;
  }

  // The objects at any depth under `prefix` (empty, or ending in "/") whose names are in `range`,
  // in order. Objects created or deleted meanwhile may or may not appear.
  virtual Future<Result<std::vector<ObjectInfo>>> List(std::string prefix, NameRange range,
                                                       Lane lane) = 0;

  // Deleting a missing object succeeds, and one that cannot be deleted does not save the rest. A
  // power cut may undo a delete.
  virtual Future<Status> Delete(std::vector<std::string> names) = 0;

  // Whether the store is down: for a while now, every request has found it unreachable or failing.
  // One that throttles, or refuses a wrong key, is up.
  virtual bool outage() const { return false; }
  // How many requests have failed for a cause that may pass by itself, as an outage or throttling.
  virtual uint64_t lapses() const { return 0; }
  // How many attempts have failed so, even if the request then succeeded.
  virtual uint64_t setbacks() const { return 0; }

  // The line that a small get in Lane::kClient would join.
  virtual StoreLine client_line() const { return {}; }

  // Whether a create can succeed and yet not be in this store. MinIO writes into the bare mount
  // point if its drive goes away at the wrong moment.
  virtual bool may_misplace() const { return false; }

  // The date by the store's own clock, up to a second early. Each create and each look in
  // Lane::kLog brings it up to date, and it is unset until the first.
  virtual std::optional<Timestamp> date() const { return std::nullopt; }
  // Whether that date is early only by the delay of its reading, and not cut to whole seconds.
  virtual bool has_exact_date() const { return false; }
  // Whether its dates, listed ones too, may also be up to a second late. Amazon's are.
  virtual bool may_round_dates_up() const { return false; }

  // The gravest refusal that a request has met since the last call.
  virtual Refusal TakeRefusal() { return Refusal::kNone; }

  // Fails with kInvalid if the server or file system is of a kind, or has a layout, that can lose
  // an object which it has shown. No trial can find that out. Call it once the store has answered.
  virtual Task<Status> CheckServer() { co_return kOk; }

  // Fails with kUnavailable if a MinIO gives no account, which is not the same as a clean one.
  virtual Task<Result<DriveReport>> ReportDrives() { co_return DriveReport(); }
  // Fails with kUnavailable while the server reports a drive away, since it may then miss objects.
  // The report is no proof, so this is only for where no latch can be read.
  Task<Status> CheckWhole();

  // Advice that bulk creates need go no faster than this, in all. At first there is no limit.
  virtual void PaceBulk(double /*bytes_per_second*/) {}
};

}  // namespace varve
