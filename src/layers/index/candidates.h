#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/read_budget.h"
#include "layers/course.h"
#include "layers/index/entry.h"
#include "layers/view.h"

namespace varve {

// The entries that serve one filtered query.
struct IndexedTerm {
  IndexId index = 0;
  Term term = kNoTerm;
};

// Of the indexes that are ready at `ts` and fit the query, the one with the most fields.
std::optional<IndexedTerm> ChooseIndex(const View& view, Timestamp ts, const RangeQuery& query);

// Walks, in a query's order, some of the keys in its range: at least all whose rows have the term
// at one timestamp (I1). It is used as a RowCursor is. The View must outlive it.
class Candidates {
 public:
  Candidates(const View& view, Timestamp ts, const RangeQuery& query, IndexedTerm wanted,
             ReadBudget::Reservation* reservation);

  bool waiting() const;
  Task<Status> Load();
  bool done() const { return nearest_ == nullptr; }

  // A key may come several times in a row.
  std::string_view key() const { return nearest_->key(); }
  // If this is false every time that a key comes, its row does not have the term.
  bool may_match() const;
  void Next();

 private:
  // Rows or entries, of which the newest at the timestamp says whether its key is a candidate.
  struct Source {
    std::string_view key() const { return cursor->row().key.substr(head_bytes); }

    Course course;
    size_t head_bytes = 0;  // Before the row's key, in each of the cursor's.
    std::unique_ptr<RowCursor> cursor;
  };

  void AddEntries(const View& view, const KeyRange& range, const std::string& head,
                  const std::vector<const Generation*>& generations,
                  ReadBudget::Reservation* reservation);
  void AddRows(const Generation& generation, const KeyRange& range);
  void Settle();

  const Timestamp ts_;
  const bool reverse_;
  // The keys of the newest rows, which have no entries yet.
  Generation uncovered_{Timestamp{}};
  std::vector<Source> sources_;
  Source* nearest_ = nullptr;
};

}  // namespace varve
