#include "session/session.h"

#include <list>
#include <memory>

#include <absl/cleanup/cleanup.h>
#include <xxhash.h>

#include "base/codec.h"
#include "base/hooks.h"
#include "base/turn_meter.h"
#include "cluster/context/context.h"

namespace varve {
namespace {

constexpr size_t kGetsInFlight = 64;
// Limits on the reads of a pipeline that are fetched side by side.
constexpr uint64_t kTogetherBytes = 1 * kMiB;
constexpr Duration kTogetherPatience = 1s;
constexpr Duration kCheckpointPatience = 10min;
constexpr Duration kHandoverPatience = 15s;

template <typename T>
Task<Result<T>> NotTried() {
  co_return Error{ErrorCode::kUnavailable,
                  "the reads before it on this connection waited in vain for the store, so this "
                  "one was not tried"};
}

Error Lagging(Duration waited, const View& view) {
  const std::string why =
      waited > 0s ? fmt::format("could not catch up within {} ms", waited / 1ms)
                  : "is behind, and the reads before this one on its connection waited in vain";
  return MakeError(ErrorCode::kLagging,
                   "this node {}; it has applied timestamp {}. Try another node", why,
                   view.applied_ts());
}

// Fails unless memory has at least the first `least` keys.
Task<Result<Entries>> GetAtHand(const Snapshot& snapshot, std::span<const std::string> keys,
                                ValueRange part, size_t least) {
  Entries result{snapshot.ts()};
  while (result.entries.size() < least) {
    if (snapshot.GetFromMemory(keys.subspan(result.entries.size()), part, result.entries) == 0) {
      co_return co_await NotTried<Entries>();
    }
    CO_RETURN_IF_ERROR(snapshot.Charge());
  }
  co_return result;
}

Task<Result<Entries>> GetWithOthers(Gateway& gateway, const Snapshot& snapshot,
                                    std::string_view key) {
  Search search = snapshot.NewSearch(key);
  co_await gateway.AdvanceWithOthers(search);
  Entries result{snapshot.ts()};
  CO_ASSIGN_OR_RETURN(result.entries.emplace_back(), co_await snapshot.Get(std::move(search)));
  co_return result;
}

Task<Result<Entries>> GetAll(const Snapshot& snapshot, std::span<const std::string> keys,
                             ValueRange part, ReadBudget::Reservation& reservation) {
  Entries result{snapshot.ts()};
  result.entries.reserve(keys.size());
  size_t most_gets = 0;
  const absl::Cleanup refund = [&] { reservation.Refund(most_gets * ReadBudget::kLookupBytes); };
  TaskScope scope;
  std::list<Future<Result<Entry>>> gets;
  TurnMeter turn;
  for (size_t bytes = 0, taken = 0; !keys.empty() || !gets.empty();) {
    if (gets.empty() && snapshot.GetFromMemory(keys, part, result.entries) > 0) {
      keys = keys.subspan(result.entries.size() - taken);
    } else if (!keys.empty() && gets.size() < kGetsInFlight &&
               (gets.empty() || !gets.front().ready())) {
      if (gets.size() == most_gets) {
        ++most_gets;
        CO_RETURN_IF_ERROR(reservation.Charge(ReadBudget::kLookupBytes));
      }
      gets.push_back(Start(scope, snapshot.Get(keys.front(), part)));
      keys = keys.subspan(1);
    } else {
      CO_ASSIGN_OR_RETURN(result.entries.emplace_back(), co_await gets.front());
      gets.pop_front();
    }
    while (taken < result.entries.size()) {
      const size_t size = result.entries[taken++].value.size();
      bytes += size;
      if (turn.Spend(size) && !keys.empty()) co_await Yield();
    }
    if (bytes > kMaxReadBytes) {
      co_return MakeError(ErrorCode::kInvalid,
                          "one read returns at most {} bytes of values; ask for fewer keys",
                          kMaxReadBytes);
    }
    CO_RETURN_IF_ERROR(snapshot.Charge());
  }
  co_return result;
}

// As many of the first keys as have small enough values, which may be none.
Task<Result<Entries>> FetchTogether(const Snapshot& snapshot, std::span<const std::string> keys,
                                    ReadBudget::Reservation& reservation) {
  CO_ASSIGN_OR_RETURN(const Entries sized,
                      co_await GetAll(snapshot, keys, {.size = 0}, reservation));
  size_t count = 0;
  for (uint64_t bytes = 0; count < keys.size(); ++count) {
    bytes += sized.entries[count].value_size;
    if (bytes > kTogetherBytes) break;
  }
  co_return co_await GetAll(snapshot, keys.first(count), {}, reservation);
}

Task<Result<Entries>> GetFirstFew(Gateway& gateway, const Snapshot& snapshot,
                                  std::span<const std::string> keys, Duration patience,
                                  ReadBudget::Reservation& reservation) {
  Entries result{snapshot.ts()};
  result.entries.reserve(keys.size());
  if (snapshot.GetFromMemory(keys, {}, result.entries) < keys.size() && keys.size() > 1) {
    // Give up early, so that a slow later key leaves time to read the first one alone.
    const auto deadline = [limit = Now() + std::min(kTogetherPatience, patience / 2)] {
      return limit;
    };
    Result<Entries> together =
        co_await gateway.watchdog().Within(deadline, FetchTogether(snapshot, keys, reservation));
    if (together.ok() && !together->entries.empty()) co_return together;
    reservation.Refund(reservation.used());
  }
  if (result.entries.empty()) {
    CO_ASSIGN_OR_RETURN(result.entries.emplace_back(), co_await snapshot.Get(keys.front()));
  }
  co_return result;
}

// A new leader refuses until it has heard from a successor.
Task<Result<Receipt>> AskForHandover(WritePipeline& writes, std::string successor) {
  const Instant deadline = Now() + kRequestTimeout;
  for (Backoff backoff(5ms, 200ms);; co_await backoff.Wait()) {
    Result<Receipt> receipt = co_await writes.Submit(HandOver{successor});
    if (!receipt.Is(ErrorCode::kNoLeader) || Now() >= deadline) co_return receipt;
  }
}

}  // namespace

Task<Result<Snapshot>> Session::Open(When when, Instant began, Duration patience) {
  NodeShared& node = gateway_.shared();
  const Instant deadline = began + patience;
  ReadRequest request{when, when.kind == When::Kind::kAgo ? began : arrived_.value_or(began),
                      node.started_at};
  for (;;) {
    PAUSE_POINT("read.before_view");
    ViewPtr view = gateway_.TakeView();
    PAUSE_POINT("read.view_taken");
    if (PLANTED_BUG("view_taken_in_two_steps") && view != gateway_.TakeView()) {
      // An old checkpoint under ingest that has since been pruned.
      auto torn = std::make_shared<View>(*gateway_.TakeView());
      torn->checkpoint = view->checkpoint;
      view = std::move(torn);
    }
    const Instant now = Now();
    const Result<Timestamp> ts = ChooseTimestamp(request, *view, now);
    if (ts.ok()) co_return Snapshot::At(std::move(view), *ts);

    // If this read was held up, its View may be out of date though the node is not. Try the newest.
    if (view != gateway_.TakeView() && now < deadline) continue;
    if (!ts.Is(ErrorCode::kNotYet)) co_return ts.error();
    if (patience == 0s) REACHED("read.no_patience_to_catch_up");
    if (now >= deadline) co_return Lagging(patience, *view);
    view.reset();
    if (when.kind == When::Kind::kLatest) gateway_.RequestProbe(request.arrived);
    co_await gateway_.WaitForView(
        [&request](const View& next, Instant then) {
          return !ChooseTimestamp(request, next, then).Is(ErrorCode::kNotYet);
        },
        deadline);
  }
}

template <typename T, typename Function>
Task<Result<T>> Session::Read(When when, Function read, size_t overhead_bytes) {
  if (!writes_.idle() && when.kind != When::Kind::kAt) co_await writes_.Drain();
  const Instant began = Now();
  const Duration to_catch_up = patience_.For(ReadPatience::kCatchUp, began);
  const Duration patience = patience_.For(ReadPatience::kFetch, began);
  std::optional<Instant> opened;
  absl::Cleanup failed = [&] {
    const Instant now = Now();
    patience_.OnFailure(ReadPatience::kCatchUp, began, opened.value_or(now));
    patience_.OnFailure(ReadPatience::kFetch, opened.value_or(now), now);
  };
  for (const size_t charged = reservation_.used();;) {
    CheckpointId tried;
    Error error;
    {
      CO_ASSIGN_OR_RETURN(Snapshot snapshot, co_await Open(when, began, to_catch_up));
      if (!opened) opened = Now();
      if (patience == 0s) REACHED("read.no_patience_to_fetch");
      snapshot.ChargeTo(reservation_);
      const auto deadline = [&] {
        return std::max(std::min(*opened + patience, began + kRequestTimeout),
                        began + TransferTime(snapshot.transfer_bytes() + overhead_bytes));
      };
      Result<T> result = co_await gateway_.watchdog().Within(deadline, read(snapshot, patience));
      if (result.ok() || result.Is(ErrorCode::kOverloaded)) {
        std::move(failed).Cancel();
        co_return result;
      }
      // The store is not to blame if catching up left it little of the time.
      const Duration behind = Elapsed(began, *opened);
      if (behind > kRequestTimeout / 2 && Now() >= began + kRequestTimeout) {
        co_return Lagging(behind, snapshot.view());
      }
      if (!result.Is(ErrorCode::kNotFound) && !result.Is(ErrorCode::kCorrupt)) co_return result;
      tried = snapshot.view().checkpoint->id();
      error = result.error();
    }

    // V6: the object may have been collected because this node was slow to move on.
    REACHED("read.object_missing");
    reservation_.Refund(reservation_.used() - std::min(charged, reservation_.used()));
    const auto moved_on = [tried](const View& next, Instant /*now*/ = {}) {
      return next.checkpoint->id() > tried;
    };
    const Instant give_up_at = std::min(*opened + patience, began + kRequestTimeout);
    if (error.code == ErrorCode::kNotFound) {
      error.code = ErrorCode::kUnavailable;
      co_await gateway_.WaitForView(moved_on, give_up_at);
    }
    if (!moved_on(*gateway_.TakeView()) || Now() >= give_up_at) co_return error;
  }
}

Task<Result<Timestamp>> Session::Resolve(When when) {
  return Read<Timestamp>(
      when, [](const Snapshot& snapshot, Duration /*patience*/) -> Task<Result<Timestamp>> {
        co_return snapshot.ts();
      });
}

Task<Result<Entries>> Session::Get(When when, std::vector<std::string> keys, ValueRange part) {
  const size_t row_bytes = keys.size() * ReadBudget::kRowBytes;
  size_t key_bytes = 0;
  for (const std::string& key : keys) key_bytes += key.size();
  CO_RETURN_IF_ERROR(reservation_.Charge(row_bytes + key_bytes));
  const auto read = [&](const Snapshot& snapshot, Duration patience) {
    return patience > 0s ? GetAll(snapshot, keys, part, reservation_)
                         : GetAtHand(snapshot, keys, part, keys.size());
  };
  co_return co_await Read<Entries>(when, read, row_bytes);
}

// A connection's first key is searched for together with other connections' keys. The later keys of
// a pipeline are not, since each would wait a turn of the event loop and need its own system call
// to reply.
Task<Result<Entries>> Session::GetSome(When when, std::span<const std::string> keys) {
  const bool lone = std::exchange(first_since_arrival_, false) && keys.size() == 1;
  return Read<Entries>(when, [this, keys, lone](const Snapshot& snapshot, Duration patience) {
    if (patience == 0s) return GetAtHand(snapshot, keys, {}, 1);
    return lone ? GetWithOthers(gateway_, snapshot, keys.front())
                : GetFirstFew(gateway_, snapshot, keys, patience, reservation_);
  });
}

Task<> Session::Warm(Timestamp ts, std::string key) {
  const Result<Snapshot> snapshot = Snapshot::At(gateway_.TakeView(), ts);
  const absl::Cleanup refund = [this] {
    warming_.Refund(ReadBudget::kLookupBytes);
    if (warming_.used() == 0) warming_.Release();
  };
  if (!warming_.Charge(ReadBudget::kLookupBytes).ok() || !snapshot.ok()) co_return;
  const auto deadline = [limit = Now() + kRequestTimeout] { return limit; };
  std::ignore = co_await gateway_.watchdog().Within(deadline, snapshot->Find(Space::kRows, key));
}

Task<Result<Page>> Session::Range(When when, RangeQuery query) {
  return Read<Page>(when, [query = std::move(query)](const Snapshot& snapshot, Duration patience) {
    return patience > 0s ? snapshot.Range(query) : NotTried<Page>();
  });
}

Task<Result<std::vector<HistoryEntry>>> Session::History(std::string key, size_t limit) {
  return Read<std::vector<HistoryEntry>>(
      When::Latest(), [key = std::move(key), limit](const Snapshot& snapshot, Duration patience) {
        return patience > 0s ? snapshot.History(key, limit) : NotTried<std::vector<HistoryEntry>>();
      });
}

Task<Result<Digest>> Session::Hash(When when, KeyRange range) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash(XXH3_createState(),
                                                                      XXH3_freeState);
  XXH3_128bits_reset(hash.get());
  Digest digest;
  std::string header;
  for (RangeQuery query{.range = std::move(range)};; co_await Yield()) {
    reservation_.Release();
    CO_ASSIGN_OR_RETURN(Page page, co_await reservation_.Run([&] { return Range(when, query); }));
    for (const PageRow& row : page.rows) {
      header.clear();
      EncodeTo(header, row.key);
      EncodeTo(header, row.version);
      EncodeTo(header, row.value.size());
      XXH3_128bits_update(hash.get(), header.data(), header.size());
      XXH3_128bits_update(hash.get(), row.value.data(), row.value.size());
    }
    digest.ts = page.ts;
    digest.rows += page.rows.size();
    if (!page.next) break;
    when = When::At(page.ts);
    query.range.lower = {*std::move(page.next), false};
  }
  const XXH128_hash_t sum = XXH3_128bits_digest(hash.get());
  digest.hex = fmt::format("{:016x}{:016x}", sum.high64, sum.low64);
  co_return digest;
}

