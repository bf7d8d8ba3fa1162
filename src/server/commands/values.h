// Values in replies.
#pragma once

#include "server/commands/command.h"

namespace varve::resp {

// Fails with kOverloaded if the node cannot now hold a reply with these values.
inline Status AdmitValues(const Client& client, const Entries& found) {
  size_t bytes = 0;
  for (const Entry& entry : found.entries) bytes += entry.value.size();
  return client.service.memory.Admit(bytes);
}

inline void AddValue(const Entry& entry, Reply& reply) {
  entry.present() ? reply.Bulk(entry.value) : reply.Nil();
}

}  // namespace varve::resp
