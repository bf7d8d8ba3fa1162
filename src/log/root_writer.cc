#include "log/root_writer.h"

#include "base/hooks.h"
#include "catalog/anchors.h"

namespace varve {

Task<Result<Root>> RootWriter::Publish(const Manifest& manifest, Slot confirmed) {
  return Settle({.checkpoint = manifest.ref,
                 .cut_epoch = manifest.cut.leadership.epoch,
                 .cut_slot = manifest.cut.slot,
                 .confirmed = confirmed});
}

Task<Result<Root>> RootWriter::Settle(Root root) {
  CO_RETURN_IF_ERROR(co_await SaveAnchor(store_, cluster_, root));
  for (;;) {
    CO_ASSIGN_OR_RETURN(const Root newest, co_await roots_.Advance());
    const bool is_own = last_written_ == newest.number;
    if (!is_own) CO_RETURN_IF_ERROR(co_await MakeDurable(newest));
    if (newest.settled && newest.checkpoint.id >= root.checkpoint.id) co_return newest;
    if (!PLANTED_BUG("root_written_behind_gate")) {
      CO_RETURN_IF_ERROR(co_await LookAtGate(store_, cluster_, gate_));
    }
    if (newest.checkpoint.id > root.checkpoint.id) root = newest;
    root.number = newest.number + 1;
    root.settled = is_own || PLANTED_BUG("contested_root_allows_deletes");
    last_written_.reset();
    const Status created = co_await roots_.Create(root);
    if (created.ok()) last_written_ = root.number;
    if (!created.Is(ErrorCode::kExists)) CO_RETURN_IF_ERROR(created);
  }
}

// A power cut that took it later would leave a gap, which hides the roots after it.
Task<Status> RootWriter::MakeDurable(Root found) {
  CO_RETURN_IF_ERROR(co_await Knock(store_, cluster_));
  CO_ASSIGN_OR_RETURN(const bool exists,
                      co_await store_.Exists(roots_.NameOf(found.number), Lane::kLog));
  if (exists) co_return kOk;
  CO_RETURN_IF_ERROR(co_await LookAtGate(store_, cluster_, gate_));
  const Status created = co_await roots_.Create(found);
  co_return created.Is(ErrorCode::kExists) ? kOk : created;
}

}  // namespace varve