Task<Result<std::vector<PinStatus>>> Session::Pins() {
  return Read<std::vector<PinStatus>>(
      When::Latest(),
      [](const Snapshot& snapshot, Duration /*patience*/) -> Task<Result<std::vector<PinStatus>>> {
        const View& view = snapshot.view();
        const Timestamp now = view.EstimateTime(Now()).steady();
        std::vector<PinStatus> pins;
        for (const Pin& pin : view.state->pins) {
          // Until the log has passed its expiry, a renewal that this View lacks may have saved it.
          if (pin.steady_expiry <= view.applied.steady()) continue;
          pins.push_back({pin.id, pin.ts, std::max(pin.steady_expiry - now, Duration{})});
        }
        co_return pins;
      });
}

Task<Result<Settings>> Session::GetSettings() {
  return Read<Settings>(
      When::Latest(),
      [](const Snapshot& snapshot, Duration /*patience*/) -> Task<Result<Settings>> {
        co_return snapshot.view().state->settings;
      });
}

Task<Result<CheckpointId>> Session::Checkpoint() {
  co_await writes_.Drain();
  CO_ASSIGN_OR_RETURN(const Receipt receipt, co_await Submit(CutNow{}));
  const auto covered = [&receipt](const View& view) {
    return view.checkpoint->cut_ts() >= receipt.ts;
  };
  // The verdict is news of the leader, though the View of a node that is catching up may not say
  // so.
  const auto cut_off = [decided_at = Now()](const View& view, Instant now) {
    return std::min(view.Lag(now), Elapsed(decided_at, now)) > 2 * kMaxLag;
  };
  co_await gateway_.WaitForView(
      [&](const View& view, Instant now) { return covered(view) || cut_off(view, now); },
      Now() + kCheckpointPatience);
  const ViewPtr view = gateway_.TakeView();
  if (covered(*view)) co_return view->checkpoint->id();
  co_return Error{ErrorCode::kUnavailable,
                  "this node saw no new checkpoint; the leader's log says why"};
}

