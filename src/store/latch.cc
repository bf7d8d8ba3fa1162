#include "store/latch.h"

#include "base/async.h"
#include "base/envelope.h"
#include "base/hooks.h"
#include "store/object_id.h"

namespace varve {
namespace {

// It adds none if a second copy of its zero may land after it has been raised.
Task<Status> TryToMakeLatch(Store& store, ClusterId cluster, int64_t epoch,
                            std::vector<Latch>& made) {
  const Latch latch{epoch, Executor::Current().Random()};
  CO_ASSIGN_OR_RETURN(const Copies copies,
                      co_await WriteLatch(store, cluster, LatchName(latch), 0));
  if (copies != Copies::kOne && !PLANTED_BUG("resent_latch_trusted")) co_return kOk;
  // Nothing could ever be proved by one that the store has misplaced.
  CO_RETURN_IF_ERROR(co_await ReadLatch(store, cluster, LatchName(latch)));
  made.push_back(latch);
  co_return kOk;
}

}  // namespace

std::string LatchName(Latch latch) {
  return fmt::format("{}{:016x}-{:016x}", kLatchPrefix, latch.epoch, latch.nonce);
}

Error NotGiven(std::string_view name) {
  return MakeError(ErrorCode::kUnavailable, "the store does not give {}. Check its drives", name);
}

Task<Result<uint64_t>> ReadLatch(Store& store, ClusterId cluster, std::string name) {
  const Result<Bytes> object = co_await store.Get(name, {.lane = Lane::kLog, .changes = true});
  if (object.Is(ErrorCode::kNotFound)) co_return NotGiven(name);
  CO_RETURN_IF_ERROR(object);
  const Result<uint64_t> value = Unseal<uint64_t>(cluster, name, *object);
  if (!value.ok()) co_return Error{ErrorCode::kUnavailable, value.error().message};
  co_return value;
}

Future<Result<Copies>> WriteLatch(Store& store, ClusterId cluster, const std::string& name,
                                  uint64_t value) {
  return store.Overwrite(name, Seal(cluster, name, value));
}

Task<Status> MakeLatches(Store& store, ClusterId cluster, int64_t epoch, size_t count,
                         std::vector<Latch>& made) {
  Status all = kOk;
  while (made.size() < count && all.ok()) {
    TaskScope scope;
    std::vector<Future<Status>> tries;
    for (size_t missing = count - made.size(); missing > 0; --missing) {
      tries.push_back(Start(scope, TryToMakeLatch(store, cluster, epoch, made)));
    }
    for (const Future<Status>& each : tries) {
      if (const Status tried = co_await each; !tried.ok()) all = tried;
    }
  }
  co_return all;
}

std::vector<Round> TakeRounds(std::vector<Latch>& made) {
  std::vector<Round> rounds;
  for (; rounds.size() < kRounds; made.resize(made.size() - 2)) {
    rounds.push_back({made.end()[-2], made.back()});
  }
  return rounds;
}

Task<> KeepHealed(Store& store, std::vector<std::string> names) {
  for (size_t next = 0;; next = (next + 1) % names.size()) {
    co_await Sleep(500ms);
    std::ignore = co_await store.Exists(names[next], Lane::kBulk);
  }
}

Task<Status> CollectLatches(Store& store, int64_t epoch) {
  if (!NeedsLatches(store) || epoch == 0) co_return kOk;
  const NameRange earlier("", fmt::format("{}{:016x}", kLatchPrefix, epoch));
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await store.List(std::string(kLatchPrefix), earlier, Lane::kBulk));
  std::vector<std::string> doomed;
  for (const ObjectInfo& object : objects) {
    const auto field = [&object](size_t index) {
      return HexField(object.name, kLatchPrefix.size() + 17 * index).value_or(0);
    };
    const std::string latch = LatchName({static_cast<int64_t>(field(0)), field(1)});
    if (object.name.starts_with(latch)) doomed.push_back(object.name);
  }
  if (doomed.empty()) co_return kOk;
  co_return co_await store.Delete(std::move(doomed));
}

}  // namespace varve
