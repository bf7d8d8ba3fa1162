#include "log/roots.h"

#include <algorithm>
#include <optional>

#include "base/envelope.h"
#include "base/hooks.h"
#include "store/create.h"

namespace varve {

std::string RootName(int64_t number) { return fmt::format("roots/{:016x}", number); }

Task<Result<Root>> Roots::Newest() {
  // Gallop past the root that we know, then bisect.
  int64_t present = known_.number;
  std::optional<int64_t> missing;
  Bytes object;
  for (int64_t step = 1; missing != present + 1; step *= missing ? 1 : 2) {
    const int64_t number = present + (missing ? (*missing - present) / 2 : step);
    Result<Bytes> found =
        co_await store_.Get(RootName(number), {.lane = Lane::kLog, .durable = true});
    if (found.Is(ErrorCode::kNotFound)) {
      missing = number;
      continue;
    }
    CO_ASSIGN_OR_RETURN(object, std::move(found));
    present = number;
  }
  if (present == 0) {
    co_return MakeError(ErrorCode::kNotFound,
                        "{} is missing: `varve init` or `varve restore` did not finish",
                        RootName(1));
  }
  if (present > known_.number) {
    CO_ASSIGN_OR_RETURN(const Root root, Unseal<Root>(cluster_, RootName(present), object));
    Remember(root);
  }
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
      PROBE("roots.number_taken");
      CO_RETURN_IF_ERROR(co_await Newest());
    } else {
      CO_RETURN_IF_ERROR(created);
      Remember(root);
    }
  }
  co_return known_;
}

void Roots::Remember(const Root& root) {
  if (root.number > known_.number) known_ = root;
}

}  // namespace varve
