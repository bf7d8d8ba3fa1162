#include "sim/run/store_recorder.h"

#include "base/envelope.h"
#include "catalog/identity.h"
#include "log/record.h"
#include "store/object_id.h"

namespace varve::sim {
namespace {

// Covers the time to move the largest object of a run.
constexpr Duration kTransferSlack = 10ms;
// A watch reads the store's id this often, and gives a reading this long, on the fastest clock.
constexpr Duration kWatchInterval = 1s;
constexpr Duration kWatchPatience = 2970ms;

int64_t NumberIn(std::string_view name) {
  return static_cast<int64_t>(HexField(name, kEpochPrefix.size()).value_or(0));
}

void NotePanel(const Record& sent, WorldTime now, std::map<PanelId, Seating>& seatings) {
  if (sent.start() != nullptr) return;
  for (auto& [panel, seating] : seatings) {
    if (std::pair(panel.epoch, seating.last_slot) <
        std::pair(sent.position.epoch.number, sent.confirmed)) {
      seating.to = std::min(seating.to, now);
    }
  }
  if (!sent.panel) return;
  Seating& seating = seatings.try_emplace(sent.panel->id, Seating{.from = now}).first->second;
  seating.last_slot = std::max(seating.last_slot, sent.position.slot);
  seating.durable = sent.panel->durable.has_value();
  seating.members.clear();
  for (const Panel::Seat& seat : sent.panel->seats) seating.members.push_back(seat.name);
}

}  // namespace

class StoreRecorder::Tap : public Store {
 public:
  Tap(StoreRecorder& recorder, std::string node, std::unique_ptr<Store> store)
      : recorder_(recorder), node_(std::move(node)), store_(std::move(store)) {
    recorder_.Close(node_, "");
  }
  ~Tap() override {
    recorder_.history_.EndFreezes(node_, recorder_.now());
    recorder_.Open({Harm::kDown, node_, "", recorder_.now(), kForever});
  }

  Future<Status> Create(std::string name, Bytes bytes, Lane lane) override {
    return CreateInSteps(std::move(name), std::move(bytes), lane, {});
  }

  Future<Status> CreateInSteps(std::string name, Bytes bytes, Lane lane,
                               const Promise<Done>& stored) override {
    Candidacy* candidacy = recorder_.NoteRecord(node_, name, bytes);
    if (name.starts_with("manifests/")) recorder_.history_.manifests.emplace(name, recorder_.now());
    return recorder_.Follow({node_, name, recorder_.now(), {}, {}, candidacy},
                            store_->CreateInSteps(name, bytes, lane, stored));
  }

  Future<Status> CreateOnce(std::string name, Bytes bytes) override {
    Candidacy* candidacy = recorder_.NoteClaim(node_, name, bytes);
    return recorder_.Follow({node_, name, recorder_.now(), {}, {}, candidacy},
                            store_->CreateOnce(name, bytes));
  }

  Future<Result<Copies>> Overwrite(std::string name, Bytes bytes) override {
    return recorder_.Follow({node_, name, recorder_.now()}, store_->Overwrite(name, bytes));
  }

  Future<Result<bool>> Exists(std::string name, Lane lane) override {
    // No request waits for these, so their faults excuse nothing.
    const bool heals =
        lane == Lane::kBulk && (name.starts_with(kLatchPrefix) || name.starts_with(kEpochPrefix));
    if (heals) return store_->Exists(std::move(name), lane);
    return recorder_.Follow(
        {node_, name, recorder_.now(), recorder_.deployment_.store().Read(name)},
        store_->Exists(name, lane));
  }

  Future<Result<Bytes>> Get(std::string name, GetOptions options) override {
    return recorder_.Follow(
        {node_, name, recorder_.now(), recorder_.deployment_.store().Read(name), options},
        store_->Get(name, options));
  }

  // It takes no time, and wrong bytes only lead to a get, so it excuses nothing.
  bool GetResident(std::string_view name, uint64_t offset, std::span<char> out) override {
    return store_->GetResident(name, offset, out);
  }

  Future<Result<std::vector<ObjectInfo>>> List(std::string prefix, NameRange range,
                                               Lane lane) override {
    return recorder_.Follow({node_, prefix, recorder_.now()}, store_->List(prefix, range, lane));
  }

  // Requests wait only for the deletes that give the log room, so others' faults excuse nothing.
  Future<Status> Delete(std::vector<std::string> names) override {
    if (names.empty() || !names.front().starts_with("reserve/"))
      return store_->Delete(std::move(names));
    return recorder_.Follow({node_, names.front(), recorder_.now()}, store_->Delete(names));
  }

  uint64_t lapses() const override { return store_->lapses(); }
  uint64_t setbacks() const override { return store_->setbacks(); }
  bool may_misplace() const override { return store_->may_misplace(); }
  bool has_exact_date() const override { return store_->has_exact_date(); }
  bool may_round_dates_up() const override { return store_->may_round_dates_up(); }
  std::optional<Timestamp> date() const override { return store_->date(); }

