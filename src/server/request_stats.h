#pragma once

#include <array>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "base/histogram.h"
#include "base/striped.h"

namespace varve {

// What a request mostly waits for.
enum class RequestKind : uint8_t { kLatestRead, kRecentRead, kPastRead, kScan, kWrite, kOther };

inline constexpr auto kRequestKindNames = std::to_array<std::string_view>(
    {"latest_read", "recent_read", "past_read", "scan", "write", "other"});

// How long a node's requests took, and how they ended. Any thread may call.
class RequestStats {
 public:
  struct Calls {
    Histogram waits;        // Of those that ran.
    uint64_t failed = 0;    // They ran, and gave an error.
    uint64_t rejected = 0;  // They did not run.
  };
  using ErrorCounts = std::map<std::string, uint64_t>;

  // `command` points to a name in the table of commands, and `errors` has the first word of each
  // error in the reply.
  void AddCall(const std::string_view* command, RequestKind kind, Duration wait,
               std::span<const std::string> errors);
  // `command` is null if there is none of that name.
  void AddRejection(const std::string_view* command, std::span<const std::string> errors);

  std::map<std::string_view, Calls> ByCommand() const;
  std::array<Histogram, kRequestKindNames.size()> ByKind() const;
  ErrorCounts Errors() const;

 private:
  struct Tally {
    // By the name's address, which is quicker to find than its text.
    absl::flat_hash_map<std::pair<const std::string_view*, RequestKind>, Calls> calls;
    ErrorCounts errors;
  };

  Striped<Tally> tallies_;
};

}  // namespace varve
