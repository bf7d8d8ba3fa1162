/* Panels that keep the log's tail, and how candidates get it back (H2 to H4, H6 to H9).
 *
 * The promise: every epoch that is confirmed builds on all that earlier ones have acknowledged, or
 * ever will, and a reader finds those very batches. A takeover may break it, but must say so.
 *
 * Epoch 0 leads at first, and each candidate claims the next number. Candidate 1 goes on to lead,
 * with the same disks. Records land in any order, or never. A start may land late, and be passed
 * over. log.pml shows that this gives one chain of epochs, and latches.pml how a mark stands in for
 * a miss. A leader is modelled apart from its own seat, which only adds to what can happen.
 */

mtype = {
  H2_ALL_SYNC, H2_SYNC_FIRST, H2_FAILED_SYNC_ENDS_SEAT,
  H3_GATE, H3_IN_ORDER, H3_DROP_ONLY_CONFIRMED,
  H4_OLD_PANEL_ENDS, H4_NEW_PANEL_CONFIRMED, H4_NO_EARLIER_PANEL,
  H6_SEAL, H6_SAME_PROCESS,
  H7_EVERY_DISK, H7_EMPTY_IS_NO_ANSWER, H7_LONGEST, H7_CHECKSUMS, H7_NO_SEAT_AFTER_RESTART,
  H7_NO_GAP, H7_STORE_SHOWS_OLD_DISKS,
  H8_START_NAMES_TAIL, H8_TAIL_BEFORE_START, H8_NAME_OF_ITS_OWN, H8_TAIL_REPLACES_RECORDS,
  H9_COMMITS_LAPSE, H9_LOSS_IS_NAMED,
  ONE_DISK_IS_CURRENT, /* An assumption: one shows its last batch, or the store shows that none does. */
  TAIL_FROM_LIVE_SEAT, TAIL_DESPITE_OLD_DISK, TAIL_DESPITE_TORN_DISK, TAIL_OVER_LATER_RECORD,
  START_WITH_TAIL_PASSED_OVER, SECOND_EPOCHS_TAIL, TAKEOVER_LOSES, GAP_IS_FILLED
}
#include "variants.pml"

#ifndef BATCHES
#define BATCHES 2 /* In each epoch. */
#endif
#ifndef RECORDS
#define RECORDS 2 /* At most 2, after the first. */
#endif
#ifndef CANDIDATES
#define CANDIDATES 1
#endif
#define SEATS 2
#define BIT(n) (1 << (n))

/* Record 0 of an epoch holds no batch, and names its first panel. Later ids are greater. */
typedef Epoch {
  byte landed; /* A bit for each record. */
  byte sent, closed, acknowledged;
  byte confirmed; /* How many records. */
  byte restarted; /* As it was when the panel was named. */
  bool lapsed
}
Epoch epoch[2];
/* For each record of each epoch: its last batch, and the panel that it names. */
byte upto[6], names[6];
#ifdef DAMAGE
byte on_all_seats[6]; /* And the last batch that it says that this panel has confirmed. */
#endif

/* Start n ends epoch `previous` with `stored` batches from its records, and `kept` in all. */
typedef Start {
  bool written, confirmed, admits_loss;
  byte previous, stored, kept;
  byte tail /* The batches that the object which it names goes up to. */
}
Start start[3];
byte claimed;

/* A seat's process has `held` batches for `panel`, of which the disk is sure of `synced`. */
typedef Seat { byte panel, dropped, held, synced, answered, sealed; bool failed, torn }
Seat seat[SEATS];
byte restarted; /* A bit for each seat. */

#define E epoch[e]
#define S seat[s]
#define IN_USE (LACKS(H4_OLD_PANEL_ENDS) && E.confirmed -> E.confirmed - 1 : E.sent)
#define ID names[3 * e + IN_USE]
#define NAMED_IN (ID - 1 - 4 * e)
#define SITS (ID && (NAMED_IN < E.confirmed || LACKS(H4_NEW_PANEL_CONFIRMED)))
#define IS_OWN_PROCESS(s) (((restarted ^ E.restarted) & BIT(s)) == 0)
#define SAFE(e) upto[3 * e + (E.confirmed -> E.confirmed - 1 : 0)]
#define KEEPS(n, e) \
  (start[n].admits_loss || start[n].previous == e && start[n].kept >= E.acknowledged || \
   start[n].previous > e || start[n].previous < e && E.acknowledged == 0)

