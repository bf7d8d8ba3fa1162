#include "cache/copies/unit_tier.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "base/counter.h"
#include "base/hooks.h"
#include "base/limits.h"
#include "cache/pieces/fetch.h"

namespace varve {
namespace {

Counter disk_hits("cache_disk_hits", "Reads that this node's disk cache answered.");
Counter races("cache_races", "Gets from the store of what a late peer had been asked for.");

constexpr Duration kStockLookInterval = 50ms;
// For a home that waits for the store. It leaves a reader time to ask the store itself.
constexpr Duration kLongestHeadStart = kRequestTimeout - 1s;
constexpr Duration kTurnLookInterval = 50ms;

Task<> Pass(Future<PeerAnswer> answer, Promise<PeerAnswer> first) { first.Set(co_await answer); }

}  // namespace

UnitTier::UnitTier(Store& store, std::unique_ptr<UnitStore> units, uint64_t table_unit_bytes,
                   Peers& peers, const CopyTuning& tuning)
    : store_(store),
      units_(std::move(units)),
      table_unit_bytes_(table_unit_bytes),
      peers_(peers),
      tuning_(tuning) {
  peers_.ring().OnRangesMoved([this] {
    if (!ranges_moved_.exchange(true) && stocking_began_) peers_.Spawn(FollowRanges());
  });
}

Task<Result<Bytes>> UnitTier::Read(Piece piece) {
  std::vector<Bytes> found;
  bool missed = false;
  for (const UnitPart& part : PartsOf(piece, table_unit_bytes_)) {
    std::optional<Bytes> bytes = co_await units_->Read(part.unit, part.wanted, true);
    if (!bytes) {
      missed = true;
      CO_ASSIGN_OR_RETURN(bytes, co_await Fetch(part));
    }
    found.push_back(*std::move(bytes));
  }
  if (found.empty()) co_return co_await FetchPiece(store_, piece, Lane::kClient);
  if (!missed) disk_hits.Add();
  co_return Joined(found, piece.size);
}

bool UnitTier::ReadResident(const Piece& piece, char* out) {
  for (uint64_t done = 0; done < piece.size;) {
    const auto [unit, wanted] = TablePartAt(piece, piece.offset + done, table_unit_bytes_);
    if (!units_->ReadResident(unit, wanted, out + done)) return false;
    done += wanted.size;
  }
  disk_hits.Add();
  return true;
}

// The reader waits only for its own bytes. A copy of the unit follows.
Task<Result<Bytes>> UnitTier::Fetch(UnitPart part) {
  const bool table = part.unit.kind == ObjectKind::kTable;
  Placement placement = peers_.Place(part.unit);
  const Want want = table && settled() ? Want::kPieceSoon : Want::kPiece;
  // A home that fails leaves the ring, which gives the unit a new home. After two, ask the store.
  for (int homes = 0; homes < 2 && !placement.home; ++homes) {
    Future<PeerAnswer> answer = AskHome(placement, {want, part.piece()});
    if (table && EarnsCopy(part, placement)) copier_.Add({part.unit}, Copier::Need::kMissed);
    const PeerAnswer bytes =
        co_await RaceHome(placement, std::move(answer), part.piece(), Lane::kClient);
    if (bytes) {
      KeepIfHot(part.unit, *bytes);
      co_return *bytes;
    }
    const Placement asked = std::exchange(placement, peers_.Place(part.unit));
    if (!placement.home && placement.peer == asked.peer) break;
    REACHED("cache.next_home");
  }
  if (placement.home) co_return co_await home_.Fetch(part);
  REACHED("cache.home_gave_nothing");
  CO_ASSIGN_OR_RETURN(Bytes stored, co_await FetchPiece(store_, part.piece(), Lane::kClient));
  KeepIfHot(part.unit, stored);
  co_return stored;
}

// Stray reads touch all of another node's units now and then, and compaction soon replaces each. So
// such a unit is copied by chance, and mostly once it is read often.
bool UnitTier::EarnsCopy(const UnitPart& missed, const Placement& placement) const {
  if (!share_.Includes(placement)) return false;
  if (placement.owner != Placement::Owner::kOthers || share_.HoldsAll()) return true;
  return Executor::Current().Random() % missed.unit.size <
         tuning_.stray_copy_multiple * missed.wanted.size;
}

// Large values never all fit, so a node that is not its home keeps only one that is read often.
void UnitTier::KeepIfHot(const Piece& unit, const Bytes& bytes) {
  if (unit.kind == ObjectKind::kBlob && misses_.Repeats(unit)) units_->Add(unit, bytes);
}

// The leader does not ask a home that has been late. An answer that lost the race with the store
// would still cross the leader's link, which the writes need.
Future<PeerAnswer> UnitTier::AskHome(const Placement& home, Question question) {
  if (head_starts_.WasLate(home) && peers_.ring().spares_self()) {
    return Future<PeerAnswer>::Ready(std::nullopt);
  }
  return peers_.Ask(home, std::move(question));
}

Task<PeerAnswer> UnitTier::RaceHome(Placement home, Future<PeerAnswer> answer, Piece piece,
                                    Lane lane) {
  if (answer.ready()) co_return answer.Take();
  const Promise<PeerAnswer> first;
  const Instant began = Now();
  TaskScope racers;
  racers.Spawn(Pass(std::move(answer), first));
  racers.Spawn(GetAfterHeadStart(home, piece, lane, first));
  PeerAnswer bytes = co_await first.future();
  if (!bytes) head_starts_.DidWithout(home, piece.size, Elapsed(began, Now()));
  co_return bytes;
}

Task<> UnitTier::GetAfterHeadStart(Placement home, Piece piece, Lane lane,
                                   Promise<PeerAnswer> first) {
  const Instant began = Now();
  if (settled()) co_await Sleep(head_starts_.For(home, piece.size));
  if (!settled()) co_await GiveColdHeadStart(home, piece);
  REACHED("cache.store_raced_home");
  if (const Result<Bytes> bytes = co_await GetInTurn(piece, lane); bytes.ok()) {
    head_starts_.DidWithout(home, piece.size, Elapsed(began, Now()));
    first.Set(*bytes);
  }
}

// While all nodes fill their disks, a healthy home may take seconds. More gets would slow it.
Task<> UnitTier::GiveColdHeadStart(Placement home, Piece piece) {
  const Instant end =
      Now() + kLongestHeadStart / (head_starts_.WasLate(home) ? tuning_.late_shortening : 1);
  const Duration half = std::max<Duration>(head_starts_.For(home, piece.size) / 2, 1ms);
  for (Duration pause = half; Now() < end; pause *= 2) {
    co_await SleepUntil(std::min(Now() + pause, end));
    Future<PeerAnswer> lacked = peers_.Ask(home, {Want::kLacked, piece});
    co_await Sleep(half);
    if (!lacked.ready() || !lacked.Take()) break;
    REACHED("cache.home_awaits_store");
  }
}

Task<Result<Bytes>> UnitTier::GetInTurn(Piece piece, Lane lane) {
  while (!races_.TryBegin()) co_await Sleep(Jitter(kTurnLookInterval));
  races.Add();
  bool won = false;
  const absl::Cleanup end = [&, began = Now()] { races_.End(won, Elapsed(began, Now())); };
  const Result<Bytes> bytes = co_await FetchPiece(store_, piece, lane);
  won = bytes.ok();
  co_return bytes;
}

Task<Result<Bytes>> UnitTier::Peek(Piece piece, Lane lane) {
  const std::vector<UnitPart> parts = PartsOf(piece, table_unit_bytes_);
  TaskScope scope;
  std::vector<Future<PeerAnswer>> answers;
  answers.reserve(parts.size());
  for (const UnitPart& part : parts) answers.push_back(Start(scope, FindAnywhere(part, lane)));

  std::vector<Bytes> found;
  Piece rest = piece;
  for (const Future<PeerAnswer>& answer : answers) {
    const PeerAnswer bytes = co_await answer;
    if (!bytes) break;
    found.push_back(*bytes);
    rest.offset += bytes->size();
    rest.size -= bytes->size();
  }
  if (found.empty() || rest.size > 0) {
    CO_ASSIGN_OR_RETURN(Bytes stored, co_await FetchPiece(store_, rest, lane));
    found.push_back(std::move(stored));
  }
  co_return Joined(found, piece.size);
}

Task<PeerAnswer> UnitTier::FindAnywhere(UnitPart part, Lane lane) {
  if (std::optional<Bytes> bytes = co_await units_->Read(part.unit, part.wanted, false)) {
    disk_hits.Add();
    co_return bytes;
  }
  // The leader's compactions skip the peers. They ask for megabytes at once, and followers' writes
  // and probes would queue behind the answers.
  if (lane == Lane::kBulk && peers_.ring().spares_self()) co_return std::nullopt;
  const Placement placement = peers_.Place(part.unit);
  Future<PeerAnswer> answer = AskHome(placement, {Want::kHeld, part.piece()});
  co_return co_await RaceHome(placement, std::move(answer), part.piece(), lane);
}

void UnitTier::Discard(const Piece& piece) {
  for (const UnitPart& part : PartsOf(piece, table_unit_bytes_)) {
    units_->Discard(part.unit);
    std::ignore = peers_.Ask(peers_.Place(part.unit), {Want::kDiscard, part.piece()});
  }
}

Task<Result<Bytes>> UnitTier::Serve(Want want, Piece piece) {
  const bool fits = piece.kind == ObjectKind::kBlob || piece.size <= table_unit_bytes_;
  const std::vector<UnitPart> parts = PartsOf(fits ? piece : Piece(), table_unit_bytes_);
  if (parts.size() != 1) co_return Error{ErrorCode::kInvalid, "not within one unit"};
  const UnitPart& part = parts.front();
  const auto& [unit, wanted] = part;
  const Error nothing{ErrorCode::kUnavailable, {}};
  if (want == Want::kDiscard) {
    // Only a node that held the unit passes the request on, so it cannot go round for ever.
    if (units_->Contains(unit)) Discard(part.piece());
    co_return nothing;
  }
  if (want == Want::kLacked) co_return units_->Contains(unit) ? Result<Bytes>(nothing) : Bytes();
  // A cold home needs its link for the units that everyone waits for.
  if (want == Want::kUnit && home_.cold()) co_await Sleep(tuning_.cold_copy_delay);
  const bool reader = want == Want::kPiece || want == Want::kPieceSoon;
  const Instant deadline = Now() + tuning_.disk_serve_patience;
  auto held = units_->Read(unit, wanted, reader).OrAt(deadline, std::nullopt);
  if (std::optional<Bytes> bytes = co_await held) co_return *std::move(bytes);
  if (Now() >= deadline || (want == Want::kPieceSoon && home_.cold())) co_return nothing;
  if (reader) co_return co_await home_.ForPeer(part.piece(), home_.Fetch(part));
  if (want == Want::kUnit && unit.kind == ObjectKind::kTable) {
    co_return co_await home_.ForPeer(part.piece(), home_.Fill(part));
  }
  co_return nothing;
}

void UnitTier::Keep(const Piece& table, const Bytes& bytes) {
  for (const auto& [unit, whole] : PartsOf(table, table_unit_bytes_)) {
    const Placement placement = peers_.Place(unit);
    if (!share_.Includes(placement) && !share_.Stocks(placement)) continue;
    // A slice would keep the whole table in memory until the disk had written it.
    if (units_->Accepts(unit))
      units_->Add(unit, Bytes::Copy(bytes.view().substr(unit.offset, unit.size)));
  }
}

void UnitTier::PrefetchNew(ObjectId table, uint64_t size) {
  // A node that is far behind leaves the table until its pickup asks for it. That also bounds how
  // much a peer's announcements can queue here.
  if (size > tuning_.announced_bytes || copier_.backlog_bytes() > tuning_.announced_bytes) return;
  // Each unit takes memory in the queue, however small units are.
  constexpr uint64_t kMostUnits = 1024;
  if (size / table_unit_bytes_ > kMostUnits) return;
  copier_.Add(UnitsToKeep({{ObjectKind::kTable, table, size, 0, size}}), Copier::Need::kAnnounced);
}

Task<> UnitTier::Prefetch(std::vector<Piece> tables) {
  return copier_.BringAll(UnitsToKeep(tables));
}

void UnitTier::ExpectTables(const std::vector<Piece>& tables) {
  uint64_t bytes = 0;
  for (const Piece& table : tables) bytes += table.size;
  share_.SetTableBytes(bytes);
  CountOwnBytes(tables);
  if (bytes <= tuning_.cold_home_bytes) stocked_ = true;
  std::vector<Piece> replaced;
  for (const Piece& table : live_tables_.Replace(tables)) {
    for (const UnitPart& part : PartsOf(table, table_unit_bytes_)) replaced.push_back(part.unit);
  }
  if (!replaced.empty()) peers_.Spawn(DropLater(std::move(replaced)));
}

Task<> UnitTier::Stock() {
  co_await Sleep(tuning_.stock_after);
  CountOwnBytes(live_tables_.List());
  copier_.Add(UnitsToKeep(live_tables_.List()), Copier::Need::kStock);
  stocking_began_ = true;
  if (ranges_moved_) peers_.Spawn(FollowRanges());
  peers_.Spawn(NoteWhenStocked());
  co_await DropLater(std::move(inherited_));
}

void UnitTier::CountOwnBytes(const std::vector<Piece>& tables) {
  uint64_t bytes = 0;
  for (const Piece& table : tables) {
    if (peers_.Place(table).owner == Placement::Owner::kSelf) bytes += table.size;
  }
  share_.SetOwnBytes(bytes);
}

// Members come and go in bunches, so it first lets them settle.
Task<> UnitTier::FollowRanges() {
  co_await Sleep(tuning_.stock_after);
  ranges_moved_ = false;
  REACHED("cache.ranges_moved");
  CountOwnBytes(live_tables_.List());
  std::vector<Piece> lost;
  for (const Piece& table : live_tables_.List()) {
    for (const auto& [unit, whole] : PartsOf(table, table_unit_bytes_)) {
      if (units_->Contains(unit) && !HasPlace(unit)) lost.push_back(unit);
      if (!share_.Stocks(peers_.Place(unit))) copier_.Forget(unit);
    }
    copier_.Add(UnitsToKeep({table}), Copier::Need::kStock);
    co_await Yield();
  }
  if (lost.empty()) co_return;
  co_await DropLater(std::move(lost));
  // While the disk held both, it may have evicted some of what it had gained.
  for (const Piece& table : live_tables_.List()) {
    copier_.Add(UnitsToKeep({table}), Copier::Need::kStock);
    co_await Yield();
  }
}

bool UnitTier::HasPlace(const Piece& unit) const {
  const Placement placement = peers_.Place(unit);
  return placement.owner != Placement::Owner::kOthers || placement.home ||
         share_.Includes(placement);
}

bool UnitTier::LeavesToOthers(const Piece& table) const {
  return !share_.HoldsAll() && share_.owns_any() &&
         peers_.Place(table).owner == Placement::Owner::kOthers;
}

Task<> UnitTier::NoteWhenStocked() {
  // A leader that is no unit's home has only copies to wait for, which come as the homes fill.
  const auto lacks_copies = [this] {
    return peers_.ring().spares_self() && copier_.backlog_bytes() > tuning_.cold_home_bytes &&
           !share_.HoldsAHomesWorth();
  };
  while (home_.cold() || lacks_copies()) co_await Sleep(kStockLookInterval);
  stocked_ = true;
}

// Eviction alone would not do: replaced tables were read until just now, so it would keep them and
// drop the new ones.
Task<> UnitTier::DropLater(std::vector<Piece> units) {
  co_await Sleep(tuning_.drop_after);
  for (const Piece& unit : units) {
    if (unit.kind != ObjectKind::kTable) continue;
    if (live_tables_.Contains(unit.object) && HasPlace(unit)) continue;
    copier_.Forget(unit);
    units_->Discard(unit);
    co_await Yield();
  }
}

std::vector<Piece> UnitTier::UnitsToKeep(const std::vector<Piece>& tables) const {
  std::vector<Piece> units;
  for (const Piece& table : tables) {
    for (const auto& [unit, whole] : PartsOf(table, table_unit_bytes_)) {
      if (share_.Stocks(peers_.Place(unit))) units.push_back(unit);
    }
  }
  return units;
}

}  // namespace varve
