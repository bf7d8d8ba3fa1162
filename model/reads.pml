/* Followers and fresh reads, with no trust in clocks (L1, L5, F3, F8).
 *
 * The promises: a follower applies only the one history, and a proof covers every write that was
 * acknowledged before the read arrived. One of the three stories below is told in each run.
 */

#ifndef CANDIDATES
#define CANDIDATES 2
#endif
#ifndef SLOTS
#define SLOTS 4
#endif

mtype = {
  L1_ONLY_CONFIRMED, L1_START_CONFIRMS_NOTHING, L1_PUSH_OF_OWN_EPOCH,
  F3_GATE, F3_AFTER_ARRIVAL, F3_START_CONFIRMED, F8_VIEW_FIRST,
  F3_SLOT_ABSENT, F3_EVERY_START_ABSENT, F3_UNCONFIRMED_TOO, L5_CUT_IN_PROOF,
  START_APPLIED, LATEST_AFTER_FAILOVER, RECENT_WITHOUT_LEADER
};

#include "log.pml"

inline follow() {
  atomic {
    read_on(CANDIDATES);
    if
    :: last > START_SLOT(epoch) -> act_on(epoch, sent[RECORD(epoch, last)] - 1)
       /* A push. */
    :: HAS_LED(epoch) && leader[epoch].confirmed >= last -> act_on(epoch, last)
    :: LACKS(L1_PUSH_OF_OWN_EPOCH) && acted >= last -> act_on(epoch, last)
    :: LACKS(L1_START_CONFIRMS_NOTHING) && epoch > 0 -> act_on(epoch, START_SLOT(epoch) - 1)
    :: LACKS(L1_ONLY_CONFIRMED) -> act_on(epoch, last)
    fi;
    reach(START_APPLIED, epoch == 2)
  }
}

/* A LATEST read, or a follower's question for one, comes to any node that thinks that it leads.
 * The slot is taken first, from its View, while another thread goes on confirming records. */
#define VOUCHES(n) (HAS_LED(n) || LACKS(F3_START_CONFIRMED) && sent[START(n)])

inline prove_by_gate() {
  atomic { select (epoch : 0 .. CANDIDATES); GATE_OPEN(epoch) || !LACKS(F3_AFTER_ARRIVAL) }
  d_step {
    VOUCHES(epoch) ->
    told = acted;
    last = leader[epoch].confirmed;
    when(LACKS(F8_VIEW_FIRST) && last > START_SLOT(epoch), last--)
  }
  d_step {
    GATE_OPEN(epoch) || LACKS(F3_GATE) || LACKS(F3_AFTER_ARRIVAL) ->
    assert(last >= told);
    reach(LATEST_AFTER_FAILOVER, epoch == 2 && told > START_SLOT(2))
  }
}

/* A RECENT read comes to a follower, which finds the end of the log in the store. */
inline prove_by_store() {
  atomic { read_on(CANDIDATES) }
  d_step {
    last < SLOTS && (ABSENT(RECORD(epoch, last + 1)) || LACKS(F3_SLOT_ABSENT)) &&
    (cut <= last || LACKS(L5_CUT_IN_PROOF)) ->
    told = acted;
    when(LACKS(F3_UNCONFIRMED_TOO), last = FIRST_IN_DOUBT(epoch, last) - 1)
  }
  do
  :: d_step { !GATE_OPEN(epoch) && ABSENT(START(epoch + 1)) -> epoch++ }
  :: GATE_OPEN(epoch) || LACKS(F3_EVERY_START_ABSENT) && ABSENT(START(epoch + 1)) -> break
  od;
  atomic {
    assert(last >= told);
    reach(RECENT_WITHOUT_LEADER, epoch == 2 && !sent[START(2)] && told > 0)
  }
}

active proctype Reader() {
  byte epoch, last;
  byte told; /* The last slot that any client could have heard of when the read arrived. */
  if :: follow() :: prove_by_gate() :: prove_by_store() fi
}
