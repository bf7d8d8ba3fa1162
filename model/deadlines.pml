/* A write with a deadline, and a fresh read of its key at a follower, when machines may have been
 * frozen with their clocks (W8, F13, M1, M2). The write has a NOTAFTER, or with -DMAXTS a MAXTS.
 *
 * The promises: once the write is settled, a read lacks it only if it never applies, and a copy
 * that arrives only then is refused. A NOTAFTER is settled when its deadline passes. So is a MAXTS,
 * unless the whole panel was frozen. Then it is settled once a later timestamp has been applied.
 * A panel sits throughout, and the store's clock never stops.
 */

mtype = {
  W8_ASKS_THE_TIME, F13_FROM_ARRIVAL, F13_STORE_DATES_READS, F13_OVERDUE_HOLDS_READS,
  F13_HELD_SINCE_ARRIVAL,
  F13_LATE_SLOT, F13_UNDATED_SLOT, M1_DEPUTYS_CLOCK, M2_TIMESTAMP,
  VOUCH_PASSES_WRITE, LANDS_AFTER_DEADLINE
};
#include "variants.pml"

#ifdef MAXTS
#define STRICT false
#else
#define STRICT true
#endif

mtype:stage = { SENT, ARRIVED, JUDGED, APPLIED, REFUSED };
mtype:stage write = SENT;

bool passed;                         /* By the client's clock, and the store's. */
bool leader_frozen, deputies_frozen; /* As it passed. */
bool leader_knows;                   /* By its own clock, or by a date that it has heard. */
bool later_applied;                  /* A batch that closes a timestamp above the deadline. */
bool lacked;                         /* By a read that began once the write was settled. */

#define SETTLED \
  (later_applied || \
   passed && (STRICT || !leader_frozen || !deputies_frozen || LACKS(M2_TIMESTAMP)))

/* Anything may happen between an answer's making and its arrival. */
inline ask_store() {
  answer = passed;
  leader_knows = leader_knows || answer
}

/* A vouch does not count if the deputy's clock has gained on the leader's. */
inline ask_panel() {
  answer = leader_frozen && !deputies_frozen;
  when(answer && !LACKS(M1_DEPUTYS_CLOCK), ask_store())
}

active proctype Time() {
  atomic {
    passed = true;
    if :: leader_frozen = true :: leader_knows = true fi;
    if :: deputies_frozen = true :: skip fi
  }
  leader_knows = true; /* Its own clock gets there in the end. */
  d_step { write != JUDGED -> later_applied = true }
}

active proctype Write() {
  bool answer, came_late;
  d_step { write = ARRIVED; came_late = SETTLED }
  if
  :: LACKS(W8_ASKS_THE_TIME)
  :: !LACKS(W8_ASKS_THE_TIME) && STRICT -> ask_store()
  :: !LACKS(W8_ASKS_THE_TIME) && !STRICT -> ask_panel()
  fi;
  write = (leader_knows -> REFUSED : JUDGED);
  d_step {
    write == JUDGED;
    write = APPLIED;
    reach(LANDS_AFTER_DEADLINE, passed);
    assert(!came_late)
  }
}

#define IS_OUT (write == JUDGED || write == ARRIVED && !LACKS(F13_FROM_ARRIVAL))

active proctype Read() {
  bool answer, settled, in_slot, dated, passes;
  settled = SETTLED;
  in_slot = write == APPLIED; /* The question arrives, and takes the newest confirmed slot. */
  d_step {                    /* The look begins. */
    /* An overdue write holds up only the looks that began after it came. */
    passes = write == SENT || write == ARRIVED && LACKS(F13_HELD_SINCE_ARRIVAL);
    dated = STRICT && IS_OUT && !LACKS(F13_STORE_DATES_READS);
    when(!dated && write == APPLIED && !LACKS(F13_UNDATED_SLOT), in_slot = true)
  }
  if
  :: dated -> ask_store()
  :: else -> ask_panel()
  fi;
  d_step {
    when(write == APPLIED && leader_knows && !LACKS(F13_LATE_SLOT), in_slot = true);
    /* Otherwise the read waits for a later look. */
    when(write != JUDGED || !leader_knows || passes || LACKS(F13_OVERDUE_HOLDS_READS),
         lacked = settled && !in_slot;
         reach(VOUCH_PASSES_WRITE, write == JUDGED && !dated))
  }
}

active proctype Promise() {
  lacked && write == APPLIED -> assert(false)
}
