// What any two nodes say to each other, on a link of its own. It is only advice: safety never rests
// on it.
#pragma once

#include "cluster/messages/member.h"

namespace varve {

struct Greeting {
  Member caller;
  // The caller will claim an epoch if most nodes agree.
  bool stands = false;
  OptionalFields optional_fields;
};

// The answer. Its numbers are those of epochs, or zero.
struct Stance {
  // This node leads that epoch, or is in a campaign for it.
  int64_t holds = 0;
  // It has a link to that epoch's leader, who has just shown a sign of life.
  int64_t hears = 0;
  // It has lately been kept from running, so it would make a poor leader.
  bool held_up = false;
  OptionalFields optional_fields;
  // It leads and reaches the store, which has no room for its writes.
  bool lacks_room = false;
};

}  // namespace varve
