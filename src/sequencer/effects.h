#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "layers/cluster_state.h"
#include "log/batch.h"
#include "proposal/evidence.h"

namespace varve {

// Turns the ops of one commit, once their conditions hold, into its verdict's mutations: the rows,
// and a timer for each row that will expire (E2).
class Effects {
 public:
  // The verdict has its timestamp. Its mutations will point into the commit and `timer_keys`.
  Effects(const Commit& commit, const ClusterState& state, Verdict& verdict,
          std::vector<Bytes>& timer_keys)
      : commit_(commit), state_(state), verdict_(verdict), timer_keys_(timer_keys) {}

  // `op` is one of the commit's, and `key` is as of its timestamp, or empty for a blind write.
  Status Add(Op& op, const KeyState& key);

  // For the receipt.
  int64_t number() const { return sum_.value_or(static_cast<int64_t>(changed_)); }

 private:
  void Write(Op& op, const KeyState& key, std::string_view later_fields);
  void Delete(const Op& op, const KeyState& key);
  Status TakeOldValue(Op& op, const KeyState& key, const Expiry& expiry) const;
  void MoveTimer(const Op& op, const KeyState& key, Timestamp expires_ts);
  Timestamp ts() const { return verdict_.receipt.ts; }

  const Commit& commit_;
  const ClusterState& state_;
  Verdict& verdict_;
  std::vector<Bytes>& timer_keys_;
  uint64_t changed_ = 0;
  std::optional<int64_t> sum_;
};

}  // namespace varve
