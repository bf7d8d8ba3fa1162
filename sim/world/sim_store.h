#pragma once

#include <array>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/async.h"
#include "flow/hedge_timer.h"
#include "sim/world/process.h"
#include "store/store.h"

namespace varve::sim {

// Exists counts as a get, and Overwrite as a create.
enum class StoreOp : uint8_t { kCreate, kGet, kList, kDelete };

// What becomes of one request.
enum class Fate : uint8_t {
  kNormal,
  kFail,       // kUnavailable, with no effect.
  kLoseReply,  // Takes effect, and then kUnavailable.
  kLandLate,   // kUnavailable, and takes effect after a hold.
  kLandTwice,  // As normal, and takes effect again after a hold. CreateOnce never does.
  kHold,       // Held before it takes effect.
  kHoldSync,   // A create that is held while its object is visible but unsynced.
  kHoldReply,  // Held after it has taken effect.
  kGarble,     // A get whose reply has one bit flipped.
};

enum class StoreDates : uint8_t {
  kExact,         // As a directory's are.
  kWholeSeconds,  // As S3's are.
  kUnknown,       // Exact, but no node can tell. So their edges are never found.
  kRoundedUp,     // To whole seconds, as Amazon's may be.
};

struct StoreConditions {
  // For a whole request.
  Duration least_latency = 200us;
  Duration most_latency = 2ms;
  uint64_t bytes_per_second = 300 * kMiB;
  // Creates in Lane::kBulk take this much longer, as when they are paced or queue behind tables.
  Duration bulk_delay{};
  // Listings take this much longer.
  Duration list_delay{};
  // Unless it is zero, each process's gets for clients take turns, as those to S3 do.
  size_t gets_at_once = 0;
  // The share of requests that draw a fate other than kNormal and kGarble, and the longest hold
  // that they get.
  double fault_rate = 0;
  Duration longest_hold = 5s;
  // The share of requests that take 1 to 10 s more, and the share that are throttled. Both are met
  // as the S3 client meets them: with copies, and with more attempts.
  double stalled_share = 0;
  double throttled_share = 0;
  // The chance that GetResident finds its range in memory, as in a directory's page cache.
  double resident_share = 0;
  // As on MinIO, each create is answered one request later, which stands for OwnedStore's reading
  // of the id.
  bool may_misplace = false;
  // The chance that a create replaces an object which has its name, as on a failing drive.
  double replace_rate = 0;
  // Creates fail with kUnavailable.
  bool full = false;
  StoreDates dates = StoreDates::kUnknown;
};

// Chooses requests. Fields that are left out match all.
struct StoreFilter {
  std::optional<StoreOp> op;
  std::string prefix;  // Of the object's name, of any name in a delete, or of a listing's prefix.
  std::string process;
  size_t limit = SIZE_MAX;  // Only this many requests.
  bool whole_name = false;  // The prefix must be all of it.
  bool with_looks = true;   // Exists counts as a get.
};

// An object store that does all that Store's contract allows. An object is unsynced from when it
// appears until its create finishes or a durable get finds it, and for good if its writer dies.
// As on MinIO, with `may_misplace` one that was found is synced only by the next create.
class SimStore {
 public:
  // Gives the chosen requests a fate for as long as it lives. Holds last until Release.
  class Trap {
   public:
    Trap(SimStore& store, StoreFilter filter, Fate fate);
    Trap(const Trap&) = delete;
    Trap& operator=(const Trap&) = delete;
    ~Trap() { Release(); }

    // The names in the requests caught so far.
    const std::vector<std::string>& caught() const { return caught_; }
    // Lets the held requests go on, and catches no more.
    void Release();

   private:
    friend class SimStore;

    bool Catches(const Process& client, StoreOp op, std::string_view name) const;

    SimStore& store_;
    StoreFilter filter_;
    Fate fate_;
    std::vector<std::string> caught_;
    Signal released_;
  };

  explicit SimStore(World& world);
  ~SimStore();

  // A process's way in. Its requests may still land after it has crashed.
  std::unique_ptr<Store> Connect(Process& client);
  void StepWallClock(Duration step) { process_.StepWallClock(step); }

  StoreConditions& conditions() { return conditions_; }
  // A create fails with kFull if it would bring UsedBytes over this.
  void SetCapacity(uint64_t bytes) { capacity_ = bytes; }
  // As on a file system, each object takes whole blocks of 4 KiB.
  uint64_t UsedBytes() const;
  // While stalled, the store holds every request.
  void SetStalled(bool stalled);
  // The requests of processes with this name fail.
  void SetCutOff(const std::string& process, bool cut_off);
  // The requests of processes with this name take this much longer, half of it each way.
  void SetDelay(const std::string& process, Duration delay) { delays_[process] = delay; }
  // The objects that processes with this name create and get share one link of this width.
  void Narrow(const std::string& process, uint64_t bytes_per_second) {
    links_[process].bytes_per_second = bytes_per_second;
  }
  // Drops each unsynced object, and undoes each recent delete, with this probability. Creates that
  // were syncing fail.
  void CutPower(double loss = 1);

