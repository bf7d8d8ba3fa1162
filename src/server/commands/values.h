// What the commands that read and write values share.
#pragma once

#include "server/commands/command.h"

namespace varve::resp {

// Plans a read of the keys from the request's word `first` on.
inline Status PlanKeys(const Request& request, size_t first, Read& read) {
  for (size_t i = first; i < request.size(); ++i) read.keys.push_back(request[i]);
  return kOk;
}

inline Write OneOp(Op op, Answer answer, std::optional<Expiry> expiry = std::nullopt) {
  Write write{.answer = answer};
  AddOp(write.commit, std::move(op), expiry);
  return write;
}

inline void AddValue(const Entry& entry, Reply& reply) {
  entry.present() ? reply.Bulk(entry.value) : reply.Nil();
}

}  // namespace varve::resp
