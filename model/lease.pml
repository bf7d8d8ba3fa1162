/* Leases, LATEST reads, followers' acknowledgements and forwarded writes (F1 to F3, F8, F11, L1,
 * L11, W4).
 *
 * It builds on log.pml: the log is one sequence, to which only the newest epoch can add. Time
 * passes in ticks, at any moment, and all clocks run at one rate. With WRITES there is a forwarded
 * write and no lease, so elections come at any moment. Otherwise there is a LATEST read, which
 * with LULLS relies on a lull and not a probe. With FREEZES the leaders' clocks may stand still for
 * any tick, and the read waits for a proof. Each WITHOUT_ macro removes one rule.
 *
 * Followers are as quick as the rules allow, which is the worst case: a candidate reads each slot
 * as it lands, and some client is told of each slot as soon as it is confirmed.
 */

#ifdef FREEZES
#define NODES 2
#else
#define NODES 3
#endif
#define IN_FLIGHT 2
#ifdef WRITES
#define SLOTS 6
#define LONGEST_LEASE 0
#elif defined(FREEZES)
#define SLOTS 5
#define LONGEST_LEASE 1
#else
#define SLOTS 5
#define LONGEST_LEASE 2
#endif
#define COPIES 2

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define COUNT_DOWN(timer) timer = MAX(timer, 1) - 1

typedef Slot {
  byte epoch;
  byte stated;    /* The longest lease that its writer may still hold. */
  byte grants;    /* What is left of the lease that began with the first attempt at it. */
  bool has_write
}
Slot log[SLOTS + 2];
byte tail;      /* The last slot that has landed. */
byte sent;      /* The last slot that the newest epoch has tried to create. */
byte confirmed; /* The last slot that any node has confirmed. */
byte wait;      /* Until a candidate may fence the slot after the tail. */

typedef Node {
  byte leads; /* The epoch that it thinks it leads, or 0. */
  byte applied;
  byte lease;
#ifdef FREEZES
  byte tried; /* The last slot that it has tried to create. */
#endif
  byte lull   /* What is left of its promise to confirm nothing. */
}
Node node[NODES];

/* A forwarded write on its way. The slot number stands for cluster time. */
typedef Copy { bool on_its_way; byte epoch; byte deadline }
Copy copy[COPIES];

/* The one lull that the reading follower hears of: any, after any delay. */
typedef Lull { bool on_its_way; byte confirmed; byte length; byte left }
Lull heard;

byte i; /* Scratch, and 0 between steps. */

#define me node[id]
#ifdef FREEZES
#define NOTE_TRIED(slot) me.tried = slot
#else
#define NOTE_TRIED(slot) skip
#endif
#define MAY_SEND (me.leads == log[tail].epoch && sent < SLOTS && sent < me.applied + IN_FLIGHT)

/* The setting may differ for every record. A lease of 0 with nothing left over is a handover. */
inline send_record(lease_setting) {
  sent++;
  NOTE_TRIED(sent);
  log[sent].epoch = me.leads;
  log[sent].grants = lease_setting;
  log[sent].stated = lease_setting;
#ifndef WITHOUT_F2_LONGEST_LEASE
  log[sent].stated = MAX(lease_setting, MAX(me.lease, log[sent - 1].grants))
#endif
}

inline confirm() {
  me.applied++;
  confirmed = MAX(confirmed, me.applied);
  me.lease = log[me.applied].grants; /* It gives up what is left of a longer one. */
  log[me.applied].grants = 0
}

/* The fence states no lease, since its writer holds one only from its first confirmed record. */
inline fence() {
  for (i : tail + 1 .. SLOTS) {
    log[i].epoch = 0;
    log[i].stated = 0;
    log[i].grants = 0;
    log[i].has_write = false
  }
  tail++;
  log[tail].epoch = log[tail - 1].epoch + 1;
  sent = tail;
  NOTE_TRIED(sent);
  confirmed = tail;
  me.leads = log[tail].epoch;
  me.applied = tail;
  wait = 0;
  i = 0
}

#ifdef WITHOUT_W4_EPOCH
#define IN_EPOCH(c) true
#else
#define IN_EPOCH(c) (copy[c].epoch == me.leads)
#endif
#ifdef WITHOUT_W4_DEADLINE
#define IN_TIME(c) true
#else
#define IN_TIME(c) (sent < copy[c].deadline)
#endif

inline sequence(c) {
  MAY_SEND && copy[c].on_its_way && IN_EPOCH(c) && IN_TIME(c) ->
  copy[c].on_its_way = false;
  send_record(0);
  log[sent].has_write = true
}

#ifdef WITHOUT_F8_HOLD
#define MAY_CONFIRM true
#else
#define MAY_CONFIRM (me.lull == 0)
#endif
#ifdef WITHOUT_F8_HANDOVER
#define MAY_HAND_OVER true
#else
#define MAY_HAND_OVER (me.lull == 0)
#endif
#ifdef WITHOUT_F8_LEASE
#define LULL_LENGTH LONGEST_LEASE
#else
#define LULL_LENGTH me.lease
#endif

/* The longest that is allowed, which is the worst case. */
inline begin_lull() {
  me.lull = LULL_LENGTH;
  heard.on_its_way = true;
  heard.confirmed = me.applied;
  heard.length = me.lull;
  heard.left = me.lull
}

/* Gives up the lease, and those that the records in flight would earn. */
inline hand_over() {
  me.lease = 0;
  for (i : me.applied + 1 .. sent) { log[i].grants = 0 }
  i = 0;
  send_record(0)
}

#ifdef WITHOUT_F2_WAIT
#define WAITED true
#else
#define WAITED (wait == 0)
#endif
#ifdef WITHOUT_L1
#define APPLICABLE tail
#else
#define APPLICABLE confirmed
#endif

