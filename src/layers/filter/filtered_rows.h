#pragma once

#include <span>
#include <string>
#include <vector>

#include "layers/filter/filter.h"
#include "layers/row_collector.h"

namespace varve {

// Stands before the RowCollector of a page whose query has a filter. A large value is judged only
// once it has been fetched, so from the first of those on, rows wait here to keep their order.
class FilteredRows {
 public:
  // A large value is held as fetched, in the fields that are read from it, and in the page.
  static constexpr size_t kCopiesOfLargeValue = 3;

  // All three must outlive it.
  FilteredRows(Page& page, const RangeQuery& query, RowCollector& rows)
      : page_(page), query_(query), rows_(rows), matcher_(*query.filter) {}

  // For a row with its value. If it matches, gives what the page is to show of that, which lasts
  // until the next call and is then for Add.
  std::optional<std::string_view> Examine(const RowView& row);
  void Add(const RowView& row, std::string_view shown);
  // For a row whose value is yet to be fetched and examined.
  void Add(const RowView& row, const BlobPointer& large);

  // Whether the page has examined, or may come to hold, as much as it should.
  bool IsFull(const StorageTuning& tuning) const;
  bool has_large_values() const { return !pointers_.empty(); }
  // For a page that ends at the last row that the collector has.
  void DropWaitingRows();

  // Fetches and examines the large values, as RowCollector::Finish would fetch them, and passes on
  // the rows that are left. False if that has ended the page early.
  Task<Result<bool>> Finish(const Storage& storage, ValueStream& values,
                            std::span<const BlobPointer> upcoming, Instant ask_until);

 private:
  struct WaitingRow {
    std::string key;
    Timestamp ts;
    std::string header;
    std::optional<std::string> shown;  // Unset for a large value.
  };

  std::string_view Show(std::string_view matched);
  void PassOn(std::string_view key, Timestamp ts, std::string_view header, std::string_view shown);

  Page& page_;
  const RangeQuery& query_;
  RowCollector& rows_;
  Matcher matcher_;
  std::string projection_;
  size_t examined_rows_ = 0;
  uint64_t examined_bytes_ = 0;
  std::vector<WaitingRow> waiting_;
  uint64_t waiting_bytes_ = 0;
  std::vector<BlobPointer> pointers_;  // Of those that are large.
};

}  // namespace varve