inline check_promise() {
  assert(e == 1 || !start[1].confirmed || KEEPS(1, e));
  assert(!start[2].confirmed || KEEPS(2, e) && (start[2].previous == 0 || e == 1 || KEEPS(1, e)))
}

inline send(id) {
  E.sent++;
  upto[3 * e + E.sent] = E.closed;
  names[3 * e + E.sent] = id;
#ifdef DAMAGE
  when(SITS && E.acknowledged > SAFE(e), on_all_seats[3 * e + E.sent] = E.acknowledged)
#endif
}

#define DROPPABLE (LACKS(H3_DROP_ONLY_CONFIRMED) -> upto[3 * e + E.sent] : SAFE(e))
#define take(s) \
  d_step { \
    SITS && (IS_OWN_PROCESS(s) || LACKS(H7_NO_SEAT_AFTER_RESTART)) && !seat[s].failed && \
    seat[s].sealed < ID && (seat[s].panel <= ID || LACKS(H4_NO_EARLIER_PANEL)) && \
    (seat[s].panel == ID -> seat[s].held : SAFE(e)) < E.closed -> \
    when(seat[s].panel != ID, \
         seat[s].panel = ID; seat[s].held = SAFE(e); seat[s].synced = SAFE(e); \
         seat[s].answered = SAFE(e)); \
    seat[s].dropped = DROPPABLE; \
    seat[s].held++; \
    when(LACKS(H2_SYNC_FIRST), seat[s].answered = seat[s].held) \
  }
/* A seat's answers stay with the leader, whatever becomes of the seat. */
#define hear(s) \
  d_step { \
    SITS && seat[s].panel == ID && seat[s].answered > E.acknowledged && !(yes & BIT(s)) -> \
    yes = (asked == ID -> yes : 0) | BIT(s); \
    asked = ID \
  }

proctype Leader(byte e) {
  byte yes, asked;
  do
  :: d_step { E.closed < BATCHES -> E.closed++ }
  :: take(0) :: take(1)
  :: hear(0) :: hear(1)
  :: d_step {
       (yes == 3 || yes && LACKS(H2_ALL_SYNC)) && (!E.lapsed || LACKS(H9_COMMITS_LAPSE)) ->
       E.acknowledged++;
       check_promise();
       yes = 0;
       asked = 0
     }
  :: d_step { E.sent < RECORDS -> send(names[3 * e + E.sent - 1]) }
  :: d_step { E.sent < RECORDS && e == 0 -> send(0) }
  :: d_step { E.sent < RECORDS && e == 0 && !restarted -> send(E.sent + 1) }
  :: d_step { !(E.landed & 1) -> E.landed = E.landed | 1 }
  :: d_step { E.sent >= 1 && !(E.landed & 2) -> E.landed = E.landed | 2 }
  :: d_step { E.sent >= 2 && !(E.landed & 4) -> E.landed = E.landed | 4 }
  :: d_step {
       E.confirmed <= E.sent && (claimed == e || LACKS(H3_GATE)) &&
       (E.landed >> E.confirmed & 1 || LACKS(H3_IN_ORDER) && E.landed >> E.confirmed) ->
       E.confirmed++;
       when(SAFE(e) > E.acknowledged, E.acknowledged = SAFE(e); yes = 0; asked = 0);
       check_promise()
     }
  od
}

