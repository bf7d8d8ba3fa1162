// What the commands that read values share.
#pragma once

#include "server/commands/command.h"

namespace varve::resp {

// Plans a read of the keys from the request's word `first` on.
inline Status PlanKeys(const Request& request, size_t first, Read& read) {
  for (size_t i = first; i < request.size(); ++i) read.keys.push_back(request[i]);
  return kOk;
}

inline void AddValue(const Entry& entry, Reply& reply) {
  entry.present() ? reply.Bulk(entry.value) : reply.Nil();
}

}  // namespace varve::resp
