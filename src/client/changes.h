// Reading the change feed, and the reply of CURSOR LIST.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/types.h"
#include "client/client.h"

namespace varve::client {

struct Change {
  std::string_view key;
  std::optional<std::string_view> value;  // Unset for a delete.
  Timestamp version;
  std::optional<std::string_view> old;
  // Of those two values. Zero for never, or if they were not asked for.
  Timestamp expires_ts;
  Timestamp old_expires_ts;
};

struct Changes {
  Bytes reply;  // Owns what the other members point to.
  Timestamp until;
  std::vector<Change> changes;
};

Result<Changes> ParseChanges(Bytes reply, bool with_old, bool with_expiries = false);

// A bound is left out if it is empty.
struct FeedOptions {
  std::string prefix;
  std::string from;
  std::string before;
  bool keys_only = false;
  bool with_old = false;
};

// The changes after one timestamp and up to another, with their expiries. The caller should hold
// the first with a pin or a cursor. It goes on at another node if this one fails.
class Feed {
 public:
  Feed(Client& client, Timestamp after, Timestamp until, FeedOptions options = {})
      : client_(client), position_(after), until_(until), options_(std::move(options)) {}

  bool done() const { return position_ >= until_; }
  // Every change up to here has been given.
  Timestamp position() const { return position_; }

  // The next page, which may be empty.
  Task<Result<Changes>> Next();

 private:
  Client& client_;
  Timestamp position_;
  const Timestamp until_;
  const FeedOptions options_;
};

// A cursor's name that the client's user may set, whatever its role.
std::string OwnCursorName(const Client& client, std::string_view stem);
Task<Status> SetCursor(Client& client, std::string name, Timestamp ts);

struct CursorPlace {
  std::string name;
  Timestamp ts;
};

Result<std::vector<CursorPlace>> ParseCursors(std::string_view reply);

}  // namespace varve::client