proctype Disk(byte s) {
  do
  :: d_step {
       S.answered < S.held && !S.failed && !(restarted & BIT(s)) || S.synced < S.held && !S.failed ->
       when(S.synced == S.answered || LACKS(H2_SYNC_FIRST), S.synced = S.held);
       S.answered = S.held
     }
#ifdef FAILED_SYNCS
  :: d_step {
       S.answered < S.held && !S.failed ->
       if
       :: LACKS(H2_FAILED_SYNC_ENDS_SEAT) -> S.answered = S.held
       :: else -> S.failed = true
       fi
     }
#endif
     /* The power is cut. A write that was under way has landed, or has not, or is torn. */
  :: atomic {
       !(restarted & BIT(s)) ->
       restarted = restarted | BIT(s);
       if
       :: S.synced = S.held
       :: S.synced < S.held -> when(LACKS(H7_CHECKSUMS) || GOAL, S.torn = true)
       fi;
       when(!LACKS(H7_CHECKSUMS), S.held = S.synced);
       S.synced = S.held;
       S.answered = 0;
       S.sealed = 0;
       S.failed = false
     }
  od
}

/* The candidate. */

#define PANEL names[3 * e + last]

#ifdef DAMAGE
#define ON_ALL_SEATS on_all_seats[3 * e + last]
#define note_whole(s, top) whole = MAX(whole, 1 + (seat[s].panel == PANEL -> top : 0))
#else
#define ON_ALL_SEATS 0
#define note_whole(s, top) whole = 1
#endif

inline take_tail(s, top) {
  if
  :: seat[s].panel == PANEL && top > upto[3 * e + last] && (top > kept || LACKS(H7_LONGEST)) ->
     kept = top;
     unsound = seat[s].dropped > upto[3 * e + last] || LACKS(H7_CHECKSUMS) && seat[s].torn
  :: else -> when(LACKS(H7_LONGEST), kept = upto[3 * e + last])
  fi
}

#define seal(s) \
  d_step { \
    IS_OWN_PROCESS(s) || LACKS(H6_SAME_PROCESS) -> \
    when(!LACKS(H6_SEAL), seat[s].sealed = MAX(seat[s].sealed, PANEL)); \
    when(IS_OWN_PROCESS(s), take_tail(s, seat[s].held)); \
    how = (GOAL -> TAIL_FROM_LIVE_SEAT : 0) \
  }

inline take_disk(s, top) {
  take_tail(s, top);
  note_whole(s, top)
}

/* A current disk shows that its process has ended. An old one, one whose last groups are damaged,
 * or an image of one that is still in use, shows any part of what the seat has had. The candidate
 * cannot tell which. Damage to an earlier group leaves a gap. */
inline read_disk(s) {
  if
#ifdef DAMAGE
  :: d_step {
       !IS_OWN_PROCESS(s) && seat[s].panel == PANEL && seat[s].held > upto[3 * e + last] + 1 ->
       take_tail(s, seat[s].held - 2);
       beyond_gap = MAX(beyond_gap, seat[s].held)
     }
#endif
  :: d_step {
       !IS_OWN_PROCESS(s) -> take_disk(s, seat[s].held);
       assert(seat[s].panel > PANEL || whole > ON_ALL_SEATS || WITHOUT);
       when(GOAL && seat[s].torn && !how, how = TAIL_DESPITE_TORN_DISK)
     }
  :: atomic {
       (spoiled | BIT(s)) != 3 || ON_ALL_SEATS || LACKS(ONE_DISK_IS_CURRENT) ->
       spoiled = spoiled | BIT(s);
       how = (GOAL -> TAIL_DESPITE_OLD_DISK : 0);
       if
       :: true -> take_disk(s, seat[s].held)
       :: seat[s].held > 0 -> take_disk(s, seat[s].held - 1)
       :: true -> take_disk(s, 0)
       fi
     }
  :: LACKS(H7_EMPTY_IS_NO_ANSWER)
  :: LACKS(H7_EVERY_DISK) && s == 1
  fi
}

#define OWN start[n]
#define FOUND(k) (E.landed >> (k) & 1)