 private:
  StoreRecorder& recorder_;
  std::string node_;
  std::unique_ptr<Store> store_;
};

// No client waits for a watch's requests, so their faults are kept apart from the node's.
class StoreRecorder::WatchTap : public Store {
 public:
  WatchTap(StoreRecorder& recorder, std::string node, std::unique_ptr<Store> store)
      : recorder_(recorder), node_(std::move(node)), store_(std::move(store)) {}

  Future<Result<Bytes>> Get(std::string name, GetOptions options) override {
    if (name == kIdentityName) {
      *reading_ = {.doubted_from = recorder_.now() + (reading_->failed ? 0s : kWatchPatience)};
    }
    return Follow({node_, name, recorder_.now(), recorder_.deployment_.store().Read(name), options},
                  store_->Get(name, options));
  }

  Future<Result<std::vector<ObjectInfo>>> List(std::string prefix, NameRange range,
                                               Lane lane) override {
    return Follow({node_, prefix, recorder_.now()}, store_->List(prefix, range, lane));
  }

  Future<Status> Create(std::string name, Bytes bytes, Lane lane) override {
    return store_->Create(std::move(name), std::move(bytes), lane);
  }

  Future<Status> CreateOnce(std::string name, Bytes bytes) override {
    return store_->CreateOnce(std::move(name), std::move(bytes));
  }

  Future<Result<Copies>> Overwrite(std::string name, Bytes bytes) override {
    return store_->Overwrite(std::move(name), std::move(bytes));
  }

  Future<Result<bool>> Exists(std::string name, Lane lane) override {
    return Follow({node_, name, recorder_.now(), recorder_.deployment_.store().Read(name)},
                  store_->Exists(name, lane));
  }

  Future<Status> Delete(std::vector<std::string> names) override {
    return store_->Delete(std::move(names));
  }

  bool may_misplace() const override { return store_->may_misplace(); }

 private:
  template <typename T>
  Future<Result<T>> Follow(Request request, Future<Result<T>> answer) {
    const Executor::Enter enter(recorder_.deployment_.outside().executor());
    return Start(recorder_.requests_,
                 recorder_.NoteWatchAnswer(std::move(request), reading_, std::move(answer)));
  }

