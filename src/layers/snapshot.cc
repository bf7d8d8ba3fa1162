// Reads of one key's value. scan.cc has the reads that take a cursor.
#include "layers/snapshot.h"

#include <algorithm>
#include <ranges>

#include "table/blob.h"
#include "table/blob_format.h"

namespace varve {
namespace {

bool IsLarge(const std::optional<Version>& row) { return row && row->kind == RowKind::kPointer; }

// A short part of a value must not keep the rest of its row, or of its chunks, in memory.
void Trim(Entry& entry) {
  if (entry.value.size() > 2 * kBlobChunkBytes) return;
  entry.value = entry.value.empty() ? Bytes() : Bytes::Copy(entry.value.view());
}

}  // namespace

Status Snapshot::Charge(size_t overhead) const {
  if (reservation_ == nullptr) return kOk;
  const uint64_t found = transfer_bytes_ - std::exchange(charged_bytes_, transfer_bytes_);
  return reservation_->Charge(ReadBudget::kCopies * found + overhead);
}

Entry Snapshot::SmallEntry(std::optional<Version> row, ValueRange part) const {
  if (!row || row->kind == RowKind::kDelete) return {};
  const uint64_t size = row->payload.size();
  Entry entry{row->ts, std::move(row->payload).Slice(std::min(part.offset, size), part.size), size};
  transfer_bytes_ += entry.value.size();
  if (entry.value.size() < size) Trim(entry);
  return entry;
}

Result<Snapshot> Snapshot::At(ViewPtr view, Timestamp ts) {
  if (ts < view->horizon()) return TooOld(ts, view->horizon());
  if (ts > view->applied_ts()) {
    return MakeError(ErrorCode::kNotYet, "timestamp {} is after the newest applied here, {}", ts,
                     view->applied_ts());
  }
  return Snapshot(std::move(view), ts);
}

Task<Result<std::optional<Version>>> Snapshot::Find(Space space, std::string_view key) const {
  Search search(*view_, space, key, ts_);
  co_await search.Finish();
  co_return std::move(search.outcome());
}

size_t Snapshot::GetFromMemory(std::span<const std::string> keys, ValueRange part,
                               std::vector<Entry>& entries) const {
  boost::container::static_vector<Search, Search::kGroupSize> searches;
  Search::Group group;
  for (const std::string& key : keys | std::views::take(Search::kGroupSize)) {
    group.push_back(&searches.emplace_back(*view_, Space::kRows, key, ts_));
  }
  Search::Advance(group);
  size_t count = 0;
  for (Search& search : searches) {
    if (!search.over() || !search.outcome().ok() || IsLarge(*search.outcome())) break;
    entries.push_back(SmallEntry(*std::move(search.outcome()), part));
    ++count;
  }
  return count;
}

Task<Result<Entry>> Snapshot::Get(Search search, ValueRange part) const {
  if (!search.over()) co_await search.Finish();
  CO_ASSIGN_OR_RETURN(std::optional<Version> row, std::move(search.outcome()));
  if (!IsLarge(row)) co_return SmallEntry(std::move(row), part);

  CO_ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(row->payload.view()));
  Entry entry{.version = row->ts, .value_size = pointer.value_size};
  if (part.size > 0 && part.offset < pointer.value_size) {
    transfer_bytes_ += std::min(part.size, pointer.value_size - part.offset);
    CO_RETURN_IF_ERROR(Charge());
    CO_ASSIGN_OR_RETURN(entry.value, co_await ReadBlobValue(view_->checkpoint->storage(), pointer,
                                                            part.offset, part.size));
    if (entry.value.size() < entry.value_size) Trim(entry);
  }
  co_return entry;
}

}  // namespace varve
