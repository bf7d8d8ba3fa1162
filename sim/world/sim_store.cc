#include "sim/world/sim_store.h"

#include <algorithm>

#include "base/envelope.h"
#include "store/delays.h"
#include "store/line_gauge.h"

namespace varve::sim {
namespace {

// A power cut can undo a delete for this long.
constexpr Duration kDeleteSyncDelay = 30s;

Error Unavailable() { return {ErrorCode::kUnavailable, "the simulated store did not answer"}; }

uint64_t Footprint(const Bytes& object) {
  constexpr uint64_t kBlockBytes = 4 * kKiB;
  return (object.size() + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

Bytes Flipped(const Bytes& bytes, size_t offset) {
  std::string flipped(bytes.view());
  flipped.at(offset) ^= 1;
  return Bytes(std::move(flipped));
}

}  // namespace

class SimStore::Client : public Store {
 public:
  Client(SimStore& store, Process& process) : store_(store), process_(process) { LearnDate(); }

  Future<Status> Create(std::string name, Bytes bytes, Lane lane) override {
    return CreateInSteps(std::move(name), std::move(bytes), lane, {});
  }

  Future<Status> CreateInSteps(std::string name, Bytes bytes, Lane lane,
                               const Promise<Done>& stored) override {
    return SendCreate(name, bytes, lane, stored, /*once=*/false);
  }

  Future<Status> CreateOnce(std::string name, Bytes bytes) override {
    return SendCreate(name, bytes, Lane::kLog, {}, /*once=*/true);
  }

  Future<Result<Copies>> Overwrite(std::string name, Bytes bytes) override {
    store_.world_.Note(Checksum(bytes.view()));
    Request admitted = store_.Admit(process_, StoreOp::kCreate, {name});
    admitted.body_bytes = bytes.size();
    return store_.Submit<Copies>(std::move(admitted),
                                 [&store = store_, name, bytes](Request& request) {
                                   return store.Overwrite(request, name, bytes);
                                 });
  }

  Future<Result<bool>> Exists(std::string name, Lane /*lane*/) override {
    LearnDate();
    return store_.Submit<bool>(store_.Admit(process_, StoreOp::kGet, {name}, /*is_look=*/true),
                               [&store = store_, name](Request&) { return store.Exists(name); });
  }

  Future<Result<Bytes>> Get(std::string name, GetOptions options) override {
    if (store_.conditions_.gets_at_once == 0 || options.lane != Lane::kClient) {
      return SendGet(name, options);
    }
    return Start(Executor::Current().tasks(), GetInTurn(std::move(name), options));
  }

  StoreLine client_line() const override { return line_.Read(); }

  bool GetResident(std::string_view name, uint64_t offset, std::span<char> out) override {
    return store_.GetResident(process_, name, offset, out);
  }

  Future<Result<std::vector<ObjectInfo>>> List(std::string prefix, NameRange range,
                                               Lane /*lane*/) override {
    return store_.Submit<std::vector<ObjectInfo>>(
        store_.Admit(process_, StoreOp::kList, {prefix}),
        [&store = store_, prefix, range](Request&) { return store.List(prefix, range); });
  }

  Future<Status> Delete(std::vector<std::string> names) override {
    return store_.Submit<Done>(store_.Admit(process_, StoreOp::kDelete, names),
                               [&store = store_, names](Request&) { return store.Delete(names); });
  }

  uint64_t lapses() const override { return store_.lapses_[process_.name()]; }
  uint64_t setbacks() const override { return store_.setbacks_[process_.name()]; }
  bool may_misplace() const override { return store_.conditions_.may_misplace; }
  bool has_exact_date() const override { return store_.conditions_.dates == StoreDates::kExact; }
  bool may_round_dates_up() const override {
    return store_.conditions_.dates == StoreDates::kRoundedUp;
  }
  std::optional<Timestamp> date() const override { return date_at_zero_ + Uptime(); }

 private:
  Future<Result<Bytes>> SendGet(const std::string& name, GetOptions options) {
    return store_.Submit<Bytes>(
        store_.Admit(process_, StoreOp::kGet, {name}),
        [&store = store_, name, options](Request&) { return store.Get(name, options); });
  }

  Task<Result<Bytes>> GetInTurn(std::string name, GetOptions options) {
    const size_t at_once = store_.conditions_.gets_at_once;
    line_.Join();
    if (gets_++ >= at_once) co_await turns_.emplace_back().future();
    const Instant began = Now();
    Result<Bytes> bytes = co_await SendGet(name, options);
    line_.OnAnswer(Now(), Elapsed(began, Now()), at_once);
    line_.Leave();
    if (--gets_ >= at_once) {
      turns_.front().Set({});
      turns_.pop_front();
    }
    co_return bytes;
  }

  Future<Status> SendCreate(const std::string& name, const Bytes& bytes, Lane lane,
                            const Promise<Done>& stored, bool once) {
    store_.world_.Note(Checksum(bytes.view()));
    LearnDate();
    Request admitted = store_.Admit(process_, StoreOp::kCreate, {name});
    if (once && admitted.fate == Fate::kLandTwice) admitted.fate = Fate::kNormal;
    admitted.reads_id = may_misplace();
    admitted.stored = stored;
    admitted.body_bytes = bytes.size();
    return store_.Submit<Done>(std::move(admitted),
                               [&store = store_, name, bytes, lane](Request& request) {
                                 return store.Create(request, name, bytes, lane);
                               });
  }

  // Like a real store's, the date is carried forward on the client's monotonic clock.
  void LearnDate() { date_at_zero_ = store_.Date() - Uptime(); }
  Duration Uptime() const { return Elapsed({}, process_.Now()); }

  SimStore& store_;
  Process& process_;
  Timestamp date_at_zero_;
  LineGauge line_{1};
  size_t gets_ = 0;
  std::list<Promise<Done>> turns_;
};

SimStore::Trap::Trap(SimStore& store, StoreFilter filter, Fate fate)
    : store_(store), filter_(std::move(filter)), fate_(fate) {
  store_.traps_.push_back(this);
}

bool SimStore::Trap::Catches(const Process& client, StoreOp op, std::string_view name) const {
  return (filter_.whole_name ? name == filter_.prefix : name.starts_with(filter_.prefix)) &&
         filter_.op.value_or(op) == op &&
         (filter_.process.empty() || filter_.process == client.name()) &&
         caught_.size() < filter_.limit;
}

void SimStore::Trap::Release() {
  store_.traps_.remove(this);
  released_.Notify();
}

SimStore::SimStore(World& world) : world_(world), process_(world.AddProcess("store")) {}

SimStore::~SimStore() { process_.Crash(); }

std::unique_ptr<Store> SimStore::Connect(Process& client) {
  return std::make_unique<Client>(*this, client);
}

SimStore::Request SimStore::Admit(const Process& client, StoreOp op,
                                  const std::vector<std::string>& names, bool is_look) {
  ++requests_[static_cast<size_t>(op)];
  if (!client.alive() || cut_off_.contains(client.name())) return {&client, Fate::kFail};
  for (Trap* trap : traps_) {
    const auto name = std::ranges::find_if(
        names, [&](const std::string& each) { return trap->Catches(client, op, each); });
    if (name == names.end() || (is_look && !trap->filter_.with_looks)) continue;
    trap->caught_.push_back(*name);
    return {&client, trap->fate_, trap->released_.Wait()};
  }
  if (!faults_.Chance(conditions_.fault_rate)) return {&client};
  return {&client, faults_.OneOf({Fate::kFail, Fate::kLoseReply, Fate::kLandLate, Fate::kLandTwice,
                                  Fate::kHold, Fate::kHoldSync, Fate::kHoldReply})};
}

void SimStore::MeetStallsAndThrottling(Request& request) {
  constexpr int kAttempts = 4;
  const Duration usual = conditions_.most_latency;
  if (conditions_.stalled_share > 0) {
    const auto draw = [&] {
      return usual + (faults_.Chance(conditions_.stalled_share) ? faults_.Between(1s, 10s) : 0s);
    };
    request.held_up = HedgedDelay(hedge_timers_[request.client->name()], draw) - usual;
  }
  if (conditions_.throttled_share == 0) return;
  for (int failed = 0; faults_.Chance(conditions_.throttled_share);) {
    ++setbacks_[request.client->name()];
    if (++failed == kAttempts) {
      request.fate = Fate::kFail;
      ++lapses_[request.client->name()];
      return;
    }
    request.held_up += usual + 10ms * (1 << failed);
  }
}

template <typename T, typename Effect>
Future<Result<T>> SimStore::Submit(Request request, Effect effect) {
  const Executor::Enter enter(process_.executor());
  const Promise<Result<T>> reply;
  MeetStallsAndThrottling(request);
  if (const auto slow = delays_.find(request.client->name()); slow != delays_.end()) {
    request.delay = slow->second / 2;
  }
  if (const auto narrow = links_.find(request.client->name()); narrow != links_.end()) {
    request.link = &narrow->second;
  }
  process_.executor().tasks().Spawn(Serve<T>(std::move(request), std::move(effect), reply));
  return reply.future();
}

template <typename T, typename Effect>
Task<> SimStore::Serve(Request request, Effect effect, Promise<Result<T>> reply) {
  const Fate fate = request.fate;
  co_await Travel();
  if (request.held_up > 0s) co_await Sleep(request.held_up);
  if (request.delay > 0s) co_await Sleep(request.delay);
  if (request.link != nullptr) co_await Cross(*request.link, request.body_bytes);
  while (stalled_) co_await resumed_.Wait();
  if (fate == Fate::kFail || fate == Fate::kLandLate) reply.Set(Unavailable());
  if (fate == Fate::kFail) co_return;
  if (fate == Fate::kLandLate || fate == Fate::kHold) co_await Hold(request);
  Result<T> result = co_await effect(request);
  if constexpr (std::is_same_v<T, Bytes>) {
    if (request.link != nullptr && result.ok()) co_await Cross(*request.link, result->size());
    if (fate == Fate::kGarble && result.ok() && !result->empty()) {
      result = Flipped(*result, faults_.Below(result->size()));
    }
  }
  if (request.reads_id) {
    co_await Sleep(request.delay);
    if (result.ok() && fate != Fate::kLandLate && fate != Fate::kLoseReply) request.stored->Set({});
    co_await Travel();
    co_await Sleep(request.delay);
    co_await Travel();
  }
  if (fate == Fate::kHoldReply) co_await Hold(request);
  if (request.delay > 0s) co_await Sleep(request.delay);
  reply.Set(fate == Fate::kLoseReply ? Result<T>(Unavailable()) : std::move(result));
  if (fate != Fate::kLandTwice) co_return;
  co_await Hold(request);
  std::ignore = co_await effect(request);
}

Future<Done> SimStore::Hold(Request& request) {
  if (request.trap_released) return std::move(*request.trap_released);
  return Sleep(faults_.Spread(1ms, conditions_.longest_hold));
}

Future<Done> SimStore::Travel(size_t bytes) {
  return Sleep(latencies_.Between(conditions_.least_latency, conditions_.most_latency) / 2 +
               Duration(bytes * 1'000'000 / conditions_.bytes_per_second));
}

// Requests take turns, as connections do, so those that begin together end together.
Task<> SimStore::Cross(Link& link, size_t bytes) {
  while (bytes > 0) {
    const size_t turn = std::min<size_t>(bytes, 16 * kKiB);
    bytes -= turn;
    link.free_at =
        std::max(link.free_at, Now()) + Duration(turn * 1'000'000 / link.bytes_per_second);
    co_await Sleep(Elapsed(Now(), link.free_at));
  }
}

Task<Status> SimStore::Create(Request& request, const std::string& name, const Bytes& bytes,
                              Lane lane) {
  if (lane == Lane::kBulk && conditions_.bulk_delay > 0s) co_await Sleep(conditions_.bulk_delay);
  CO_RETURN_IF_ERROR(co_await FindRoom(bytes));
  const auto [object, is_new] = objects_.try_emplace(
      name, Object{.bytes = bytes, .modified = Date(), .power_cuts = power_cuts_});
  const bool was_hidden = hidden_.erase(name) > 0;
  if (!is_new &&
      (was_hidden || (conditions_.replace_rate > 0 && faults_.Chance(conditions_.replace_rate)))) {
    object->second.bytes = bytes;
  } else if (!is_new) {
    if (!conditions_.may_misplace) co_await Travel();
    if (conditions_.may_misplace) CO_RETURN_IF_ERROR(co_await Sync(request, name, 0));
    co_return MakeError(ErrorCode::kExists, "{} exists", name);
  }
  co_return co_await Sync(request, name, bytes.size());
}

Task<Result<Copies>> SimStore::Overwrite(Request& request, const std::string& name,
                                         const Bytes& bytes) {
  CO_RETURN_IF_ERROR(co_await FindRoom(bytes));
  hidden_.erase(name);
  Object& object = objects_[name];
  if (object.bytes != bytes) {
    object = {
        .bytes = bytes, .modified = Date(), .before = object.synced ? object.bytes : object.before};
  }
  CO_RETURN_IF_ERROR(co_await Sync(request, name, bytes.size()));
  co_return request.fate == Fate::kLandTwice ? Copies::kSeveral : Copies::kOne;
}

Task<Status> SimStore::FindRoom(const Bytes& bytes) {
  if (conditions_.full) co_return Error{ErrorCode::kUnavailable, "the simulated store is full"};
  if (capacity_ == UINT64_MAX || UsedBytes() + Footprint(bytes) <= capacity_) co_return kOk;
  co_await Travel();
  co_return Error{ErrorCode::kFull, "the simulated store has no room"};
}

bool SimStore::Gives(const std::string& name) const {
  return !unreadable_.contains(name) && !hidden_.contains(name);
}

Task<Status> SimStore::Sync(Request& request, const std::string& name, size_t bytes) {
  const uint64_t power_cuts = power_cuts_;
  std::set<std::string> names = found_unsynced_;
  names.insert(name);
  co_await Travel(bytes);
  if (request.fate == Fate::kHoldSync) co_await Hold(request);
  if (power_cuts != power_cuts_ || !request.client->alive()) co_return Unavailable();
  for (const std::string& each : names) {
    if (const auto found = objects_.find(each); found != objects_.end())
      found->second.synced = true;
    found_unsynced_.erase(each);
  }
  co_return kOk;
}

Task<Result<bool>> SimStore::Exists(const std::string& name) {
  const bool exists = objects_.contains(name) && !hidden_.contains(name);
  co_await Travel();
  co_return exists;
}

Timestamp SimStore::Date() const {
  const Timestamp date = process_.WallTime();
  const Timestamp second = date - Duration(date.value) % 1s;
  if (conditions_.dates == StoreDates::kRoundedUp) return second + 1s;
  return conditions_.dates == StoreDates::kWholeSeconds ? second : date;
}

Task<Result<Bytes>> SimStore::Get(const std::string& name, GetOptions options) {
  const auto found = objects_.find(name);
  if (found == objects_.end() || !Gives(name)) {
    co_await Travel();
    co_return MakeError(ErrorCode::kNotFound, "{} is missing from the store", name);
  }
  Object& object = found->second;
  Bytes part = object.bytes.Slice(std::min(options.offset, object.bytes.size()), options.size);
  if (conditions_.may_misplace) {
    if (options.durable && !object.synced) found_unsynced_.insert(name);
    if (options.stamp) part = Bytes(fmt::format("{0},{0}", object.power_cuts));
  } else {
    object.synced |= options.durable;
  }
  co_await Travel(part.size());
  co_return part;
}

// Any other trouble is left for the get that follows. Its own fault is to flip a bit.
bool SimStore::GetResident(const Process& client, std::string_view name, uint64_t offset,
                           std::span<char> out) {
  const auto catches = [&](const Trap* trap) { return trap->Catches(client, StoreOp::kGet, name); };
  const auto found = objects_.find(name);
  if (conditions_.resident_share == 0 || stalled_ || cut_off_.contains(client.name()) ||
      std::ranges::any_of(traps_, catches) || found == objects_.end() || hidden_.contains(name) ||
      offset + out.size() > found->second.bytes.size() ||
      !residence_.Chance(conditions_.resident_share)) {
    return false;
  }
  ++requests_[static_cast<size_t>(StoreOp::kGet)];
  found->second.bytes.view().copy(out.data(), out.size(), offset);
  if (residence_.Chance(conditions_.fault_rate)) out[residence_.Below(out.size())] ^= 1;
  return true;
}

Task<Result<std::vector<ObjectInfo>>> SimStore::List(const std::string& prefix,
                                                     const NameRange& range) {
  if (conditions_.list_delay > 0s) co_await Sleep(conditions_.list_delay);
  std::vector<ObjectInfo> listed;
  for (auto it = objects_.lower_bound(std::max(prefix, range.after));
       it != objects_.end() && it->first.starts_with(prefix); ++it) {
    if (range.Contains(it->first) && Gives(it->first))
      listed.push_back({it->first, it->second.bytes.size(), it->second.modified});
  }
  co_await Travel();
  co_return listed;
}

Task<Status> SimStore::Delete(const std::vector<std::string>& names) {
  while (!deleted_.empty() && deleted_.front().when + kDeleteSyncDelay < world_.now()) {
    deleted_.pop_front();
  }
  for (const std::string& name : names) {
    auto found = objects_.extract(name);
    if (found) deleted_.push_back({world_.now(), name, std::move(found.mapped())});
  }
  co_await Travel();
  co_return kOk;
}

void SimStore::SetStalled(bool stalled) {
  stalled_ = stalled;
  resumed_.Notify();
}

void SimStore::SetCutOff(const std::string& process, bool cut_off) {
  if (cut_off) {
    cut_off_.insert(process);
  } else {
    cut_off_.erase(process);
  }
}

void SimStore::SetUnreadable(const std::string& name, bool unreadable) {
  if (unreadable) {
    unreadable_.insert(name);
  } else {
    unreadable_.erase(name);
  }
}

void SimStore::CutPower(double loss) {
  ++power_cuts_;
  found_unsynced_.clear();
  for (auto& [name, object] : objects_) {
    if (!object.synced && object.before && faults_.Chance(loss / 2)) {
      object = {.bytes = *object.before, .synced = true, .modified = object.modified};
    }
  }
  std::erase_if(objects_,
                [&](const auto& object) { return !object.second.synced && faults_.Chance(loss); });
  for (Deleted& deleted : std::exchange(deleted_, {})) {
    if (deleted.when + kDeleteSyncDelay >= world_.now() && faults_.Chance(loss)) {
      objects_.try_emplace(std::move(deleted.name), std::move(deleted.object));
    }
  }
  for (auto& [name, object] : objects_) object.synced = true;
}

std::vector<std::string> SimStore::Names(std::string_view prefix) const {
  std::vector<std::string> names;
  for (auto it = objects_.lower_bound(prefix);
       it != objects_.end() && it->first.starts_with(prefix); ++it) {
    names.push_back(it->first);
  }
  return names;
}

std::optional<Bytes> SimStore::Read(const std::string& name) const {
  const auto found = objects_.find(name);
  if (found == objects_.end()) return std::nullopt;
  return found->second.bytes;
}

void SimStore::Write(const std::string& name, Bytes bytes) {
  objects_[name] = {std::move(bytes), true};
}

void SimStore::FlipBit(const std::string& name, size_t offset) {
  Write(name, Flipped(objects_.at(name).bytes, offset));
}

uint64_t SimStore::UsedBytes() const {
  uint64_t used = 0;
  for (const auto& [name, object] : objects_) used += Footprint(object.bytes);
  return used;
}

uint64_t SimStore::TotalBytes(std::string_view prefix) const {
  uint64_t total = 0;
  for (const std::string& name : Names(prefix)) total += objects_.at(name).bytes.size();
  return total;
}

}  // namespace varve::sim
