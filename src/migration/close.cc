#include "migration/close.h"

namespace varve::format2 {
namespace {

Error Lost(LogPosition position) {
  return MakeError(ErrorCode::kExists, "another node has written {}", RecordName(position));
}

// For an object that means the same whoever wrote it.
Task<Status> Ensure(Store& store, std::string name, Bytes bytes) {
  const Status created = co_await store.Create(name, std::move(bytes), Lane::kLog);
  if (!created.Is(ErrorCode::kExists)) co_return created;
  CO_RETURN_IF_ERROR(co_await store.Get(name, {.lane = Lane::kLog, .durable = true}));
  co_return kOk;
}

Task<Status> CheckNoRival(Store& store, ClusterId cluster, Record record) {
  CO_ASSIGN_OR_RETURN(const auto held, co_await ReadSlot(store, cluster, record.position));
  // A slot can hold its leader's one record or a fence, and each leads to a different place.
  if (held && held->record.next() != record.next()) co_return Lost(record.position);
  co_return kOk;
}

// The first twin decides what a slot holds. The look before it spares that one from a failing
// store, which would let this create replace it.
Task<Status> Decide(Store& store, ClusterId cluster, StoredRecord stored) {
  CO_RETURN_IF_ERROR(co_await CheckNoRival(store, cluster, stored.record));
  CO_RETURN_IF_ERROR(co_await Ensure(store, TwinName(stored.record.position), stored.object));
  co_return co_await CheckNoRival(store, cluster, stored.record);
}

}  // namespace

Task<Status> Close(Store& store, ClusterId cluster, const OldLog& log) {
  for (const StoredRecord& stored : log.unconfirmed()) {
    CO_RETURN_IF_ERROR(co_await Decide(store, cluster, stored));
  }

  // The stopper comes before the fence that leads to it, so no old candidate finds its slot empty.
  const LogPosition end = log.next();
  const varve::Record stopper = Stopper(end);
  for (const std::string& name : {TwinName(stopper.position), RecordName(stopper.position)}) {
    CO_RETURN_IF_ERROR(co_await Ensure(store, name, SealRecord(cluster, stopper)));
  }

  // The leader looks for the bid after its record, so one of the two sees the other.
  const StoredRecord fence = ClosingFence(cluster, end);
  CO_RETURN_IF_ERROR(co_await Ensure(store, BidName(end), Bytes(".")));
  CO_RETURN_IF_ERROR(co_await CheckNoRival(store, cluster, fence.record));
  CO_RETURN_IF_ERROR(co_await Ensure(store, RecordName(end), fence.object));
  co_return co_await Decide(store, cluster, fence);
}

}  // namespace varve::format2