  std::shared_ptr<Reading> reading_ = std::make_shared<Reading>();
  StoreRecorder& recorder_;
  std::string node_;
  std::unique_ptr<Store> store_;
};

std::unique_ptr<Store> StoreRecorder::Watch(const Process& process, TappedStore::User user,
                                            std::unique_ptr<Store> store) {
  if (user == TappedStore::User::kWatch) {
    return std::make_unique<WatchTap>(*this, process.name(), std::move(store));
  }
  return std::make_unique<Tap>(*this, process.name(), std::move(store));
}

bool StoreRecorder::IsAsking(const std::string& node) const {
  const auto asked = asked_at_.find(node);
  return asked != asked_at_.end() &&
         now() - asked->second <= plan_.store.most_latency + kTransferSlack;
}

template <typename T>
Future<Result<T>> StoreRecorder::Follow(Request request, Future<Result<T>> answer) {
  asked_at_[request.node] = now();
  Close(request.node, request.name);
  // The node may be paused or dead when the answer comes.
  const Executor::Enter enter(deployment_.outside().executor());
  return Start(requests_, NoteAnswer(std::move(request), std::move(answer)));
}

template <typename T>
Task<Result<T>> StoreRecorder::NoteAnswer(Request request, Future<Result<T>> answer) {
  const auto& [node, name, sent, object, options, candidacy] = request;
  // The run may end first.
  const auto slow = history_.troubles.insert(history_.troubles.end(),
                                             {Harm::kStoreSlow, node, name, sent, kForever});
  Result<T> result = co_await answer;
  slow->to = now();
  if (!WasSlow(request)) history_.troubles.erase(slow);
  if (HasFailed(request, result) && !result.Is(ErrorCode::kExists)) {
    Open({Harm::kStoreFailed, node, name, sent, now() + kLongestRetryPause});
  }
  if (result.Is(ErrorCode::kNotFound) &&
      (name.starts_with("tables/") || name.starts_with("blobs/"))) {
    history_.troubles.push_back({Harm::kDataGone, node, name, sent, now()});
  }
  if (candidacy != nullptr && (result.ok() || deployment_.store().Read(name))) {
    candidacy->records.push_back(sent);
  }
  if constexpr (std::is_same_v<T, Bytes>) {
    if (result.ok()) NoteBytes(request, *result);
  }
  co_return result;
}

template <typename T>
Task<Result<T>> StoreRecorder::NoteWatchAnswer(Request request, std::shared_ptr<Reading> reading,
                                               Future<Result<T>> answer) {
  Result<T> result = co_await answer;
  bool failed = HasFailed(request, result);
  if constexpr (std::is_same_v<T, Bytes>) failed |= result.ok() && IsGarbled(request, *result);
  if (failed) *reading = {.doubted_from = std::min(reading->doubted_from, now()), .failed = true};
  if (reading->failed || (WasSlow(request) && now() > reading->doubted_from)) {
    history_.troubles.push_back({Harm::kWatchFailed, request.node, "",
                                 std::max(request.sent, reading->doubted_from),
                                 now() + (reading->failed ? kWatchInterval : 0s)});
  }
  co_return result;
}

template <typename T>
bool StoreRecorder::HasFailed(const Request& request, const Result<T>& result) const {
  bool missing = result.Is(ErrorCode::kNotFound);
  if constexpr (std::is_same_v<T, bool>) missing = result.ok() && !*result;
  if (!missing) return !result.ok();
  return request.object && deployment_.store().Read(request.name);
}

bool StoreRecorder::WasSlow(const Request& request) const {
  return now() - request.sent > plan_.store.most_latency + kTransferSlack;
}

bool StoreRecorder::IsGarbled(const Request& get, const Bytes& bytes) const {
  if (get.options.changes) return !Unseal<uint64_t>(deployment_.cluster_id(), get.name, bytes).ok();
  // A stamp says the same thing twice.
  if (get.options.stamp && plan_.store.may_misplace) {
    return bytes.view() != fmt::format("{0},{0}", bytes.view().substr(0, bytes.size() / 2));
  }
  const std::optional<Bytes> object = get.object ? get.object : deployment_.store().Read(get.name);
  return object &&
         bytes != object->Slice(std::min(get.options.offset, object->size()), get.options.size);
}

void StoreRecorder::NoteBytes(const Request& get, const Bytes& bytes) {
  if (get.options.lane == Lane::kLog || get.options.lane == Lane::kClient) {
    history_.troubles.push_back({Harm::kFetching, get.node, get.name, get.sent, now()});
  }
  if (IsGarbled(get, bytes)) {
    Open({Harm::kGarbled, get.node, get.name, get.sent, now() + kLongestRetryPause});
    // A follower reads a damaged root again at once, but the log only after its pause.
    if (get.name.starts_with("roots/")) open_.erase({get.node, get.name});
  }
}

Candidacy* StoreRecorder::NoteClaim(const std::string& node, const std::string& name,
                                    const Bytes& object) {
  const ClusterId cluster = deployment_.cluster_id();
  Candidacy& candidacy = history_.candidacies[*Unseal<uint64_t>(cluster, name, object)];
  candidacy.node = node;
  candidacy.epoch = NumberIn(name);
  candidacy.tries.push_back(now());
  std::tie(candidacy.last_record, candidacy.handed_over) = last_sent_[candidacy.epoch - 1];
  last_sent_.try_emplace(candidacy.epoch, now(), false);
  // Of a number that nobody started, the claim that stands is the one that was waited for.
  const std::string earlier = ClaimName(cluster, candidacy.epoch - 1);
  if (const std::optional<Bytes> claim = deployment_.store().Read(earlier)) {
    const auto has_won = [&](const auto& each) {
      return each.second.epoch == candidacy.epoch - 1 && each.second.won;
    };
    if (std::ranges::none_of(history_.candidacies, has_won)) {
      history_.candidacies[*Unseal<uint64_t>(cluster, earlier, *claim)].won = true;
    }
  }
  return &candidacy;
}

Candidacy* StoreRecorder::NoteRecord(const std::string& node, const std::string& name,
                                     const Bytes& object) {
  const ClusterId cluster = deployment_.cluster_id();
  const std::optional<LogPosition> parsed = ParseRecordName(name);
  if (!parsed && name != StartName(cluster, NumberIn(name))) return nullptr;
  const Result<Record> record = parsed ? UnsealRecord(cluster, *parsed, object)
                                       : UnsealStart(cluster, NumberIn(name), object);
  NotePanel(*record, now(), history_.seatings);
  const LogPosition* const position = &record->position;
  const LogPosition next = record->next();
  Candidacy& candidacy = history_.candidacies[position->epoch.nonce];
  const std::pair sent(now(), record->handover.has_value());
  if (sent_.try_emplace({next.epoch.nonce, next.slot}, sent).second) {
    last_sent_[candidacy.epoch] = sent;
  }
  if (record->start() != nullptr) {
    for (auto& [nonce, rival] : history_.candidacies) {
      if (rival.epoch == candidacy.epoch) rival.won = &rival == &candidacy;
    }
    candidacy.tries.push_back(now());
  }
  const auto* part = std::get_if<BatchPart>(&record->body);
  if (part == nullptr) return &candidacy;
  if (!part->last) continued_.emplace(next.epoch.nonce, next.slot);
  if (!part->last || continued_.contains({position->epoch.nonce, position->slot})) {
    // The next part may wait for this one's confirmation.
    history_.troubles.push_back(
        {Harm::kSplitting, node, name, now(), now() + plan_.store.most_latency});
  }
  return &candidacy;
}

void StoreRecorder::Open(Trouble trouble) {
  Close(trouble.node, trouble.subject);
  Trouble& noted = history_.troubles.emplace_back(std::move(trouble));
  open_[{noted.node, noted.subject}] = &noted;
}

void StoreRecorder::Close(const std::string& node, const std::string& subject) {
  if (const auto open = open_.extract({node, subject})) {
    open.mapped()->to = std::min(open.mapped()->to, now());
  }
}

}  // namespace varve::sim
