// The records that a dead leader's seats held and the store lacked (H8), and their objects.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/task.h"
#include "log/seat_entry.h"
#include "store/store.h"

namespace varve {

// The records that these entries make, from `first` on, for the start of `successor`.
std::vector<Record> Rebuild(LogPosition first, std::span<const SeatEntry> entries, Epoch successor);

// Of the object that holds the rebuilt records of a start that has some.
std::string TailName(LogPosition start, const RebuiltTail& tail);
Bytes SealTail(ClusterId cluster, const std::string& name, const std::vector<Record>& records);
// Fails with kNotFound, and with kCorrupt unless the records lead up to the start.
Task<Result<std::vector<Record>>> LoadTail(Store& store, ClusterId cluster, Record start);

// Leaves in the store what one disk holds from `end` on, for a takeover. A node does so if it finds
// neither a live seat nor all the other disks.
Task<Status> DepositTail(Store& store, ClusterId cluster, LogPosition end, SeatTail tail);
// All that are sound.
Task<Result<std::vector<SeatTail>>> LoadDeposits(Store& store, ClusterId cluster, LogPosition end);

// For the name of a record, a tail or a deposit: the place in the log with which it is collected.
std::optional<LogPosition> PlaceInLog(std::string_view name);

}  // namespace varve
