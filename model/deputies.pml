/* Deputies (D1 to D5): the processes that a record names vouch in the place of a look at the gate.
 *
 * The promises: a successor keeps every confirmed record, and a proof covers every write that was
 * acknowledged before the read arrived. There are no clocks, and any message may take any time.
 *
 * log.pml shows that a number has one winner and that all it builds on is durable, so here node n
 * stands for epoch n, and the store is sound. A panel is a set of processes, as bits. Node n is
 * process n. SPARE is a process that only ever serves as a deputy, and LATER one that starts on
 * SPARE's disk, on a copy of that disk, or on a new one under the same name.
 */

#ifndef CANDIDATES
#define CANDIDATES 1
#endif
#ifndef SLOTS
#define SLOTS 3
#endif

#include "variants.pml"

mtype = {
  D1_OLD_PANEL_ENDS, D1_NEW_PANEL_CONFIRMED,
  D2_LEADER_VOUCHES, D2_DEPUTIES_VOUCH, D2_AFTER_ARRIVAL, D2_SAME_PROCESS,
  D3_DISMISS, D3_LAST_PANEL, D3_VACANCY_TOO, D3_PROMISE_ONLY_RISES,
  D4_NOT_BY_NAME, D4_NOT_BY_COPY, D4_NOT_BY_IMAGE, D4_EVERY_DISK,
  A_MEMBERS_CLOCK_RUNS, /* An assumption. */
  READ_BEHIND_CLOSED_GATE, DEPUTY_REPLACED, ALL_RESTARTED, ALL_REBOOTED, TAKEN_OVER, VACANCY_LEFT,
  DISMISSED_NODE_SERVES_AGAIN
};

#define BIT(n) (1 << (n))
#define SPARE (CANDIDATES + 1)
#define LATER (CANDIDATES + 2)
#define number (_pid - 1)

/* The store. A record lands as it is first seen. */
#define AT(n, slot) ((n) * (SLOTS + 1) + (slot))
byte claimed;
byte start[CANDIDATES + 1], previous[CANDIDATES + 1]; /* A start's slot, and the epoch before. */
byte tried[CANDIDATES + 1];                           /* The last slot that has been sent. */
byte shown[CANDIDATES + 1];                           /* Slots, as bits. Bit 0 is the start. */
byte members[AT(CANDIDATES + 1, 0)];                  /* The panel that each record names, */
byte panel[AT(CANDIDATES + 1, 0)];                    /* and its id, which only rises. */

/* The processes. All that they remember is lost with them. */
byte dead;
byte lapsed; /* The panels of the epochs before this one found their gates open too long ago. */
byte dismissed[LATER + 1]; /* It vouches for no panel up to this one. */
mtype = { UNBORN, HEIR, NAMESAKE, FILE_COPY, IMAGE, REBOOTED };
mtype later = UNBORN;

/* A ledger's entries hold only in the file that was locked. An HEIR runs on SPARE's own kernel.
 * Once REBOOTED, the dead are like one on an IMAGE, whose word only lets a candidate outwait the
 * panel. That wait is taken to end nothing here, as if every member's clock stood still. */
#define DISKS_BACK (later == REBOOTED -> dead : (later == IMAGE -> BIT(SPARE) : 0))
#define SPEAKS_FOR_SPARE \
  (later == HEIR || later == NAMESAKE && LACKS(D4_NOT_BY_NAME) || \
   later == FILE_COPY && LACKS(D4_NOT_BY_COPY) || later == IMAGE && LACKS(D4_NOT_BY_IMAGE))

active proctype Fate() {
  if
  :: d_step { dead = BIT(SPARE); later = HEIR }
  :: d_step { CANDIDATES == 1 -> dead = BIT(SPARE) + BIT(0); later = HEIR }
  :: d_step { CANDIDATES == 1 -> dead = BIT(0) }
  :: d_step { LACKS(D4_NOT_BY_NAME) -> later = NAMESAKE }
  :: d_step { LACKS(D4_NOT_BY_COPY) -> later = FILE_COPY }
  :: d_step { CANDIDATES == 1 -> later = IMAGE }
  :: d_step { CANDIDATES == 1 -> dead = BIT(SPARE) + BIT(0); later = REBOOTED }
  fi
}

