#pragma once

#include <string>
#include <vector>

#include "sim/run/expiries.h"
#include "sim/run/stage.h"

namespace varve::sim {

// Draws requests that are likely to collide, and to name timestamps and versions that matter.
class Requests {
 public:
  // Draws the keys, and how likely each kind of op is.
  explicit Requests(Stage& stage);

  // Has the same keys and kinds, and a random stream of its own.
  Requests Split();

  std::string Key() { return random_.Pick(keys_); }
  // One that some answer gave, or one next to it. Mostly a new one.
  Timestamp PastTime();
  Deadline AnyDeadline();
  When AnyWhen();
  KeyRange AnyRange();
  RangeQuery AnyQuery();
  GetCall AnyGet(When when);
  // Every `stride`th byte is random, and the rest are zero.
  Bytes Noise(size_t size, size_t stride);
  // A commit of one op.
  Commit AnyOpOn(std::string key) { return expiries_.AddTo({{AnyOp(std::move(key))}}); }
  Commit AnyCommit();
  // A commit that writes nothing, whatever the state.
  Commit HarmlessCommit();

 private:
  Op AnyOp(std::string key);
  Bytes Value();
  // The newest that any read has seen.
  Timestamp LastSeenVersion(const std::string& key) const;

  Stage& stage_;
  Random random_;
  std::vector<std::string> keys_;
  std::vector<OpKind> kinds_;
  Expiries expiries_{stage_};
};

}  // namespace varve::sim
