#pragma once

#include <optional>

#include "base/optional_fields.h"
#include "log/batch.h"
#include "proposal/command.h"
#include "proposal/evidence.h"

namespace varve {

// A command on its way to the leader.
struct Proposal {
  WriteId id;
  // The origin's client connection, whose commits must be judged in order (W5).
  uint64_t session = 0;
  // The leader refuses it after this (W4). On the steady clock, so that a step refuses nothing.
  Timestamp steady_deadline;
  Command command;

  // The rest is for commits.
  Evidence evidence;
  uint64_t fingerprint = 0;
  // The oldest ticket among its blobs.
  std::optional<Timestamp> ticket;
  OptionalFields optional_fields;

  // Roughly its memory, for bounding queues.
  size_t bytes() const {
    size_t bytes = sizeof(Proposal);
    if (const auto* commit = std::get_if<Commit>(&command)) {
      for (const Op& op : commit->ops) bytes += sizeof(Op) + op.key.size() + op.value.size();
      for (const std::string& header : commit->row_headers) bytes += header.size();
      // Its evidence may hold a small value. The size must not change while it is in a queue.
      constexpr size_t kUsualValueBytes = 512;
      for (size_t i = 0; i < std::min(commit->expiries.size(), commit->ops.size()); ++i) {
        bytes += sizeof(Expiry) + (commit->ops[i].kind == OpKind::kExpire ? kUsualValueBytes : 0);
      }
    }
    return bytes;
  }
};

}  // namespace varve
