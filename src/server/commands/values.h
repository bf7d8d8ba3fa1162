// Values in replies.
#pragma once

#include "server/commands/command.h"

namespace varve::resp {

inline void AddValue(const Entry& entry, Reply& reply) {
  entry.present() ? reply.Bulk(entry.value) : reply.Nil();
}

}  // namespace varve::resp
