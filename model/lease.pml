/* Leases, which spare a read the look at the gate if clocks are trusted (F1 to F3, F11).
 *
 * The promise: while a lease lasts, its slot covers every acknowledged write. Time passes
 * in ticks, at any moment, and all clocks run at one rate. Each record may state any lease. A
 * candidate is taken to have read each record as it was sent, which is the worst case. A record's
 * lease runs from the sending of the record that it confirms, or of the epoch's first.
 */

#ifndef CANDIDATES
#define CANDIDATES 2
#endif
#ifndef SLOTS
#define SLOTS 4
#endif
#define LONGEST_LEASE 2
#include "epochs.pml"

mtype = {
  F1_FROM_FIRST_ATTEMPT, F1_ONCE_CONFIRMED, F1_REPLACES, F1_HANDOVER_ENDS, F1_NONE_AFTER_HANDOVER,
  F2_WAIT, F2_EVERY_UNCONFIRMED, F2_LAST_CONFIRMED,
  F11_CLOCK_COUNTS_FREEZES,
  LEASE_BEHIND_CLOSED_GATE, SUCCESSOR_HOLDS_LEASE, HANDOVER_SKIPS_WAIT
};

#define AT(n, slot) ((n) * (SLOTS + 1) + (slot))
byte left[AT(CANDIDATES + 1, 0)]; /* Of each record's lease. */
byte young[AT(CANDIDATES + 1, 0)]; /* Of the longest lease that runs from each record's sending. */

typedef Holder {
  byte lease;   /* What is left of it. */
  byte handover /* The slot of its last record, or 0. */
}
Holder holder[CANDIDATES + 1];
#define my holder[number]

#define COUNT_DOWN(timer) timer = MAX(timer, 1) - 1

/* The last record that is known to be confirmed, and the one or two after it. */
#define LAST_CONFIRMED (FIRST_IN_DOUBT(epoch, last) - 1)
#define RUN_OUT(slot) (left[AT(epoch, slot)] == 0)
#define WAITED (RUN_OUT(last) && \
                (RUN_OUT(LAST_CONFIRMED + 1) || LACKS(F2_EVERY_UNCONFIRMED)) && \
                (RUN_OUT(LAST_CONFIRMED) || LACKS(F2_LAST_CONFIRMED)))
/* If the log ends in a start, its writer has done the waiting. */
#define MAY_START \
  (last == START_SLOT(epoch) || last == holder[epoch].handover || WAITED || LACKS(F2_WAIT))

inline append(stated) {
  MAY_SEND && !my.handover && (stated == LONGEST_LEASE || !LACKS(F1_FROM_FIRST_ATTEMPT)) ->
  send_record();
  young[AT(number, me.tried)] = LONGEST_LEASE;
  left[AT(number, me.tried)] =
      (stated -> young[AT(number, MAX(me.confirmed, START_SLOT(number) + 1))] : 0);
  when(LACKS(F1_ONCE_CONFIRMED), my.lease = stated)
}

inline hand_over() {
  MAY_SEND && !my.handover ->
  when(!LACKS(F1_HANDOVER_ENDS), my.lease = 0);
  send_record();
  my.handover = me.tried
}

#define EARNED (LACKS(F1_FROM_FIRST_ATTEMPT) -> LONGEST_LEASE : left[AT(number, me.confirmed)])

inline renew() {
  if
  :: my.handover && !LACKS(F1_NONE_AFTER_HANDOVER)
  :: else -> my.lease = MAX(EARNED, (LACKS(F1_REPLACES) -> my.lease : 0))
  fi
}

active [CANDIDATES + 1] proctype Node() {
  CANDIDATE;
  if
  :: id == 0
  :: win_number();
     atomic { MAY_START -> reach(HANDOVER_SKIPS_WAIT, last > START_SLOT(epoch) && !WAITED) }
     write_start();
     d_step { confirm_start() }
  fi;
  do
  :: d_step { append(0) }
  :: d_step { append(LONGEST_LEASE) }
  :: d_step { hand_over() }
  :: d_step { hear_answer() }
  :: d_step { MAY_CONFIRM -> confirm(); renew() }
  od
}

active proctype Time() {
  do
  :: d_step {
       for (i : 0 .. AT(CANDIDATES, SLOTS)) { COUNT_DOWN(left[i]); COUNT_DOWN(young[i]) }
       for (i : 0 .. CANDIDATES) {
         when(!LACKS(F11_CLOCK_COUNTS_FREEZES), COUNT_DOWN(holder[i].lease))
       }
       i = 0
     }
  od
}

active proctype Reads() {
  do
  :: d_step {
       for (i : 0 .. CANDIDATES) { assert(holder[i].lease == 0 || leader[i].confirmed == acted) }
       i = 0;
       reach(LEASE_BEHIND_CLOSED_GATE, holder[0].lease && !GATE_OPEN(0));
       reach(SUCCESSOR_HOLDS_LEASE, holder[1].lease && leader[0].confirmed)
     }
  od
}
