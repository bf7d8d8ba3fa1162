#include "admin/clone/source.h"

#include "base/async.h"
#include "base/hooks.h"
#include "layers/check_format.h"
#include "log/batch.h"
#include "log/tailer.h"
#include "store/date.h"

namespace varve {
namespace {

constexpr Duration kPollInterval = 20ms;
// A leader writes a record several times in this long.
constexpr Duration kStoppedAfter = 2s;
// For a new leader, or a store that fails for a moment.
constexpr Duration kPatience = 15s;

// Follows the log, as a node that starts does.
class SourceReader {
 public:
  SourceReader(const Storage& storage, When when) : storage_(storage), when_(when) {}

  Task<Result<CloneSource>> Read() {
    const Status read = co_await ReadToInstant();
    // The log of an early release does not even parse.
    if (source_.logged) CO_RETURN_IF_ERROR(RequireFormat4(source_.state.format, "a clone"));
    CO_RETURN_IF_ERROR(read);
    CO_RETURN_IF_ERROR(CheckRetained(source_.at, source_.state));
    co_return std::move(source_);
  }

 private:
  Task<Status> ReadToInstant() {
    CO_RETURN_IF_ERROR(co_await Restart());
    if (when_.kind == When::Kind::kAgo) when_ = When::Date(StoreDate(*storage_.store) - when_.ago);
    Instant give_up_at = Now() + kPatience;
    for (bool found_tail = false;;) {
      const Slot before = tailer_.next().slot;
      const Result<Tailer::Found> found = co_await tailer_.Poll();
      if (!found_tail && tailer_.next().slot != before) give_up_at = Now() + kPatience;
      const bool late = Now() >= give_up_at;
      if (!found.ok()) {
        if (late || !found.Is(ErrorCode::kUnavailable)) co_return found.error();
      } else if (*found == Tailer::Found::kCollected) {
        if (late) co_return Error{ErrorCode::kUnavailable, "the log is collected as it is read"};
        CO_RETURN_IF_ERROR(co_await Restart());
      } else if (*found == Tailer::Found::kMore && !late) {
        continue;
      } else if (!std::exchange(found_tail, true)) {
        CO_RETURN_IF_ERROR(co_await tailer_.LookBeyond());
        continue;
      } else if (const Result<Timestamp> at = Resolve(); at.ok()) {
        source_.at = *at;
        co_return kOk;
      } else if (late || !at.Is(ErrorCode::kNotYet)) {
        co_return at.Is(ErrorCode::kNotYet) ? NotReached() : at.error();
      }
      co_await Sleep(kPollInterval);
    }
  }

  Task<Status> Restart() {
    CO_ASSIGN_OR_RETURN(const Root root, co_await roots_.Newest());
    CO_ASSIGN_OR_RETURN(source_.manifest, co_await LoadManifest(storage_, root.checkpoint));
    const Cut& cut = source_.manifest.cut;
    source_.logged = std::make_unique<Generation>(cut.time.ts);
    source_.state = cut.state;
    source_.end_ts = cut.time.ts;
    dated_ts_ = cut.state.timeline.dated_ts();
    assembler_ = {};
    tailer_.Restart(root, cut.leadership.epoch);
    co_return kOk;
  }

  Status Apply(const Record& record) {
    ASSIGN_OR_RETURN(std::vector<Batch> batches, assembler_.Add(record));
    for (Batch& batch : batches) {
      if (!CanFollow(batch, source_.end_ts)) {
        return MakeError(ErrorCode::kCorrupt, "{} is out of order", RecordName(record.position));
      }
      for (const Space space : {Space::kRows, Space::kTimers}) {
        source_.logged->Add(space, RowsOf(batch, space));
      }
      if (batch.state) source_.state = *std::move(batch.state);
      source_.end_ts = batch.closed.ts;
      dated_ts_ = batch.dated_ts;
    }
    return kOk;
  }

  // Fails with kNotYet if more of the log may settle it.
  Result<Timestamp> Resolve() const {
    if (when_.kind != When::Kind::kAt) {
      const bool has_all = tailer_.complete_at() >= began_ || HasStoppedQuietly() ||
                           PLANTED_BUG("clone_ends_at_confirmed_record");
      return has_all ? Result<Timestamp>(source_.end_ts) : NotYet();
    }
    Timestamp ts = when_.ts;
    const ClusterState& state = source_.state;
    if (when_.is_date) {
      ASSIGN_OR_RETURN(ts, state.calendar.AtDate(ts, state.timeline, state.horizon, dated_ts_));
    }
    if (ts <= (when_.is_date ? dated_ts_ : source_.end_ts)) return ts;
    const Timestamp clock = std::max(source_.end_ts, LaterDate(*storage_.store));
    return ts > clock + kMaxFuture ? TooNew(ts, clock) : NotYet();
  }

  // Only a later record confirms the last ones of a cluster that has stopped. They may be left out
  // if they write nothing.
  bool HasStoppedQuietly() const {
    if (Now() < tailer_.tail().moved_at + kStoppedAfter || !tailer_.tail_is_proved() ||
        tailer_.may_lack_held_batches()) {
      return false;
    }
    BatchAssembler assembler = assembler_;
    const auto writes = [](const Batch& batch) { return !RowsOf(batch, Space::kRows).empty(); };
    for (const Tailer::Unconfirmed& last : tailer_.unconfirmed()) {
      const Result<std::vector<Batch>> batches = assembler.Add(last.record);
      if (!batches.ok() || std::ranges::any_of(*batches, writes)) return false;
    }
    return true;
  }

  Error NotReached() const {
    return MakeError(ErrorCode::kUnavailable,
                     "no leader has confirmed the source's log beyond timestamp {0}, and later "
                     "writes may have been acknowledged. Start one of its nodes, or give --at {0}",
                     source_.end_ts);
  }

  const Storage& storage_;
  When when_;
  const Instant began_ = Now();
  CloneSource source_;
  Timestamp dated_ts_;
  BatchAssembler assembler_;
  Roots roots_{*storage_.store, storage_.cluster};
  Tailer tailer_{*storage_.store, storage_.cluster, roots_, 0,
                 [this](const Record& record, Instant) { return Apply(record); }};
};

}  // namespace

Task<Result<CloneSource>> ReadSource(Storage storage, When when) {
  SourceReader reader(storage, when);
  co_return co_await reader.Read();
}

}  // namespace varve
