#pragma once

#include <memory>
#include <vector>

#include "base/codec.h"
#include "layers/snapshot.h"
#include "table/blob_format.h"
#include "tests/table/test_storage.h"

namespace varve {

// Builds Views from plain rows. Large values go to blobs.
class TestLayers : public TestStorage {
 public:
  using TestStorage::TestStorage;

  // Each layer's rows are oldest first, and later than the layer's before.
  ViewPtr MakeView(const std::vector<TestRows>& runs, const std::vector<TestRows>& generations = {},
                   Timestamp horizon = {}) {
    Manifest manifest;
    Timestamp& cut_ts = manifest.cut.time.ts;
    for (const TestRows& rows : runs) {
      manifest.tree.row_runs.insert(manifest.tree.row_runs.begin(), {WriteRun(Stored(rows))});
      if (!rows.empty()) cut_ts = rows.back().ts;
    }

    View view{.applied = {cut_ts}};
    for (const TestRows& rows : generations.empty() ? std::vector<TestRows>(1) : generations) {
      const auto generation = std::make_shared<Generation>(view.applied.ts);
      for (const TestRow& row : Stored(rows)) generation->Add(Space::kRows, row.view());
      if (!rows.empty()) view.applied.ts = rows.back().ts;
      view.generations.push_back(generation);
    }
    view.checkpoint = std::make_shared<Checkpoint>(storage(), std::move(manifest));
    view.state = std::make_shared<ClusterState>(ClusterState{.horizon = horizon});
    return std::make_shared<View>(std::move(view));
  }

  Result<Entry> Get(const ViewPtr& view, Timestamp ts, std::string_view key, ValueRange part = {}) {
    ASSIGN_OR_RETURN(const Snapshot snapshot, Snapshot::At(view, ts));
    return box().Run(snapshot.Get(key, part));
  }

  Result<Page> Range(const ViewPtr& view, Timestamp ts, const RangeQuery& query) {
    ASSIGN_OR_RETURN(const Snapshot snapshot, Snapshot::At(view, ts));
    return box().Run(snapshot.Range(query));
  }

  Result<std::vector<HistoryEntry>> History(const ViewPtr& view, std::string_view key,
                                            size_t limit) {
    ASSIGN_OR_RETURN(const Snapshot snapshot, Snapshot::At(view, view->applied_ts()));
    return box().Run(snapshot.History(key, limit));
  }

 private:
  TestRows Stored(TestRows rows) {
    for (TestRow& row : rows) {
      if (row.payload.size() < storage().tuning.large_value_bytes) continue;
      const ObjectId id = NewId();
      BlobBuilder blob(storage().cluster, id,
                       kBlobHeaderBytes + StoredValueSize(row.payload.size()));
      row.kind = RowKind::kPointer;
      row.payload = Encode(blob.Add(row.payload)).view();
      objects().Write(ObjectName(ObjectKind::kBlob, id), std::move(blob).Finish());
    }
    return rows;
  }
};

inline TestRows RowsOf(const Page& page) {
  TestRows rows;
  for (const PageRow& row : page.rows) {
    rows.push_back(TestRow::Of({row.key, row.version, RowKind::kInline, row.value}));
  }
  return rows;
}

// Turns a query into the one for the page after `page`.
inline void Resume(RangeQuery& query, const Page& page) {
  (query.reverse ? query.range.upper : query.range.lower) = Bound{*page.next, false};
}

}  // namespace varve
