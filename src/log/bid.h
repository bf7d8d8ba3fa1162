// A leader whose clock stood still cannot tell that its lease has lapsed, and so that a fence may
// be on its way. On a store that may misplace a create, a candidate therefore says so first, by a
// bid. It bids and then looks for the record. The leader creates the record and then looks for the
// bid. So at least one sees the other, whatever their clocks say (L12).
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/task.h"
#include "log/record.h"
#include "store/store.h"

namespace varve {

std::string BidName(LogPosition position);
std::optional<LogPosition> ParseBidName(std::string_view name);

// Bids for a slot, and gives whether it was still empty afterwards. Only then may it be fenced.
Task<Result<bool>> Bid(Store& store, LogPosition position);

// Makes one attempt to create a record, as CreateExactly does. Gives whether a fence may be on its
// way to the slot: there is a bid, or the store would not say.
Task<Result<bool>> CreateAndLookForBid(Store& store, LogPosition position, Bytes object);

}  // namespace varve
