#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string_view>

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

  explicit ReadAhead(bool reverse) : reverse_(reverse) {}

  // Whether an earlier page had it, which shows that the scan is a long one.
  bool resumed() const { return resumed_; }

  // Keeps the streams of this table for the next page.
  void NoteInUse(ObjectId table);
  // The stream that is reading these blocks, or else a new one.
  WindowStream& StreamOf(ObjectId table, Blocks blocks);
  ValueStream& values() { return values_; }

 private:
  struct Stream {
    WindowStream windows;
    Blocks blocks;
    bool in_use = true;
  };

  bool reverse_;
  bool resumed_ = false;
  std::list<Stream> streams_;
  ValueStream values_;
};

}  // namespace varve
