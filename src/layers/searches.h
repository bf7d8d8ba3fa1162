// Search::Advance and Search::Finish, for any number of searches.
#pragma once

#include <span>

#include "layers/search.h"

namespace varve {

void AdvanceAll(std::span<Search> searches);
// Call it after AdvanceAll. The loads go side by side.
Task<> FinishAll(std::span<Search> searches);

}  // namespace varve
