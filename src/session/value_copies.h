// To change the expiry of a large value writes the value again, since its blob may be on its way
// out (B2). The receiving node fetches it for that.
#pragma once

#include "proposal/proposal.h"

namespace varve {

// The size of the large values that the proposal's evidence shows its kExpire ops to need.
uint64_t BytesToCopy(const Proposal& proposal);

// Puts those values, as `view` has them, in their ops. One that cannot be read is left out, and the
// leader then refuses the commit unless it can do without.
Task<> CopyValues(ViewPtr view, Proposal& proposal);

}  // namespace varve
