#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/limits.h"
#include "client/client.h"

namespace varve::client {

// Each bound is RANGE's word of that name, and is left out if empty.
struct ScanOptions {
  std::string from;
  std::string after;
  std::string to;
  std::string before;
  std::string prefix;
  bool reverse = false;
  bool keys_only = false;
  size_t page_rows = kDefaultPageRows;
};

struct Row {
  std::string_view key;
  std::string_view value;  // Empty under keys_only.
  Timestamp version;
};

struct Page {
  Bytes reply;  // Owns what the other members point to.
  Timestamp ts;
  std::optional<std::string_view> next;
  std::vector<Row> rows;
};

Result<Page> ParsePage(Bytes reply);

// The rows at one timestamp, which the caller should pin. It asks for each page while the caller
// works on the one before, and goes on at another node if this one fails.
class Scan {
 public:
  Scan(Client& client, Timestamp ts, ScanOptions options)
      : client_(client), ts_(ts), options_(std::move(options)) {}

  bool done() const { return done_; }

  // The next page, which may be empty. After an error, the next call asks for the same page again.
  Task<Result<Page>> Next();

 private:
  Future<Result<Bytes>> Ask();

  Client& client_;
  Timestamp ts_;
  ScanOptions options_;
  bool done_ = false;
  std::optional<Future<Result<Bytes>>> asked_;
  TaskScope scope_;
};

}  // namespace varve::client