Task<Status> Session::StepDown(std::string successor) {
  co_await writes_.Drain();
  const Leadership before = *gateway_.TakeView()->leadership;
  CO_ASSIGN_OR_RETURN(const Receipt receipt, co_await AskForHandover(writes_, successor));
  // The receipt has the epoch that is ending, or zero if the successor leads already.
  if (receipt.number == 0) co_return kOk;
  const auto succeeded = [&receipt](const View& view, Instant /*now*/ = {}) {
    return view.leadership->epoch.number > receipt.number && view.leader_has_written;
  };
  co_await gateway_.WaitForView(succeeded, Now() + kHandoverPatience);
  const ViewPtr view = gateway_.TakeView();
  if (!succeeded(*view)) {
    co_return Error{ErrorCode::kNoLeader,
                    "the leader stepped down, but this node has seen no successor yet"};
  }
  if (!successor.empty() && view->leadership->name != successor) {
    co_return MakeError(ErrorCode::kInvalid, "{} did not take over, and {} leads instead",
                        Quoted(successor), view->leadership->name);
  }
  if (before.epoch.number == receipt.number && view->leadership->name == before.name) {
    co_return MakeError(ErrorCode::kInvalid, "no other node took over, and {} leads again",
                        before.name);
  }
  co_return kOk;
}

}  // namespace varve
