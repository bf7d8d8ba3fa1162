#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "table/table_info.h"
#include "table/value_stream.h"
#include "table/window_stream.h"

namespace varve {

// What one scan has fetched beyond its rows, which each page hands on to the next. It holds only
// stored bytes, named by object and place, which never change. So it needs no View, and cannot
// alter an answer whichever page takes it up.
class ReadAhead {
 public:
  // A table's index blocks lie apart from its data blocks, so each kind has its own stream.
  enum class Blocks : uint8_t { kIndex, kData };

  // What the page that ended at `key` left, or else a fresh one.
  static std::unique_ptr<ReadAhead> After(const Storage& storage,
                                          std::optional<std::string_view> key, bool reverse);
  // Leaves `scan` for the page that goes on past `key`. Its streams must no longer be in use.
  static void HandOn(const Storage& storage, std::string_view key, std::unique_ptr<ReadAhead> scan);

  // Gives back what After gave to a page that must wait for memory, and has not used it.
  static void PutBack(const Storage& storage, std::unique_ptr<ReadAhead> scan);

  explicit ReadAhead(bool reverse) : reverse_(reverse) {}

  // Whether an earlier page had it, which shows that the scan is a long one.
  bool resumed() const { return resumed_; }
  // Whether it is the one for a page that goes on past `key`.
  bool Continues(std::string_view key, bool reverse) const {
    return reverse == reverse_ && key == last_key_;
  }

  // Keeps the streams of this table for the next page.
  void NoteInUse(ObjectId table);
  // The stream that is reading these blocks, if there is one.
  WindowStream* Find(ObjectId table, Blocks blocks);
  WindowStream& AddStream(Blocks blocks);
  // Opens the table that follows the one that `data` is reading, a step at each call, so that its
  // root, index and first rows are not three waits in a row.
  Task<> Approach(const Storage& storage, const WindowStream& data, const TableInfo& next,
                  uint64_t window_bytes);
  ValueStream& values() { return values_; }

  // Gives up its room in the pool, but remembers how to read.
  void DropBytes();

  // The room that a page of up to `rows` rows is likely to need, if it is like the last.
  size_t ExpectedCharge(size_t rows) const;
  void NotePage(size_t rows, size_t charge);

 private:
  struct Stream {
    WindowStream windows;
    Blocks blocks;
    bool in_use = true;
  };

  struct NextTable {
    NextTable(ObjectId table_before, const Piece& piece, Task<Result<Bytes>> load)
        : after(table_before), root(piece, std::move(load)) {}

    ObjectId after;
    PendingRead root;
    bool primed = false;
    bool in_use = true;
  };

  void KeepStreamsOf(ObjectId table);

  bool reverse_;
  bool resumed_ = false;
  // Of the last page.
  std::string last_key_;
  size_t page_rows_ = 0;
  size_t page_charge_ = 0;

  std::list<Stream> streams_;
  std::list<NextTable> next_tables_;
  ValueStream values_;
};

}  // namespace varve