/* For checking only: the one history, as the epoch of each slot that any node has acted on. */
byte history[SLOTS + 1];
byte acted;
byte i, walk; /* Scratch, and 0 between steps. */

inline confirm(slot) {
  walk = number;
  i = slot;
  do
  :: i > 0 ->
     do :: i < start[walk] -> walk = previous[walk] :: else -> break od;
     assert(i > acted || history[i] == walk);
     history[i] = walk;
     i--
  :: else -> break
  od;
  walk = 0;
  confirmed = MAX(confirmed, slot);
  acted = MAX(acted, slot)
}

/* The candidate. */

#define LAST_PANEL AT(epoch, last)

inline read_on() {
  for (i : epoch + 1 .. number - 1) {
    if :: start[i] -> shown[i] = shown[i] | 1; epoch = i; last = start[i] :: true fi
  }
  i = 0;
  do
  :: last < tried[epoch] -> last++; shown[epoch] = shown[epoch] | BIT(last)
  :: break
  od
}

inline promise(p) {
  dismissed[p] = (LACKS(D3_PROMISE_ONLY_RISES) -> panel[LAST_PANEL]
                                                : MAX(dismissed[p], panel[LAST_PANEL]))
}

#define IS_MEMBER(p) (members[LAST_PANEL] & BIT(p))

inline dismiss() {
  if
  :: !members[LAST_PANEL] || LACKS(D3_DISMISS)
  :: atomic {
       select (i : 0 .. LATER);
       if :: IS_MEMBER(i) && !(dead & BIT(i)) -> promise(i); i = 0 :: else -> i = 0; goto stop fi
     }
  :: d_step { IS_MEMBER(SPARE) && SPEAKS_FOR_SPARE -> how = (GOAL -> ALL_RESTARTED : 0) }
  :: d_step {
       claimed >= number && (members[LAST_PANEL] & DISKS_BACK) &&
       (!(members[LAST_PANEL] & ~DISKS_BACK) || LACKS(D4_EVERY_DISK)) ->
       how = (GOAL -> ALL_REBOOTED : 0)
     }
     /* A takeover waits, whether or not any member is dead. */
  :: d_step {
       claimed >= number ->
       when(!LACKS(A_MEMBERS_CLOCK_RUNS), lapsed = claimed);
       how = (GOAL -> TAKEN_OVER : 0)
     }
  :: vacant && LACKS(D3_VACANCY_TOO)
  fi
}

#define NO_START(n) ((n) <= epoch || (n) >= number || !(shown[(n) % (CANDIDATES + 1)] & 1))

/* The first dismissal only spares the store a claim that could lead nowhere. So it may be of any
 * older panel, and may be all that the candidate ever does. */
inline campaign() {
  atomic { read_on(); vacant = LACKS(D3_VACANCY_TOO) || GOAL == VACANCY_LEFT }
  if :: dismiss() :: !LACKS(D3_LAST_PANEL) fi;
  d_step { claimed >= number - 1 -> claimed = MAX(claimed, number) }
  atomic { read_on() }
  if :: LACKS(D3_LAST_PANEL) :: else -> dismiss() fi;
  last < SLOTS && !(shown[epoch] & BIT(last + 1));
  NO_START(1);
  d_step {
    start[number] = last + 1;
    tried[number] = last + 1;
    previous[number] = epoch;
    epoch = 0;
    last = 0
  }
  shown[number] = shown[number] | 1;
  d_step {
    claimed == number ->
    created = start[number];
    confirm(created);
    reach(ALL_RESTARTED, how == ALL_RESTARTED && (dead & BIT(0)));
    reach(ALL_REBOOTED, how == ALL_REBOOTED);
    reach(TAKEN_OVER, how == TAKEN_OVER);
    reach(VACANCY_LEFT, vacant && dismissed[SPARE]);
    how = 0
  }
  /* Nobody deposes the last leader, so what it does next is of no interest. */
  !vacant && number < CANDIDATES
}

