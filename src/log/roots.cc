#include "log/roots.h"

#include <algorithm>
#include <optional>

#include <spdlog/spdlog.h>

#include "base/envelope.h"
#include "base/hooks.h"
#include "store/create.h"
#include "store/object_id.h"

namespace varve {
namespace {

constexpr std::string_view kPrefix = "roots/";

}  // namespace

std::string RootName(int64_t number) { return fmt::format("{}{:016x}", kPrefix, number); }

Task<Result<std::vector<int64_t>>> ListRoots(Store& store, int64_t after) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await store.List(std::string(kPrefix), RootName(after), Lane::kLog));
  std::vector<int64_t> numbers;
  for (const ObjectInfo& object : objects) {
    const auto number = static_cast<int64_t>(HexField(object.name, kPrefix.size()).value_or(0));
    if (RootName(number) == object.name) numbers.push_back(number);
  }
  co_return numbers;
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
    if (later.front() > found.number + 1) {
      spdlog::warn("the store has lost {}. A later root stands in, but run `varve verify`",
                   RootName(found.number + 1));
    }
    CO_ASSIGN_OR_RETURN(const Root root, co_await LoadRoot(store_, cluster_, later.back()));
    Remember(root);
  }
  if (known_.number == 0) {
    co_return MakeError(
        ErrorCode::kNotFound,
        "{} is missing: `varve init` or `varve restore` did not finish, or the store has lost it",
        RootName(1));
  }
  co_return known_;
}

Task<Result<Root>> Roots::Advance() {
  // Gallop past the root that we know, then bisect.
  int64_t present = known_.number;
  std::optional<int64_t> missing;
  Result<Root> last = known_;
  for (int64_t step = 1; missing != present + 1; step *= missing ? 1 : 2) {
    const int64_t number = present + (missing ? (*missing - present) / 2 : step);
    Result<Root> found = co_await LoadRoot(store_, cluster_, number);
    if (found.Is(ErrorCode::kNotFound)) {
      missing = number;
      continue;
    }
    // Damage to a root that a later one replaces does no harm.
    if (!found.Is(ErrorCode::kCorrupt)) CO_RETURN_IF_ERROR(found);
    last = std::move(found);
    present = number;
  }
  CO_RETURN_IF_ERROR(last);
  Remember(*last);
  co_return known_;
}

Task<Result<Root>> Roots::Publish(Root root) {
  while (known_.number == 0 || known_.checkpoint.id < root.checkpoint.id) {
    root.number = known_.number + 1;
    root.floor = std::max(root.floor, known_.floor);
    INVARIANT_LE(root.floor, root.cut_slot, "the floor stays below the replay point");
    const std::string name = RootName(root.number);
    const Status created =
        co_await CreateExactly(store_, name, Seal(cluster_, name, root), Lane::kLog, 10s);
    if (created.Is(ErrorCode::kExists)) {
      REACHED("roots.number_taken");
    } else {
      CO_RETURN_IF_ERROR(created);
      Remember(root);
    }
    // Even a number that was free may be a lost root's, with older checkpoints after it.
    CO_RETURN_IF_ERROR(co_await Advance());
  }
  co_return known_;
}

void Roots::Remember(const Root& root) {
  if (root.number > known_.number) known_ = root;
}

}  // namespace varve
