#pragma once

#include "server/commands/command.h"

namespace varve::resp {

// The specs for CLIENT LIST and KILL, and for CONFIG of the slow log's threshold. Null for any
// other form of those commands.
const CommandSpec* RefineClient(const Request& request);
const CommandSpec* RefineNodeConfig(const Request& request);

}  // namespace varve::resp
