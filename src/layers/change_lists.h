#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/task.h"
#include "layers/changes.h"
#include "table/row.h"

namespace varve {

// Tables are in the order of keys, and the feed needs that of time. So one pass over them lists
// which keys changed when, for as long a span as memory allows, and all of a node's feeds take
// their pages from that. A list names no table or blob, so it holds in every View (V7). Any thread
// may use this.
class ChangeLists : public std::enable_shared_from_this<ChangeLists> {
  struct List;

 public:
  struct Sizes {
    size_t total_bytes = 0;  // Of all lists. A list keeps its first bucket even beyond this.
    size_t bucket_bytes = 0;
  };

  // The next row that a pass has to look at.
  struct Position {
    std::string key;
    Timestamp ts;
  };

  // The right to go on with a list's pass, which one read has at a time. Whatever it has not saved
  // is left to the next.
  class Pass {
   public:
    Pass(std::shared_ptr<ChangeLists> lists, List& list, Sizes sizes);
    Pass(const Pass&) = delete;
    Pass& operator=(const Pass&) = delete;
    ~Pass();

    // Unset at the range's start.
    const std::optional<Position>& start() const { return start_; }
    // The list wants the rows after the one, and up to the other. Saving may bring that forward.
    Timestamp after() const { return after_; }
    Timestamp until() const { return until_; }

    void Add(const RowView& row);
    // With no `next`, the pass is over.
    void Save(std::optional<Position> next);

   private:
    const std::shared_ptr<ChangeLists> lists_;
    List& list_;
    const Sizes sizes_;
    const std::optional<Position> start_;
    const Timestamp after_;
    Timestamp until_;
    std::string added_;
  };

  // Those changes that a read has come for, or else what it must do first. With neither, another
  // read has the pass.
  struct Found {
    // In it, the value of a write is empty.
    std::optional<ChangePage> page;
    std::unique_ptr<Pass> pass;
  };

  // What a View's tables hold in full: the rows after its horizon and up to its cut.
  struct Tables {
    Timestamp horizon;
    Timestamp cut;
  };

  ChangeLists();
  ~ChangeLists();

  // The next whole commits after `since`, up to the one that reaches `limit` changes. `since` is no
  // earlier than the horizon, and before the cut.
  Found Find(const KeyRange& range, Timestamp since, size_t limit, Tables tables, Sizes sizes);

  size_t bytes() const;

 private:
  static Task<> DropIdleLists(std::weak_ptr<ChangeLists> weak);

  // These need the mutex.
  List& ListFor(const KeyRange& range, Timestamp since, Timestamp cut);
  size_t TotalBytes() const;
  void Trim(size_t most_bytes);

  mutable std::mutex mutex_;
  std::list<List> lists_;
  bool watched_ = false;  // DropIdleLists is running.
};

}  // namespace varve