proctype Candidate(byte n) {
  byte e, last, kept;
  byte spoiled; /* A bit for each disk that was not current. */
  byte whole; /* One more than the last batch of any disk with no gap. */
  byte beyond_gap; /* The last batch of a disk that lacks the one before. */
  bool unsound, loses, bare; /* The last: the epoch that it ends has only its start. */
  mtype how;
  /* Whatever it read earlier is put to the test below, so it reads and claims in one step. */
  d_step {
    claimed == n - 1 ->
    claimed = n;
    e = (n == 2 && start[1].written -> 1 : 0);
    bare = !FOUND(0);
    do
    :: !bare && last < RECORDS && FOUND(last + 1) -> last++
    :: else -> break
    od;
    kept = upto[3 * e + last]
  }
  if
  :: bare || !PANEL
  :: !bare && PANEL ->
     if
     :: seal(0) :: seal(1)
     :: read_disk(0); read_disk(1);
        d_step {
          whole && (spoiled != 3 || whole <= ON_ALL_SEATS || LACKS(ONE_DISK_IS_CURRENT)) &&
          (whole > ON_ALL_SEATS || LACKS(H7_STORE_SHOWS_OLD_DISKS)) &&
          (kept + 1 >= beyond_gap || LACKS(H7_NO_GAP)) ->
          reach(GAP_IS_FILLED, kept + 1 == beyond_gap && E.acknowledged == beyond_gap);
          when(kept + 1 == beyond_gap, kept = beyond_gap);
          whole = 0;
          beyond_gap = 0
        }
     :: d_step { E.lapsed = true; loses = true } /* An operator accepts the loss. */
     fi
  fi;
  /* Otherwise it would begin again (L6). */
  d_step { !FOUND((bare -> 0 : last + 1)) && (n == 1 || e == 1 || !start[1].written) -> spoiled = 0 }
  if
  :: LACKS(H8_TAIL_BEFORE_START)
  :: d_step {
       OWN.tail = kept;
       when(LACKS(H8_NAME_OF_ITS_OWN), start[3 - n].tail = kept)
     }
  fi;
  d_step {
    OWN.written = true;
    assert(!unsound);
    OWN.previous = e;
    OWN.stored = upto[3 * e + last];
    OWN.kept = (LACKS(H8_START_NAMES_TAIL) -> OWN.stored : kept);
    OWN.admits_loss = loses && !LACKS(H9_LOSS_IS_NAMED);
    when(loses && LACKS(H9_COMMITS_LAPSE), OWN.admits_loss = false; OWN.kept = E.acknowledged;
         OWN.tail = OWN.kept)
  }
  d_step {
    claimed == n ->
    OWN.confirmed = true;
    when(n == 2 && e == 1, start[1].confirmed = true);
    check_promise();
    when(e == 1, e = 0; check_promise(); e = 1);
    reach(TAKEOVER_LOSES, OWN.kept < E.acknowledged);
    if
    :: !loses && E.acknowledged > OWN.stored ->
       reach(TAIL_FROM_LIVE_SEAT, how == GOAL);
       reach(TAIL_DESPITE_OLD_DISK, how == GOAL);
       reach(TAIL_DESPITE_TORN_DISK, how == GOAL);
       reach(TAIL_OVER_LATER_RECORD, FOUND(last + 2));
       reach(START_WITH_TAIL_PASSED_OVER, n == 2 && e == 0 && start[1].kept > start[1].stored);
       reach(SECOND_EPOCHS_TAIL, e == 1 && start[1].kept > start[1].stored)
    :: else
    fi;
    if
    :: n < CANDIDATES -> names[3] = 5; epoch[1].restarted = restarted
    :: else
    fi
  }
  if
  :: n < CANDIDATES -> run Leader(1)
  :: else
  fi
}

/* A node that reads the log up to a confirmed start, at any time. */
#define read(n) \
  d_step { \
    start[n].confirmed && (start[n].kept > start[n].stored && start[n].tail != start[n].kept || \
                           LACKS(H8_TAIL_REPLACES_RECORDS) && start[n].kept > start[n].stored && \
                           epoch[0].landed & 2 && upto[1] > start[n].kept) -> \
    assert(false) \
  }

init {
  atomic {
    names[0] = 1;
    epoch[0].landed = 1;
    epoch[0].confirmed = 1;
    run Leader(0);
    run Disk(0);
    run Disk(1);
    run Candidate(1);
    when(CANDIDATES == 2, run Candidate(2))
  }
  if :: read(1) :: read(2) fi
}
