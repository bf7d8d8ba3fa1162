#pragma once

#include <memory>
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
  std::vector<std::string> filter;  // RANGE's words for it.
  // The most in one page. By default, enough for rows of a few hundred bytes to fill one.
  size_t page_rows = 16'000;
  // Only for a cluster in format 4, since release 0.4.0 would refuse it.
  bool with_expiries = false;
  bool with_expired =
      false;  // With those, also the rows that have expired and are not yet deleted.
};

struct Row {
  std::string_view key;
  std::string_view value;  // Empty under keys_only.
  Timestamp version;
  Timestamp expires_ts;  // Zero for never, or if it was not asked for.
};

struct Page {
  Bytes reply;  // Owns what the other members point to.
  Timestamp ts;
  std::optional<std::string_view> next;
  std::vector<Row> rows;
};

Result<Page> ParsePage(Bytes reply, bool with_expiries = false);

// The rows at one timestamp, which the caller should pin. It asks for each page as soon as the one
// before begins to arrive, and goes on at another node if this one fails. Pages grow while the
// caller has to wait for them, and shrink while it does not: a large page hides a long round trip,
// and a small one holds up the node's other clients less. They also shrink while a node has no room
// for them.
class Scan {
 public:
  Scan(Client& client, Timestamp ts, ScanOptions options)
      : client_(client), ts_(ts), options_(std::move(options)) {}

  bool done() const { return done_; }

  // The next page, which may be empty. After an error, the next call asks for the same page again.
  Task<Result<Page>> Next();

 private:
  // A request for one page. Destroying it ends its retries.
  struct Asked {
    Asked(Client& client, Request request, Client::Shrink shrink, std::optional<std::string> from);

    std::optional<std::string> past;
    Promise<Bytes> head;
    TaskScope scope;
    Future<Result<Bytes>> reply;
  };

  // For the page that goes on past this key, or else for the first.
  Request MakeRequest(const std::optional<std::string>& past, size_t rows) const;
  std::unique_ptr<Asked> Ask(const std::optional<std::string>& past);

  Client& client_;
  Timestamp ts_;
  const ScanOptions options_;
  size_t page_rows_ = kDefaultPageRows;
  size_t fitting_rows_ = kMaxPageRows;  // Halves when a node refuses a page, and creeps back.
  std::optional<std::string> past_;     // Where the last page that was given ended.
  bool done_ = false;
  std::unique_ptr<Asked> asked_;
};

}  // namespace varve::client
