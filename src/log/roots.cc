#include "log/roots.h"

#include <algorithm>
#include <optional>

#include <spdlog/spdlog.h>

#include "base/envelope.h"
#include "base/hooks.h"
#include "log/identity.h"
#include "store/create.h"
#include "store/object_id.h"

namespace varve {
namespace {

constexpr int64_t kMarkedRoot = 2;

// Says whether the store needs that root. Like one that a late create has brought back, it names a
// checkpoint that is long gone, and the next milestone hides it (L7).
Task<Result<bool>> KeepMarkedRoot(Store& store, ClusterId cluster) {
  const Result<Bytes> identity = co_await store.Get(std::string(kIdentityName), {Lane::kBulk});
  if (identity.Is(ErrorCode::kNotFound)) co_return false;
  CO_RETURN_IF_ERROR(identity);
  if (IsMarked(*identity)) co_return false;

  const std::string name = RootName(kMarkedRoot);
  const Result<Bytes> found = co_await store.Get(name, {Lane::kBulk});
  if (found.ok() && IsMarked(*found)) co_return true;
  if (found.ok()) CO_RETURN_IF_ERROR(co_await store.Delete({name}));
  const Bytes mark = Seal(cluster, name, Root{.number = kMarkedRoot}, kMarkedVersion);
  CO_RETURN_IF_ERROR(co_await CreateExactly(store, name, mark, Lane::kBulk, 10s));
  co_return true;
}

}  // namespace

std::string RootName(int64_t number) { return fmt::format("{}{:016x}", kRootPrefix, number); }

Task<Result<std::vector<int64_t>>> ListRoots(Store& store, int64_t after, Lane lane) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await store.List(std::string(kRootPrefix), RootName(after), lane));
  std::vector<int64_t> numbers;
  for (const ObjectInfo& object : objects) {
    const auto number = static_cast<int64_t>(HexField(object.name, kRootPrefix.size()).value_or(0));
    if (RootName(number) == object.name) numbers.push_back(number);
  }
  co_return numbers;
}

Task<Status> CollectRoots(Store& store, ClusterId cluster, int64_t newest) {
  if (!MayBeDeleted(kMarkedRoot, newest)) co_return kOk;
  // A store that has no room for the mark needs the deletes all the more.
  const Result<bool> marked = co_await KeepMarkedRoot(store, cluster);
  if (!marked.Is(ErrorCode::kFull)) CO_RETURN_IF_ERROR(marked);
  CO_ASSIGN_OR_RETURN(const std::vector<int64_t> numbers,
                      co_await ListRoots(store, 0, Lane::kBulk));
  std::vector<std::string> names;
  for (const int64_t number : numbers) {
    if (number == kMarkedRoot && marked.ok() && *marked) continue;
    if (MayBeDeleted(number, newest)) names.push_back(RootName(number));
  }
  if (!names.empty()) CO_RETURN_IF_ERROR(co_await store.Delete(std::move(names)));
  CO_RETURN_IF_ERROR(marked);
  co_return kOk;
}

Task<Result<Root>> LoadRoot(Store& store, ClusterId cluster, int64_t number) {
  CO_ASSIGN_OR_RETURN(const Bytes object,
                      co_await store.Get(RootName(number), {.lane = Lane::kLog, .durable = true}));
  co_return Unseal<Root>(cluster, RootName(number), object);
}

Task<Result<Root>> Roots::Newest() {
  CO_ASSIGN_OR_RETURN(const Root found, co_await Advance());
  if (found.number > 0) {
    // Collection deletes a manifest before the log that follows its cut. So this one get spares the
    // listing, unless the root has been replaced.
    const Result<Bytes> manifest =
        co_await store_.Get(ManifestName(found.checkpoint), {.lane = Lane::kLog, .size = 1});
    if (manifest.ok()) co_return known_;
  }

  CO_ASSIGN_OR_RETURN(const std::vector<int64_t> later, co_await ListRoots(store_, found.number));
  if (!later.empty()) {
    const int64_t next = found.number + 1;
    const int64_t expected = MayBeDeleted(next, later.back()) ? MilestoneOf(next) : next;
    if (later.front() > expected) {
      spdlog::warn("the store has lost {}. A later root stands in, but run `varve verify`",
                   RootName(expected));
    }
    // The last may have been deleted since it was listed, but then its milestone is there.
    Result<Root> last = co_await LoadRoot(store_, cluster_, later.back());
    if (last.Is(ErrorCode::kNotFound)) {
      last = co_await LoadRoot(store_, cluster_, MilestoneOf(later.back()));
    }
    CO_RETURN_IF_ERROR(last);
    CO_RETURN_IF_ERROR(co_await AdvanceFrom(*last));
  }
  if (known_.number == 0) {
    co_return MakeError(
        ErrorCode::kNotFound,
        "{} is missing: `varve init` or `varve restore` did not finish, or the store has lost it",
        RootName(1));
  }
  co_return known_;
}

Task<Result<Root>> Roots::AdvanceFrom(Root start) {
  // Gallop, then bisect. A deleted root looks like one that is yet to be written, and a late create
  // can bring one back. So the search ends only by finding the next milestone missing too (L7).
  int64_t present = start.number;
  std::optional<int64_t> missing;
  Result<Root> last = start;
  for (int64_t step = 1;;) {
    const bool ending = missing == present + 1;
    const int64_t number =
        ending ? MilestoneOf(present + 1) : present + (missing ? (*missing - present) / 2 : step);
    Result<Root> found = co_await LoadRoot(store_, cluster_, number);
    if (found.Is(ErrorCode::kNotFound)) {
      if (ending) break;
      missing = number;
      continue;
    }
    // Damage to a root that a later one replaces does no harm.
    if (!found.Is(ErrorCode::kCorrupt)) CO_RETURN_IF_ERROR(found);
    last = std::move(found);
    present = number;
    if (ending) missing.reset();
    if (!missing) step = std::max(2 * step, number == MilestoneOf(number) ? kRootsToAMilestone : 0);
  }
  CO_RETURN_IF_ERROR(last);
  if (last->number > known_.number) known_ = *last;
  co_return known_;
}

Task<Result<Root>> Roots::Publish(Root root, uint8_t version) {
  const auto rank = [](const Root& of) { return std::pair(of.checkpoint.id, of.floor); };
  while (known_.number == 0 || rank(known_) < rank(root)) {
    root.number = known_.number + 1;
    root.floor = std::max(root.floor, known_.floor);
    INVARIANT_LE(root.floor, root.cut_slot, "the floor stays below the replay point");
    const std::string name = RootName(root.number);
    const Status created =
        co_await CreateExactly(store_, name, Seal(cluster_, name, root, version), Lane::kLog, 10s);
    if (created.Is(ErrorCode::kExists)) {
      REACHED("roots.number_taken");
    } else {
      CO_RETURN_IF_ERROR(created);
    }
    // Even a number that was free may be a deleted or lost root's, with others after it.
    CO_RETURN_IF_ERROR(co_await AdvanceFrom(created.ok() ? root : known_));
  }
  co_return known_;
}

}  // namespace varve