/* The leader. */

#define NEWEST AT(number, tried[number])
#define IN_USE (LACKS(D1_OLD_PANEL_ENDS) -> AT(number, confirmed) : NEWEST)
#define MAY_ASK \
  (members[IN_USE] && (panel[IN_USE] <= AT(number, confirmed) || LACKS(D1_NEW_PANEL_CONFIRMED)))

/* A handover is a record that names nobody. */
inline send(named) {
  tried[number]++;
  members[NEWEST] = named;
  panel[NEWEST] = (named -> NEWEST : 0)
}

inline send_same() {
  tried[number]++;
  members[NEWEST] = members[NEWEST - 1];
  panel[NEWEST] = panel[NEWEST - 1]
}

#define MAY_SEND (tried[number] < SLOTS && tried[number] < confirmed + 2)
#define WITH(deputy) (BIT(number) + BIT(deputy))

/* A link reaches one process. Without D2_SAME_PROCESS it reaches whichever has the disk. */
#define ANSWERER(p) ((p) == SPARE && later == HEIR && LACKS(D2_SAME_PROCESS) -> LATER : (p))
#define vouch(p) \
  d_step { \
    (waiting & BIT(p)) && !(dead & BIT(ANSWERER(p))) && dismissed[ANSWERER(p)] < asked -> \
    waiting = waiting - BIT(p) \
  }

/* One round serves the reads that had come when it began. Only the gate confirms a record. */
inline lead() {
  do
  :: d_step { MAY_SEND && members[NEWEST] -> send_same() }
  :: d_step { MAY_SEND -> send(0) }
  :: d_step { MAY_SEND -> send(WITH(SPARE)) }
  :: d_step { MAY_SEND && CANDIDATES == 1 -> send(WITH(1)) }
  :: d_step { MAY_SEND && CANDIDATES == 1 -> send(WITH(SPARE) + BIT(1)) }
  :: d_step { created < tried[number] -> created++; shown[number] = shown[number] | BIT(created) }
  :: d_step { claimed == number && confirmed < created -> confirm(created) }
  :: d_step {
       !asked && MAY_ASK && !(dead & BIT(number)) ->
       asked = panel[IN_USE];
       waiting = members[IN_USE];
       when(LACKS(D2_LEADER_VOUCHES), waiting = waiting - BIT(number));
       when(LACKS(D2_DEPUTIES_VOUCH), waiting = waiting & ~BIT(SPARE));
       stale = confirmed < acted
     }
  :: vouch(0)
  :: vouch(1)
  :: vouch(SPARE)
  :: d_step {
       asked && !waiting && number >= lapsed ->
       assert(!stale && (confirmed >= acted || !LACKS(D2_AFTER_ARRIVAL)));
       reach(READ_BEHIND_CLOSED_GATE, claimed > number);
       reach(DEPUTY_REPLACED, members[1] == WITH(SPARE) && members[asked] == WITH(1) && dead);
       reach(DISMISSED_NODE_SERVES_AGAIN, dismissed[SPARE] && (members[asked] & BIT(SPARE)));
       asked = 0
     }
  od
}

active [CANDIDATES + 1] proctype Node() {
  byte epoch, last;
  bool vacant; /* It may not lead, and stands only to confirm a dead leader's last records. */
  mtype how;
  byte created, confirmed;
  byte asked, waiting; /* The round under way: its panel, and who has yet to answer. */
  bool stale;
  if :: number > 0 -> campaign() :: else fi;
  lead();
stop:
}
