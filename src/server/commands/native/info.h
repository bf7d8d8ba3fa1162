#pragma once

#include "server/commands/command.h"

namespace varve::resp {

// INFO [section ...]
Status RunInfo(Call call);

}  // namespace varve::resp
