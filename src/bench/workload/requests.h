// The benchmark's requests, and the checks that turn each reply into claims for the ledger.
#pragma once

#include <optional>
#include <string_view>

#include <absl/container/inlined_vector.h>

#include "bench/checks/ledger.h"
#include "client/scan.h"

namespace varve::bench {

struct Read {
  uint64_t key = 0;
  std::optional<Timestamp> at;  // Nothing for LATEST.
  Timestamp acknowledged;       // The observations's, from before it was sent.
};

// Checks that LATEST, which was `ts` for a request about `key`, missed no acknowledged commit.
void CheckLatest(Ledger& ledger, uint64_t key, Timestamp ts, Timestamp acknowledged);
void CheckRead(Ledger& ledger, const Read& read, std::string_view reply);

struct Op {
  enum class Verb : uint8_t { kPut, kInsert, kUpdate, kDelete, kCheck };

  Verb verb = Verb::kPut;
  uint64_t key = 0;
  std::optional<Timestamp> version;  // For CHECK, or as a lone op's IFVERSION.
  uint64_t rank = 0;
  WriteId write = 0;  // Set by BeginWrite.
};

// One op is sent as its own command, and several, of different keys, as a COMMIT.
struct Write {
  absl::InlinedVector<Op, 1> ops;
  std::optional<Timestamp> read_at;
  std::optional<Timestamp> deadline;
  const char* deadline_word = "MAXTS";  // Or NOTAFTER.
  Timestamp acknowledged;               // Set by BeginWrite.
};

// Enters the write in the ledger, and gives the request to send. CheckWrite must follow.
client::Request BeginWrite(Ledger& ledger, Write& write);
void CheckWrite(Ledger& ledger, const Write& write, const Result<std::string_view>& reply);

// Follows one forward scan at `ts` of the keys from `first` up to, but not including, `end`.
class ScanCheck {
 public:
  // What becomes of each key's state: it is judged by its history, or begins that history.
  enum class Use : uint8_t { kJudge, kAdopt };

  ScanCheck(Ledger& ledger, Timestamp ts, uint64_t first, uint64_t end, Use use = Use::kJudge)
      : ledger_(ledger), ts_(ts), next_(first), end_(end), use_(use) {}

  client::ScanOptions options(size_t page_rows) const;
  // Every key before this one is accounted for.
  uint64_t next() const { return next_; }

  void Check(const client::Page& page);

 private:
  void ClaimAbsentUntil(uint64_t key);

  Ledger& ledger_;
  const Timestamp ts_;
  uint64_t next_;
  const uint64_t end_;
  const Use use_;
};

}  // namespace varve::bench
