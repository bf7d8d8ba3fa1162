#include "catalog/roots.h"

#include <algorithm>
#include <optional>

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/envelope.h"
#include "base/hooks.h"
#include "catalog/anchors.h"
#include "catalog/format2.h"
#include "catalog/identity.h"
#include "store/absence.h"
#include "store/create.h"
#include "store/object_id.h"

namespace varve {
namespace {

// A search is repeated at each end of the log, and a listing costs more than a look.
constexpr Duration kAnchorInterval = 2s;

// Fails with kNotFound if the store is proved to have no cluster's id.
Task<Result<RootOwner>> ReadOwner(Store& store, ClusterId cluster) {
  const Result<Bytes> object = co_await store.Get(std::string(kIdentityName), {Lane::kLog});
  if (object.Is(ErrorCode::kNotFound) && AbsenceIn(store) == Absence::kReported) {
    CO_ASSIGN_OR_RETURN(const bool holds_backups,
                        co_await store.Exists(std::string(kBackupIdName), Lane::kLog));
    if (holds_backups) co_return std::nullopt;
    co_return MissingFrom(store, object.error().message);
  }
  CO_RETURN_IF_ERROR(object);
  // The caller has read it whole before, so the next reading may be sound again.
  if (const auto identity = UnsealIdentity(*object); !identity.ok()) {
    co_return Error{ErrorCode::kUnavailable, identity.error().message};
  }
  co_return EnvelopeVersion(*object) > 1 ? RootOwner(cluster) : std::nullopt;
}

int64_t NextStep(int64_t step, int64_t found) {
  return std::max(2 * step, found == MilestoneOf(found) ? kRootsToAMilestone : 0);
}

// The root whose absence ends a search that has got as far as `present`.
int64_t LastToLookFor(int64_t present) {
  return PLANTED_BUG("next_milestone_ignored") ? present + 1 : MilestoneOf(present + 1);
}

}  // namespace

Task<Result<RootOwner>> LoadRootOwner(Store& store, ClusterId cluster) {
  const Result<RootOwner> owner = co_await ReadOwner(store, cluster);
  if (owner.Is(ErrorCode::kNotFound)) co_return std::nullopt;
  co_return owner;
}

std::string RootName(int64_t number, RootOwner owner) {
  if (!owner || number == 1) return fmt::format("{}{:016x}", kRootPrefix, number);
  return fmt::format("{}{:016x}-{:016x}", kRootPrefix, number, owner->value);
}

Task<Result<std::vector<int64_t>>> ListRoots(Store& store, RootOwner owner, int64_t after,
                                             Lane lane) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await store.List(std::string(kRootPrefix), RootName(after, owner), lane));
  std::vector<int64_t> numbers;
  for (const ObjectInfo& object : objects) {
    const auto number = static_cast<int64_t>(HexField(object.name, kRootPrefix.size()).value_or(0));
    if (RootName(number, owner) == object.name) numbers.push_back(number);
  }
  co_return numbers;
}

Task<Status> CollectRoots(Store& store, ClusterId cluster, int64_t newest) {
  if (!MayBeDeleted(2, newest)) co_return kOk;
  CO_ASSIGN_OR_RETURN(const RootOwner owner, co_await LoadRootOwner(store, cluster));
  CO_ASSIGN_OR_RETURN(const std::vector<int64_t> numbers,
                      co_await ListRoots(store, owner, 0, Lane::kBulk));
  std::vector<std::string> names;
  for (const int64_t number : numbers) {
    if (PLANTED_BUG("milestone_deleted") ? number < newest : MayBeDeleted(number, newest)) {
      names.push_back(RootName(number, owner));
    }
  }
  if (!names.empty()) CO_RETURN_IF_ERROR(co_await store.Delete(std::move(names)));
  co_return kOk;
}

Result<Root> UnsealRoot(ClusterId cluster, std::string_view name, const Bytes& object) {
  return Unseal<Root, format2::Root>(cluster, name, object);
}

Task<Result<Root>> LoadRoot(Store& store, ClusterId cluster, int64_t number, RootOwner owner) {
  const std::string name = RootName(number, owner);
  CO_ASSIGN_OR_RETURN(const Bytes object,
                      co_await store.Get(name, {.lane = Lane::kLog, .durable = true}));
  co_return UnsealRoot(cluster, name, object);
}

Task<Status> Roots::LearnOwner() {
  if (owner_known_) co_return kOk;
  const Result<RootOwner> owner = co_await ReadOwner(store_, cluster_);
  // An id never changes, but it may be missing for a moment, as while a drive is away.
  if (owner.Is(ErrorCode::kNotFound)) co_return kOk;
  CO_ASSIGN_OR_RETURN(owner_, owner);
  owner_known_ = true;
  co_return kOk;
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

  CO_ASSIGN_OR_RETURN(const std::vector<int64_t> later,
                      co_await ListRoots(store_, owner_, found.number));
  if (!later.empty()) {
    const int64_t next = found.number + 1;
    const int64_t expected = MayBeDeleted(next, later.back()) ? MilestoneOf(next) : next;
    if (later.front() > expected) {
      spdlog::warn("the store has lost {}. A later root stands in, but run `varve verify`",
                   NameOf(expected));
    }
    found_ = std::max(found_, later.back());
    CO_RETURN_IF_ERROR(co_await Advance());
  }
  if (known_.number == 0) {
    co_return MakeError(
        ErrorCode::kNotFound,
        "{} is missing: `varve init` or `varve restore` did not finish, or the store has lost it",
        RootName(1));
  }
  co_return known_;
}

