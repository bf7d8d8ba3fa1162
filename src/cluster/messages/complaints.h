// How nodes that reach the store but get no reply from the leader make it yield (F5). A complaint
// is only advice: safety never rests on one.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/task.h"
#include "layers/manifest.h"
#include "store/store.h"

namespace varve {

// A node complains after this long without a reply, and then this often.
inline constexpr Duration kComplaintInterval = 1s;

// To find a handover in the store and claim the next epoch takes fewer requests than this.
inline constexpr int kRequestsToTakeOver = 9;

// Whether a node could dial each of its peers, by name. One that it has yet to try is left out.
using Reach = std::map<std::string, bool>;

// A line for each peer: its name, after "+" if it was reached, and otherwise "-".
Bytes EncodeReach(const Reach& reach);
Reach DecodeReach(const Bytes& text);

struct Complaint {
  bool may_lead = false;
  // How long the store takes over a request of this node's, if it may lead.
  Duration request{};
  Reach reach;
};

// By the name of the node that complains.
using Complaints = std::map<std::string, Complaint>;

// `now` is the cluster's clock, as well as the complainer knows it.
Task<Status> Complain(Store& store, std::string name, Complaint complaint, Epoch epoch,
                      Timestamp now);

// Deletes the complaints of the node with this name.
Task<> WithdrawComplaints(Store& store, std::string name);

// The latest complaints of `epoch`, or none unless they `matter`, which is asked before their
// reach is read. Deletes complaints that are out of date.
Task<Result<Complaints>> ReadComplaints(Store& store, Epoch epoch, Timestamp now,
                                        std::function<bool(const Complaints&)> matter);

}  // namespace varve
