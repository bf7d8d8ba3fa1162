#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/transfer/line_reader.h"
#include "admin/transfer/row_parser.h"
#include "client/connection.h"

namespace varve::transfer {

// Consecutive rows that fit in one commit. Of those with one key, only the last is put, or only the
// first inserted.
struct Batch {
  client::Request ops;
  bool inserts = false;
  std::vector<size_t> key_hashes;
  uint64_t rows = 0;
  size_t bytes = 0;
  uint64_t first_line = 0;
  uint64_t file_bytes = 0;
  // Set in the last batch, which may be empty: success at the end of the file, or else what is
  // wrong with the row that comes next.
  std::optional<Status> end;
};

// Cuts a file into batches. Its calls block.
class Batcher {
 public:
  // `prefix` goes before every key. Each row's op is INSERT if it `inserts`, or else PUT.
  Batcher(LineReader& lines, RowParser& parser, std::string prefix, bool inserts = false)
      : lines_(lines), parser_(parser), prefix_(std::move(prefix)), inserts_(inserts) {}

  Batch Next();
  // Makes a Next that waits for input fail. Any thread may call it.
  void Interrupt() { lines_.Interrupt(); }

 private:
  // Reads one line, and holds the rows that it completes.
  void ReadLine();

  LineReader& lines_;
  RowParser& parser_;
  const std::string prefix_;
  const bool inserts_;
  FileRows held_;
  std::optional<Status> end_;  // What follows the rows that are held.
};

}  // namespace varve::transfer
