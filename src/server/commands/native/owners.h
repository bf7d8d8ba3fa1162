#pragma once

#include "server/commands/command.h"

namespace varve::resp {

// Which nodes there are, and which of them a client is best served by.
Status RunNodes(Call call);
Status RunOwners(Call call);

}  // namespace varve::resp
