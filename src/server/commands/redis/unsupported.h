// Errors for the parts of Redis that Varve leaves out.
#pragma once

#include <string_view>

#include "base/result.h"

namespace varve::resp {

// Says which feature is missing, if Redis has a command of that name.
Error UnknownCommand(std::string_view name);

}  // namespace varve::resp
