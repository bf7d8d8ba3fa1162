#include "session/session.h"

#include <memory>

#include <xxhash.h>

#include "base/codec.h"
#include "cluster/context/context.h"

namespace varve {
namespace {

constexpr Duration kCheckpointPatience = 10min;
constexpr Duration kHandoverPatience = 15s;
constexpr Duration kRetestInterval = 50ms;

// A new leader refuses until it has heard from the nodes that the command concerns.
Task<Result<Receipt>> AskSettledLeader(WritePipeline& writes, Command command) {
  const Instant deadline = Now() + kRequestTimeout;
  for (Backoff backoff(5ms, 200ms);; co_await backoff.Wait()) {
    Result<Receipt> receipt = co_await writes.Submit(command);
    if (!receipt.Is(ErrorCode::kNoLeader) || Now() >= deadline) co_return receipt;
  }
}

}  // namespace

Task<> Session::WaitForView(absl::FunctionRef<bool(const View&, Instant now)> test,
                            Instant deadline) {
  ViewCell& views = gateway_.shared().views;
  while (Now() < deadline) {
    const uint64_t seen = views.version();
    if (const ViewPtr view = gateway_.TakeView(); test(*view, Now())) break;
    co_await views.Changed(seen).OrAt(Now() + kRetestInterval, {});
  }
}

Task<Result<Timestamp>> Session::Resolve(When when) {
  CO_ASSIGN_OR_RETURN(const Entries found, co_await Get(when, {}));
  co_return found.ts;
}

Task<Result<Entries>> Session::Get(When when, std::vector<std::string> keys, ValueRange part) {
  Read read;
  read.when = when;
  read.query = Read::OfKeys{part};
  read.keys.assign(keys.begin(), keys.end());
  CO_RETURN_IF_ERROR(co_await reads_.RunAlone(read, arrival()));
  co_return std::move(read.found);
}

Task<Result<Page>> Session::Range(When when, RangeQuery query) {
  Read read;
  read.when = when;
  read.query = std::move(query);
  CO_RETURN_IF_ERROR(co_await reads_.RunAlone(read, arrival()));
  co_return std::get<Page>(std::move(read.other));
}

Task<Result<ViewPtr>> Session::LatestView(Instant asked) {
  Read read;
  read.query = Read::OfView{};
  CO_RETURN_IF_ERROR(co_await reads_.RunAlone(read, asked));
  co_return std::get<ViewPtr>(std::move(read.other));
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

Task<Result<std::vector<IndexStatus>>> Session::Indexes() {
  CO_ASSIGN_OR_RETURN(const ViewPtr view, co_await LatestView(arrival()));
  std::vector<IndexStatus> indexes;
  for (const IndexDefinition& index : view->state->indexes) {
    const IndexProgress* progress = FindIndex(view->checkpoint->manifest().tree.indexes, index.id);
    indexes.push_back({index, progress != nullptr && progress->ready()});
  }
  co_return indexes;
}

Task<Result<std::vector<PinStatus>>> Session::Pins() {
  CO_ASSIGN_OR_RETURN(const ViewPtr view, co_await LatestView(arrival()));
  const Timestamp now = view->EstimateTime(Now()).steady();
  std::vector<PinStatus> pins;
  for (const Pin& pin : view->state->pins) {
    // Until the log has passed its expiry, a renewal that this View lacks may have saved it.
    if (pin.steady_expiry <= view->applied.steady()) continue;
    pins.push_back({pin.id, pin.ts, std::max(pin.steady_expiry - now, Duration{})});
  }
  co_return pins;
}

Task<Result<Settings>> Session::GetSettings() {
  CO_ASSIGN_OR_RETURN(const ViewPtr view, co_await LatestView(arrival()));
  co_return view->state->settings;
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
  co_await WaitForView(
      [&](const View& view, Instant now) { return covered(view) || cut_off(view, now); },
      Now() + kCheckpointPatience);
  const ViewPtr view = gateway_.TakeView();
  if (covered(*view)) co_return view->checkpoint->id();
  co_return Error{ErrorCode::kUnavailable,
                  "this node saw no new checkpoint; the leader's log says why"};
}

Task<Status> Session::Upgrade(FormatNumber format, Deadline deadline) {
  const RaiseFormat raise = WithDeadline(RaiseFormat{format}, deadline);
  CO_RETURN_IF_ERROR(co_await AskSettledLeader(writes_, raise));
  co_return kOk;
}

Task<Status> Session::StepDown(std::string successor, Deadline deadline) {
  co_await writes_.Drain();
  const Leadership before = *gateway_.TakeView()->leadership;
  const HandOver handover = WithDeadline(HandOver{successor}, deadline);
  CO_ASSIGN_OR_RETURN(const Receipt receipt, co_await AskSettledLeader(writes_, handover));
  // The receipt has the epoch that is ending, or zero if the successor leads already.
  if (receipt.number == 0) co_return kOk;
  const auto succeeded = [&receipt](const View& view, Instant /*now*/ = {}) {
    return view.leadership->epoch.number > receipt.number && view.leader_has_written;
  };
  co_await WaitForView(succeeded, Now() + kHandoverPatience);
  const ViewPtr view = gateway_.TakeView();
  // Any other error would say that nothing has happened, and invite the client to try again.
  if (!succeeded(*view)) {
    co_return Error{ErrorCode::kUnknown,
                    "the leader stepped down, but this node has seen no successor yet"};
  }
  if (!successor.empty() && view->leadership->name != successor) {
    co_return MakeError(ErrorCode::kUnknown, "{} did not take over, and {} leads instead",
                        Quoted(successor), view->leadership->name);
  }
  if (before.epoch.number == receipt.number && view->leadership->name == before.name) {
    co_return MakeError(ErrorCode::kUnknown, "no other node took over, and {} leads again",
                        before.name);
  }
  co_return kOk;
}

}  // namespace varve