proctype Member(byte id) {
  do
  :: d_step { MAY_SEND -> send_record(0) }
#ifdef WRITES
  :: d_step { sequence(0) }
  :: d_step { sequence(1) }
#else
  :: d_step { MAY_SEND -> send_record(1) }
  :: d_step { MAY_SEND -> send_record(LONGEST_LEASE) }
#endif
#ifdef LULLS
  :: d_step { me.lease > 0 && heard.length == 0 -> begin_lull() }
  :: d_step { MAY_SEND && MAY_HAND_OVER -> hand_over() }
#endif
  :: d_step {
       me.leads && me.applied < tail && log[me.applied + 1].epoch == me.leads && MAY_CONFIRM ->
       confirm()
     }
  :: d_step { me.leads -> me.leads = 0; me.applied = 0; me.lease = 0; me.lull = 0; NOTE_TRIED(0) }
  :: d_step { !me.leads && tail < SLOTS && WAITED -> fence() }
  od
}

proctype Environment() {
  do
  :: d_step { wait == 0 -> confirmed = tail } /* L11. Without its wait, this is WITHOUT_L1. */
  :: d_step { tail < sent -> tail++; wait = log[tail].stated; log[tail].stated = 0 }
  :: d_step {
       COUNT_DOWN(wait);
       for (i : 0 .. NODES - 1) { COUNT_DOWN(node[i].lease); COUNT_DOWN(node[i].lull) }
       COUNT_DOWN(heard.left);
#ifndef WITHOUT_F1
       for (i : 1 .. SLOTS) { COUNT_DOWN(log[i].grants) }
#endif
       i = 0
     }
#ifdef FREEZES
  :: d_step { wait > 0 -> wait-- } /* Only the candidate's clock runs. */
#endif
  od
}

inline probe(answer) {
  if
  :: node[0].lease > 0 -> answer = node[0].applied
  :: node[1].lease > 0 -> answer = node[1].applied
#if NODES > 2
  :: node[2].lease > 0 -> answer = node[2].applied
#endif
  fi
}

/* The read may use any View at or after the answer, so the answer itself must be new enough. */
proctype LatestRead() {
  byte told, answer;
#ifdef WITHOUT_F3
  atomic { probe(answer) }
  told = APPLICABLE;
#else
  told = APPLICABLE;
  atomic { probe(answer) }
#endif
  assert(answer >= told)
}

#ifdef FREEZES
/* Any record but a fence may have been collected. */
#define LOOKS_EMPTY(s) ((s) > tail || log[s].epoch == log[(s) - 1].epoch)
#ifdef WITHOUT_F11_ALL_CONFIRMED
#define ALL_CONFIRMED true
#else
#define ALL_CONFIRMED (me.applied == me.tried)
#endif

/* The read, or the probe that was sent for it, comes to any node that thinks that it leads. */
proctype ProvedRead() {
  byte told, id, epoch, slot, replied;
  told = APPLICABLE;
  atomic { select (id : 0 .. NODES - 1); me.leads -> epoch = me.leads }
#ifdef WITHOUT_F11_PROOF_NAMES_SLOT
  replied = me.applied;
#define ANSWER replied
#else
#define ANSWER me.applied
#endif
  if
#ifdef WITHOUT_F11
  :: me.lease > 0
#endif
  :: d_step { me.leads == epoch && ALL_CONFIRMED -> slot = me.applied + 1 }
     LOOKS_EMPTY(slot)
  :: d_step { me.leads == epoch -> slot = me.tried + 1 }
     me.leads == epoch && me.applied >= slot
  fi;
  d_step { me.leads == epoch -> assert(ANSWER >= told) }
}
#endif

/* The follower has applied at least the lull's slot, and answers a read that arrives in time. */
proctype ReadInLull() {
  d_step {
    heard.on_its_way ->
    heard.on_its_way = false;
#ifdef WITHOUT_F8_END
    heard.left = heard.length
#endif
  }
  d_step { heard.left > 0 -> assert(heard.confirmed >= APPLICABLE) }
}

#define THROUGH(s, last) ((s) <= (last) && log[s].has_write)
#define COMMITS(last) \
  (THROUGH(1, last) + THROUGH(2, last) + THROUGH(3, last) + THROUGH(4, last) + THROUGH(5, last) + \
   THROUGH(6, last))
#ifdef WITHOUT_W4_VERDICT
#define ENDED(c) true
#else
#define ENDED(c) (log[learned].epoch > copy[c].epoch || learned >= copy[c].deadline)
#endif

/* A node sends a client's write, and again each time that it knows that the last copy is dead. */
proctype ForwardedWrite() {
  byte c, learned; /* The copy, and the last slot that this node has applied. */
  do
  :: c < COPIES ->
     d_step {
       copy[c].on_its_way = true;
       copy[c].epoch = log[learned].epoch;
       copy[c].deadline = learned + 3
     }
     do
     :: d_step { learned < confirmed -> learned++ }
     :: COMMITS(learned) > 0 -> goto answered
     :: COMMITS(learned) == 0 && ENDED(c) -> break
     od;
     c++
  :: else -> break
  od;
answered:
  /* At any later time: an acknowledged write is there once, and a refused one is not there. */
  assert(COMMITS(tail) == (c < COPIES -> 1 : 0))
}

init {
  byte k;
  atomic {
    log[0].epoch = 1;
    node[0].leads = 1;
    for (k : 0 .. NODES - 1) { run Member(k) }
    run Environment();
#ifdef WRITES
    run ForwardedWrite()
#elif defined(LULLS)
    run ReadInLull()
#elif defined(FREEZES)
    run ProvedRead()
#else
    run LatestRead()
#endif
  }
}
