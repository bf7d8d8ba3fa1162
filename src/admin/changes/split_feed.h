#pragma once

#include <deque>

#include "base/async.h"
#include "client/changes.h"

namespace varve {

// The changes after one timestamp and up to another. A feed's next page depends on its last, so
// this reads several ranges of keys side by side. Only the changes of each key come in order.
class SplitFeed {
 public:
  SplitFeed(client::Client& client, Timestamp after, Timestamp until)
      : client_(client), after_(after), until_(until) {}

  bool done() const { return !feeds_.empty() && asked_.empty(); }
  // A page, whose `until` holds only for its own range. Do not call it after an error.
  Task<Result<client::Changes>> Next();

 private:
  struct Asked {
    client::Feed* feed;
    Future<Result<client::Changes>> page;
  };

  // Cuts the keys into ranges that share the first page of changes evenly.
  Task<Status> Split();
  void Ask(client::Feed& feed) { asked_.push_back({&feed, Start(asking_, feed.Next())}); }

  client::Client& client_;
  const Timestamp after_;
  const Timestamp until_;
  std::deque<client::Client> clients_;  // A node works only so far ahead on one connection.
  std::deque<client::Feed> feeds_;
  std::deque<Asked> asked_;
  TaskScope asking_;
};

}  // namespace varve