Task<Result<Root>> Roots::LastListed() {
  CO_ASSIGN_OR_RETURN(const std::vector<int64_t> later,
                      co_await ListRoots(store_, owner_, known_.number));
  answered_at_ = Now();
  if (later.empty()) co_return co_await Newest();
  const Result<Root> last = co_await LoadRoot(store_, cluster_, later.back(), owner_);
  if (!last.ok()) co_return co_await Newest();
  Take(*last);
  co_return known_;
}

Task<Result<Root>> Roots::Advance() {
  if (AbsenceIn(store_) == Absence::kProved || Now() < anchors_due_) co_return co_await Search();
  anchors_due_ = Now() + kAnchorInterval;
  TaskScope scope;
  const auto anchor = Start(scope, FindAnchor(store_, cluster_, known_.checkpoint.id));
  CO_RETURN_IF_ERROR(co_await Search());
  if (const std::optional<Root> later = co_await anchor) Take(*later);
  anchors_due_ = Now() + kAnchorInterval;
  co_return known_;
}

Task<Result<Root>> Roots::Search() {
  CO_RETURN_IF_ERROR(co_await LearnOwner());
  // Gallop, then bisect. A deleted root looks like one that is yet to be written, and a late create
  // can bring one back. So the search ends only by finding the next milestone missing too (L7).
  int64_t present = std::max(found_, known_.number);
  std::optional<int64_t> missing;
  for (int64_t step = 1;;) {
    const bool ending = missing == present + 1;
    const int64_t number =
        ending ? LastToLookFor(present) : present + (missing ? (*missing - present) / 2 : step);
    // The last root is read beside the last look.
    TaskScope scope;
    std::optional<Future<Result<Root>>> read;
    if (ending && present > known_.number) {
      read = Start(scope, LoadRoot(store_, cluster_, present, owner_));
    }
    CO_ASSIGN_OR_RETURN(const bool exists, co_await LookFor(number));
    answered_at_ = Now();
    if (exists) {
      // On a slow store the caller may give up, and its next search must not start all over.
      present = number;
      found_ = std::max(found_, present);
      if (ending) missing.reset();
      if (!missing) step = NextStep(step, number);
    } else if (!ending) {
      missing = number;
    } else {
      if (read) CO_RETURN_IF_ERROR(Learn(present, co_await *read));
      co_return known_;
    }
  }
}

// A root whose upload was cut short fails every request while a drive of MinIO is down. Where
// anchors stand in for it, that is no worse than a miss (L14).
Task<Result<bool>> Roots::LookFor(int64_t number) {
  const Result<bool> exists = co_await store_.Exists(NameOf(number), Lane::kLog);
  if (exists.ok() || AbsenceIn(store_) == Absence::kProved) co_return exists;
  const std::optional<Root> anchor = co_await FindAnchor(store_, cluster_, {});
  if (!anchor || anchor->checkpoint.id < known_.checkpoint.id) co_return exists;
  Take(*anchor);
  const Result<bool> again = co_await store_.Exists(NameOf(number), Lane::kLog);
  co_return again.ok() && *again;
}

Status Roots::Learn(int64_t number, Result<Root> newest) {
  if (newest.Is(ErrorCode::kNotFound)) {
    found_ = 0;
    return MakeError(ErrorCode::kUnavailable, "{} was found, but cannot be read", NameOf(number));
  }
  RETURN_IF_ERROR(newest);
  Take(*newest);
  return kOk;
}

void Roots::Take(const Root& root) {
  const int64_t number = std::max(known_.number, root.number);
  if (std::pair(root.checkpoint.id, root.number) > std::pair(known_.checkpoint.id, known_.number)) {
    known_ = root;
  }
  // The next leader must write roots above one that names an older checkpoint.
  if (std::exchange(known_.number, number) != number) known_.settled = false;
}

Task<Status> Roots::Create(Root root) {
  CO_RETURN_IF_ERROR(co_await LearnOwner());
  const std::string name = NameOf(root.number);
  const Status created =
      co_await CreateExactly(store_, name, Seal(cluster_, name, root), Lane::kLog, 10s);
  if (created.Is(ErrorCode::kExists)) REACHED("roots.number_taken");
  if (created.ok()) found_ = std::max(found_, root.number);
  co_return created;
}

Task<Result<Root>> Roots::Publish(Root root) {
  while (known_.number == 0 || known_.checkpoint.id < root.checkpoint.id) {
    root.number = known_.number + 1;
    const Status created = co_await Create(root);
    if (!created.Is(ErrorCode::kExists)) CO_RETURN_IF_ERROR(created);
    // Even a number that was free may be a deleted or lost root's, with others after it.
    CO_RETURN_IF_ERROR(co_await Advance());
  }
  co_return known_;
}

}  // namespace varve
