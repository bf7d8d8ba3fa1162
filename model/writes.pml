/* A forwarded write, across changes of leader (W4).
 *
 * The promises: an acknowledged write is in the history once, and a refused one never gets there.
 * A copy may reach any node that has led, after any delay. The slot number stands for cluster time.
 */

#ifndef CANDIDATES
#define CANDIDATES 2
#endif
#ifndef SLOTS
#define SLOTS 4
#endif
#define COPIES 2
#include "epochs.pml"

mtype = {
  W4_EPOCH, W4_DEADLINE, W4_CONFIRMED_START, W4_CLOSED_GATE_IS_NO_VERDICT,
  SECOND_COPY_COMMITS, COMMITTED_BY_SUCCESSOR, REFUSED
};

typedef Copy { bool on_its_way; byte to_epoch; byte deadline }
Copy copy[COPIES];

/* The slots of each epoch whose records hold the write, as bits. */
byte holds[CANDIDATES + 1];

inline sequence(c) {
  MAY_SEND && copy[c].on_its_way && (copy[c].to_epoch == number || LACKS(W4_EPOCH)) &&
  (me.tried < copy[c].deadline || LACKS(W4_DEADLINE)) ->
  copy[c].on_its_way = false;
  send_record();
  holds[number] = holds[number] | BIT(me.tried)
}

active [CANDIDATES + 1] proctype Node() {
  CANDIDATE;
  if
  :: id == 0
  :: win_number(); write_start(); d_step { confirm_start() }
  fi;
  do
  :: d_step { MAY_SEND -> send_record() }
  :: d_step { sequence(0) }
  :: d_step { sequence(1) }
  :: d_step { hear_answer() }
  :: d_step { confirm() }
  od
}

#define IN_HISTORY(slot) (holds[history[slot]] & BIT(slot))
#define SUCCESSOR (copy[c].to_epoch + 1)
#define DEAD \
  (history[applied] > copy[c].to_epoch || applied >= copy[c].deadline || \
   LACKS(W4_CLOSED_GATE_IS_NO_VERDICT) && applied == acted && shown[CLAIM(SUCCESSOR)] || \
   LACKS(W4_CONFIRMED_START) && SUCCESSOR == 1 && START_SLOT(1) == applied + 1)

/* It sends the write again each time that the log shows the last copy to be dead. */
active proctype Forwarder() {
  byte c, applied, commits;
  copy[0].deadline = 2;
  copy[0].on_its_way = true;
  do
  :: d_step {
       applied < acted ->
       applied++;
       when(IN_HISTORY(applied), commits++);
       assert(commits <= (c < COPIES -> 1 : 0));
       reach(SECOND_COPY_COMMITS, commits && holds[0] && holds[1]);
       reach(COMMITTED_BY_SUCCESSOR, commits && c == 0 && !leader[0].confirmed)
     }
  :: d_step {
       commits == 0 && c < COPIES && DEAD ->
       c++;
       if
       :: c < COPIES ->
          copy[c].on_its_way = true;
          copy[c].to_epoch = history[applied];
          copy[c].deadline = applied + 2
       :: else -> reach(REFUSED, holds[0])
       fi
     }
  od
}
