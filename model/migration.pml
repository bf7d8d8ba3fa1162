/* Closing a log of formats 1 and 2, while a leader and a candidate of release 0.2.0 are paused.
 *
 * In those formats a fence takes a record's slot and names the next epoch's directory. The first
 * twin of a slot decides what it holds, and a candidate's bid tells the leader that it needs one.
 * Two nodes of this release close the log by those rules, with a fence that leads to a stopper: a
 * record that old nodes cannot read. Sealed epochs go on from there.
 *
 * The promise: all nodes act on one history, so an old node acknowledges nothing after the stopper.
 * Any node may stop for good at any step, and no clock is trusted. Any create of a slot may land
 * again and again, over anything. As in release 0.2.0, the store must not replace a twin.
 */

#include "variants.pml"

mtype = {
  TWIN_THE_TAIL, WRITE_STOPPER, BID, LOOK_AFTER_BID, TWIN_THE_FENCE, TWINS_ARE_NOT_REPLACED,
  CLOSED_AFTER_BOTH_WROTE, FENCE_REPLACED
};

/* Directory 0 is the old leader's, and 1 the old candidate's. Each has a closing one. */
#define CLOSING(d) ((d) + 2)
#define SLOTS 5
#define AT(d, s) ((d) * SLOTS + (s))

/* A slot holds one of these, or a fence, which is the number of the directory that it names. */
#define MISSING 0
#define RECORD 4
#define STOPPER 5

byte object[AT(4, 0)];
byte sent[AT(4, 0)]; /* A bit for each content that anyone has tried to create. */
byte twin[AT(4, 0)];
bool bid[AT(4, 0)];
byte history[SLOTS]; /* For checking only: what the first node to act on each slot took it to be. */

#define READER byte directory, slot, k, name[SLOTS], seen[SLOTS]
#define NEXT AT(directory, slot)
#define HELD(at) (object[at] && twin[at] -> twin[at] : object[at])

inline create(at, content) { d_step { object[at] = content; sent[at] = sent[at] | (1 << content) } }

/* Its writer goes no further if the twin holds something else. */
inline decide(at, content) {
  d_step {
    !twin[at] || twin[at] == content || LACKS(TWINS_ARE_NOT_REPLACED) -> twin[at] = content
  }
}

inline take(content) {
  name[slot] = NEXT;
  seen[slot] = content;
  when(seen[slot] < RECORD, directory = seen[slot]);
  slot++
}

inline read_log() {
  do
  :: d_step { object[NEXT] && HELD(NEXT) != STOPPER -> k = HELD(NEXT); take(k); k = 0 }
  :: !object[NEXT] || HELD(NEXT) == STOPPER -> break
  od;
  skip
}

inline decide_all() { for (k : 0 .. slot - 1) { decide(name[k], seen[k]) } k = 0 }

inline act() {
  atomic {
    for (k : 0 .. slot - 1) {
      assert(!history[k] || history[k] == seen[k]);
      history[k] = seen[k]
    }
    reach(CLOSED_AFTER_BOTH_WROTE, history[4] == STOPPER);
    reach(FENCE_REPLACED, history[1] == STOPPER && object[AT(0, 0)] == RECORD)
  }
}

inline old_commit() {
  create(NEXT, RECORD);
  when(bid[NEXT], decide(NEXT, RECORD));
  d_step { take(RECORD) }
  act()
}

active proctype OldLeader() {
  READER;
  old_commit()
}

active proctype OldCandidate() {
  READER;
  read_log();
  slot < 3 -> bid[NEXT] = true;
  !object[NEXT] -> decide_all();
  create(NEXT, 1);
  decide(NEXT, 1);
  d_step { take(1) }
  old_commit()
}

active [2] proctype Migrator() {
  READER;
  read_log();
  if
     /* Another has written the fence, and may have died before its twin. */
  :: directory >= CLOSING(0) -> decide_all()
  :: else ->
     when(!LACKS(TWIN_THE_TAIL), decide_all());
     when(!LACKS(WRITE_STOPPER), create(AT(CLOSING(directory), slot + 1), STOPPER));
     when(!LACKS(BID), bid[NEXT] = true);
     !object[NEXT] || HELD(NEXT) == CLOSING(directory) || LACKS(LOOK_AFTER_BID);
     create(NEXT, CLOSING(directory));
     when(!LACKS(TWIN_THE_FENCE), decide(NEXT, CLOSING(directory)));
     d_step { take(CLOSING(directory)) }
  fi;
  d_step { take(STOPPER) }
  act()
}

/* These are the slots that two contents can contend for. */
active proctype LateCopies() {
  byte at, content;
  do
  :: atomic {
       if :: at = AT(0, 0) :: at = AT(0, 1) :: at = AT(1, 1) :: at = AT(1, 2) fi;
       select (content : 1 .. RECORD);
       when(sent[at] & (1 << content), object[at] = content);
       at = 0;
       content = 0
     }
  od
}
