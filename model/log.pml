/* Leaders commit, candidates depose them, and the log is collected (O1, L1 to L3, L5, L6, L8).
 *
 * The promise is one history, which a new node can always find. With COLLECTION old records are
 * deleted. store.pml explains POWER_CUTS and DIRECTORY, and epochs.pml explains RIVALS.
 *
 * A node that may not lead needs no part of its own: it runs the same campaign to confirm a dead
 * leader's last records, and is then a leader that stops after one record.
 */

#ifndef CANDIDATES
#define CANDIDATES 3
#endif
#ifndef SLOTS
#define SLOTS 5
#endif
#include "epochs.pml"

mtype = {
  EVERY_EPOCH_COMMITS, TAIL_ADOPTED, RECORD_BEYOND_SEAL, START_PASSED_OVER, START_BUILT_ON,
  CLAIM_REPLACED, CAMPAIGN_AFTER_COLLECTION
};

/* A record that is sent need never land, so the quickest leader is the worst. */
inline send_all() { do :: MAY_SEND -> send_record() :: else -> break od; skip }

active [CANDIDATES + 1] proctype Node() {
  CANDIDATE;
  if
  :: d_step { id == 0 -> send_all() }
  :: win_number(); write_start(); d_step { confirm_start(); send_all() }
  fi;
  do
  :: d_step { hear_answer() }
  :: d_step { confirm(); send_all() }
  od
}

#ifdef COLLECTION
active proctype Collector() {
  do :: d_step { cut < acted -> cut++ } od
}
#endif

#define NEWEST history[acted]
#define HAS_COMMITTED(n) (leader[n].confirmed > START_SLOT(n))

/* A new node takes the newest start that it finds, and follows it back. Any start that could be
 * that one must lead through the whole history. */
active proctype Newcomer() {
  byte n;
  do
  :: d_step {
       for (n : NEWEST + 1 .. CANDIDATES) {
         if
         :: sent[START(n)] -> walk = n; i = acted; walk_back(); assert(walk == NEWEST)
         :: else
         fi
       }
       n = 0; i = 0; walk = 0;

       reach(EVERY_EPOCH_COMMITS, HAS_COMMITTED(0) && HAS_COMMITTED(1) && HAS_COMMITTED(2));
       reach(TAIL_ADOPTED, NEWEST == 1 && START_SLOT(1) == leader[0].confirmed + 3);
       reach(RECORD_BEYOND_SEAL, NEWEST == 1 && shown[RECORD(0, START_SLOT(1))]);
       reach(START_PASSED_OVER, NEWEST == 2 && PREVIOUS(2) == 0 && START_SLOT(1) > START_SLOT(2));
       reach(START_BUILT_ON, NEWEST == 2 && PREVIOUS(2) == 1 && !HAS_LED(1));
       reach(CLAIM_REPLACED, HAS_LED(1) && shown[CLAIM(1)] != winner[1]);
       reach(CAMPAIGN_AFTER_COLLECTION, sent[START(1)] && cut == START_SLOT(1) - 1 && cut > 0)
     }
  od
}

#ifdef POWER_CUTS
init { run Power() }
#endif