  // As when the drives that have it are away, no request finds the object, and a create replaces
  // it. One that is written meanwhile is in sight again.
  void Hide(const std::string& name) { hidden_.insert(name); }
  void Show(const std::string& name) { hidden_.erase(name); }

  // As on a failing drive, gets and listings do not find the object, though it exists.
  void SetUnreadable(const std::string& name, bool unreadable);

  // Direct access, with no delay and no fault.
  std::vector<std::string> Names(std::string_view prefix = "") const;
  std::optional<Bytes> Read(const std::string& name) const;
  void Write(const std::string& name, Bytes bytes);  // Replaces what is there.
  void Remove(const std::string& name) { objects_.erase(name); }
  void FlipBit(const std::string& name, size_t offset);
  uint64_t TotalBytes(std::string_view prefix = "") const;
  uint64_t requests(StoreOp op) const { return requests_[static_cast<size_t>(op)]; }

 private:
  class Client;

  struct Object {
    Bytes bytes;
    bool synced = false;
    std::optional<Timestamp> modified;
    // What an unsynced overwrite has replaced. A power cut brings it back, or destroys both.
    std::optional<Bytes> before;
    uint64_t power_cuts =
        0;  // Before it appeared. A real cut takes long enough to change its date.
  };

  struct Deleted {
    WorldTime when;
    std::string name;
    Object object;
  };

  struct Link {
    uint64_t bytes_per_second = 0;
    Instant free_at = kLongAgo;
  };

  struct Request {
    const Process* client = nullptr;
    Fate fate = Fate::kNormal;
    std::optional<Future<Done>> trap_released;
    Duration delay{};
    Duration held_up{};  // By stalls and throttling, before it takes effect.
    bool reads_id = false;
    std::optional<Promise<Done>> stored;  // Set before that reading.
    size_t body_bytes = 0;
    Link* link = nullptr;
  };

  Request Admit(const Process& client, StoreOp op, const std::vector<std::string>& names,
                bool is_look = false);
  void MeetStallsAndThrottling(Request& request);
  template <typename T, typename Effect>
  Future<Result<T>> Submit(Request request, Effect effect);
  template <typename T, typename Effect>
  Task<> Serve(Request request, Effect effect, Promise<Result<T>> reply);
  Future<Done> Hold(Request& request);
  Future<Done> Travel(size_t bytes = 0);
  static Task<> Cross(Link& link, size_t bytes);

  Task<Status> Create(Request& request, const std::string& name, const Bytes& bytes, Lane lane);
  Task<Result<Copies>> Overwrite(Request& request, const std::string& name, const Bytes& bytes);
  Task<Status> Sync(Request& request, const std::string& name, size_t bytes);
  Task<Status> FindRoom(const Bytes& bytes);
  bool Gives(const std::string& name) const;
  Task<Result<bool>> Exists(const std::string& name);
  Task<Result<Bytes>> Get(const std::string& name, GetOptions options);
  bool GetResident(const Process& client, std::string_view name, uint64_t offset,
                   std::span<char> out);
  Timestamp Date() const;
  Task<Result<std::vector<ObjectInfo>>> List(const std::string& prefix, const NameRange& range);
  Task<Status> Delete(const std::vector<std::string>& names);

  World& world_;
  Process& process_;
  Random latencies_ = world_.Stream("store's latencies");
  Random faults_ = world_.Stream("store's faults");
  Random residence_ = world_.Stream("store's page cache");
  StoreConditions conditions_;
  std::map<std::string, Object, std::less<>> objects_;
  std::list<Deleted> deleted_;  // Oldest first.
  std::list<Trap*> traps_;
  std::set<std::string> cut_off_;
  std::set<std::string> unreadable_;
  std::set<std::string> found_unsynced_;
  std::set<std::string, std::less<>> hidden_;
  std::map<std::string, Duration> delays_;
  std::map<std::string, Link> links_;
  std::map<std::string, HedgeTimer> hedge_timers_;
  std::map<std::string, uint64_t> lapses_;
  std::map<std::string, uint64_t> setbacks_;
  uint64_t capacity_ = UINT64_MAX;
  bool stalled_ = false;
  Signal resumed_;
  uint64_t power_cuts_ = 0;
  std::array<uint64_t, 4> requests_{};
};

}  // namespace varve::sim
