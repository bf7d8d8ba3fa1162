#pragma once

#include <deque>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "admin/revert/touched_keys.h"
#include "client/client.h"

namespace varve {

struct RevertCounts {
  uint64_t keys() const { return put + deleted + left + unchanged; }

  uint64_t put = 0;
  uint64_t deleted = 0;
  uint64_t left = 0;
  uint64_t unchanged = 0;
};

// Undoes the writes after `to` and up to `until`. It follows the change feed all the while, and
// makes each commit conditional on its keys not having changed since it last looked. So it
// overwrites no later write, and keeps nothing that a second run would need.
class Reverter {
 public:
  // Is given the newest change of a key that is left alone, with its value at `to` as the old one.
  using OnLeft = std::function<void(const client::Change&)>;

  // The caller holds `to` with a pin. With no prefixes, it covers every key.
  Reverter(client::Client& client, Timestamp to, Timestamp until,
           std::vector<std::string> prefixes);

  // Goes through the keys once. Unless it `writes`, it only counts. `on_left` may be null.
  Task<Status> Pass(bool writes, OnLeft on_left);

  // Of the last pass, as far as it came.
  const RevertCounts& counts() const { return counts_; }

 private:
  using Keys = std::span<const TouchedKeys::Entry* const>;

  // The values of some keys at one timestamp.
  struct Values {
    Bytes reply;
    std::vector<std::optional<std::string_view>> values;
  };

  // Writes that go in one commit.
  struct Group {
    client::Request ops;
    std::vector<const TouchedKeys::Entry*> keys;
    uint64_t deletes = 0;
    size_t bytes = 0;
  };

  Task<Status> CatchUp();
  Task<Result<Values>> Fetch(client::Client& client, Keys keys, Timestamp ts);
  Task<Status> Mend(client::Client& client, Keys keys);
  Task<Status> Commit(client::Client& client, Group group);

  client::Client& client_;
  const Timestamp to_;
  const Timestamp until_;
  std::vector<std::string> prefixes_;  // None starts with another.
  std::deque<client::Client> workers_;
  TouchedKeys touched_;
  Timestamp seen_ts_;  // `touched_` has every change up to here.
  size_t batch_keys_ = 16;

  bool writes_ = false;
  OnLeft on_left_;
  RevertCounts counts_;
  std::vector<const TouchedKeys::Entry*> again_;  // Their commit was refused, or is in doubt.
  Status last_refusal_ = kOk;
};

}  // namespace varve
