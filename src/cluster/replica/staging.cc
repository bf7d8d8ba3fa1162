// How a replica adds a record's rows to ingest before any View shows them.
#include <algorithm>

#include "base/counter.h"
#include "base/hooks.h"
#include "cluster/replica/replica.h"

namespace varve {
namespace {

Counter staged_records("staged_records",
                       "Records whose rows this node added, in slices, before they were confirmed");

std::span<const RowView> After(Timestamp ts, std::span<const RowView> rows) {
  return {std::ranges::upper_bound(rows, ts, {}, &RowView::ts), rows.end()};
}

}  // namespace

void Replica::Ingest(Space space, std::span<const RowView> rows) {
  const Timestamp held = PLANTED_BUG("staged_rows_added_twice") ? Timestamp{} : staged_.ts;
  open_generation_->Add(space, After(std::max(held, view_.applied_ts()), rows));
}

// Rows must be added in order and with none left out, and those after a cut go to a generation that
// only applying the cut begins.
bool Replica::MayStage(const Record& record) const {
  const bool follows_staged = staged_.slot > applied_slot_;
  const Slot last = follows_staged ? staged_.slot : applied_slot_;
  const auto* part = std::get_if<BatchPart>(&record.body);
  return record.position == LogPosition{view_.leadership->epoch, last + 1} && part != nullptr &&
         part->last && (follows_staged || assembler_.between_batches()) && !full();
}

Task<> Replica::Stage(Record record) {
  if (!MayStage(record)) co_return;
  co_await Yield();
  bool cut = false;
  for (const BatchPart& part : PartsOf(record)) {
    const Result<Batch> batch = DecodeBatch(part.bytes, record.position);
    if (cut || !batch.ok() || !CanFollow(*batch, std::max(recorded_ts_, staged_.ts))) co_return;
    BySpace<std::vector<RowView>> rows;
    for (const Space space : kLoggedSpaces) rows[space] = RowsOf(*batch, space);
    while (staged_.ts < batch->closed.ts) {
      co_await Yield();
      // It may have been applied meanwhile, or passed over.
      if (view_.applied_ts() >= batch->closed.ts) co_return;
      const std::span<const RowView> left = After(staged_.ts, rows[Space::kRows]);
      const size_t slice = tuning_.previews.slice_rows;
      const Timestamp until = left.size() > slice ? left[slice - 1].ts : batch->closed.ts;
      for (const Space space : kLoggedSpaces) {
        const std::span<const RowView> all = rows[space];
        Ingest(space, all.first(all.size() - After(until, all).size()));
      }
      staged_.ts = until;
    }
    cut = batch->cut;
  }
  REACHED("replica.record_staged");
  staged_records.Add();
  if (!cut) staged_.slot = record.position.slot;
}

}  // namespace varve
