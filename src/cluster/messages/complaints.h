// How nodes that reach the store but not the leader make it yield (F5). A complaint is an empty
// object whose name says it all. It is only advice: safety never rests on one.
#pragma once

#include <map>
#include <string>

#include "base/task.h"
#include "cluster/messages/member.h"
#include "layers/manifest.h"
#include "store/store.h"

namespace varve {

// A node complains after this long without a reply, and then this often.
inline constexpr Duration kComplaintInterval = 1s;

// `now` is the newest timestamp that the complainer has read from the log.
Task<> Complain(Store& store, Member self, Epoch epoch, Timestamp now);

// Deletes the complaints of the node with this name.
Task<> WithdrawComplaints(Store& store, std::string name);

// The nodes that have lately complained of `epoch`, and whether each may lead. Deletes complaints
// that are out of date.
Task<Result<std::map<std::string, bool>>> ReadComplaints(Store& store, Epoch epoch, Timestamp now);

}  // namespace varve
