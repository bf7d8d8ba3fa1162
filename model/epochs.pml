/* Sealed epochs: how a node reads the log, wins a number and commits. Other files tell stories
 * with these steps.
 *
 * Node 0 leads epoch 0, and each other node stands once, so a node's id is also its nonce. A second
 * try is another node. There are no clocks here: a node may stand at any moment. It may also stop
 * for good between any two requests, which covers a crash, a full store and a check that fails.
 *
 * With RIVALS, nodes may stand for the same number. That search shows that a number has one winner,
 * so the others save states by giving each node a number of its own.
 */

#include "variants.pml"
#include "store.pml"

/* A look that can lie is no better than none. So each variant that lacks a look for something
 * absent also shows what happens if a get, or a wrong Store::Exists, answers it. */
mtype = {
  O1_DURABLE_READ, L1_IN_ORDER,
  L3_GATE, L3_GATE_AFTER_SYNC, L3_GATE_AFTER_START,
  L5_CUT, L5_CUT_AFTER_SLOT,
  L6_CLAIM_FIRST, L6_NO_NUMBER_LEFT_OUT, L6_SLOT_ABSENT, L6_STARTS_ABSENT,
  L6_SYNC, L6_SAME_CLAIMS, L6_TAIL_EXISTS, L6_SAME_STAMPS,
  L8_ONE_CLAIM, L8_DOOR_ABSENT, L8_DOOR_FIRST, L8_OWN_CLAIM
};

/* A start's bytes give its slot and the epoch before. A record's say what was confirmed. */
#define START_BYTES(slot, previous) (16 * (previous) + (slot))
#define START_SLOT(n) (sent[START(n)] % 16)
#define PREVIOUS(n) (sent[START(n)] / 16)
#define NAME(n, slot) ((slot) == START_SLOT(n) -> START(n) : RECORD(n, slot))
/* The first slot of epoch n that a reader who has come as far as `slot` cannot call confirmed. */
#define FIRST_IN_DOUBT(n, slot) ((slot) == START_SLOT(n) -> MAX(slot, 1) : sent[RECORD(n, slot)])

typedef Leader {
  byte tried;    /* The last slot that it has sent, */
  byte created;  /* that the store has answered for, with all before it, */
  byte confirmed /* and that it has confirmed. */
}
Leader leader[CANDIDATES + 1];
#define me leader[number]
#define HAS_LED(n) ((n) == 0 || leader[n].confirmed > 0)
#define GATE_OPEN(n) ABSENT(CLAIM((n) + 1))

/* For checking only: the one history, as the epoch of each slot that any node has acted on. */
byte history[SLOTS + 1];
byte acted;

byte i, walk; /* Scratch, and 0 between steps. */

/* Moves `walk` back along the starts, to the epoch that holds slot `i`. */
#define walk_back() do :: i < START_SLOT(walk) -> walk = PREVIOUS(walk) :: else -> break od

/* Acknowledges, applies or pushes the log up to a slot of epoch n. This is the main promise: all
 * nodes act on one history, and only on what no power cut can take. */
inline act_on(n, slot) {
  walk = n;
  i = slot;
  do
  :: i > 0 ->
     walk_back();
     assert(i > acted || history[i] == walk);
     assert(DURABLE(NAME(walk, i)));
     history[i] = walk;
     i--
  :: else -> break
  od;
  acted = MAX(acted, slot);
  walk = 0
}

/* Reading. A reader has come to slot `last` of `epoch`. */

#ifdef DIRECTORY
#define read(name) d_step { see(name); when(!LACKS(O1_DURABLE_READ), sync(name)) }
#else
#define read(name) d_step { see(name); stamp(name) }
#endif

/* Gets and listings may leave anything out, so a reader may stop anywhere and miss any start. */
inline read_on(newest) {
  atomic {
    if
    :: last < cut && history[cut] <= newest -> epoch = history[cut]; last = cut
    :: true
    fi;
    for (i : epoch + 1 .. newest) {
      if
      :: sent[START(i)] -> read(START(i)); epoch = i; last = START_SLOT(i)
      :: true
      fi
    }
    do
    :: last < SLOTS && sent[RECORD(epoch, last + 1)] -> last++; read(RECORD(epoch, last))
    :: break
    od;
    i = 0
  }
}

/* The campaign. */

#define id _pid
#define CANDIDATE byte number, epoch, last, asked, claims[4]

/* Requests that go side by side are bits of `asked`, and are answered in any order. Bits 1 to 3 are
 * about the skipped numbers, which lie between the last start and the candidate's own. */
#define BIT(n) (1 << (n))
#define SKIPPED (BIT(number) - BIT(epoch + 1))
#define answered(n, good) d_step { (asked & BIT(n)) && (good) -> asked = asked - BIT(n) }

/* A claim may replace a rival's. Its answer may be lost, so it syncs nothing. */
inline claim() { shown[CLAIM(number)] = id }

#define MAY_STAND_FOR(n) ((n) == 1 || shown[CLAIM((n) - 1)] || LACKS(L6_NO_NUMBER_LEFT_OUT))

/* What it knows of the claims may be stale, so the number may have been won long ago. */
inline close_gate() {
  if
  :: d_step { id > 0 && MAY_STAND_FOR(id) -> number = id }
#ifdef RIVALS
  :: d_step { id > 1 && MAY_STAND_FOR(id - 1) -> number = id - 1 }
  :: d_step { id > 2 && MAY_STAND_FOR(id - 2) -> number = id - 2 }
#endif
  fi;
#if defined(POWER_CUTS) && CANDIDATES < 3
  /* Without a cut, what this finds can as well be read later. Larger searches cannot afford it. */
  read_on(number - 1);
#endif
  d_step { when(!LACKS(L6_CLAIM_FIRST), claim()) }
}

inline note_claim(n) {
  d_step {
    (asked & BIT(n)) && (shown[CLAIM(n)] || LACKS(L6_NO_NUMBER_LEFT_OUT)) ->
    claims[n] = shown[CLAIM(n)];
    asked = asked - BIT(n)
  }
}

#define NO_START(n) (ABSENT(START(n)) || LACKS(L6_STARTS_ABSENT))

/* A candidate tries again if the log has moved. Only its last try matters, so this is that one. */
inline find_end() {
  atomic { read_on(number - 1); asked = SKIPPED }
  do
  :: note_claim(1)
  :: note_claim(2)
  :: note_claim(3)
  :: atomic {
       !asked && last < SLOTS && (cut <= last || !LACKS(L5_CUT_AFTER_SLOT)) ->
       asked = BIT(0) + SKIPPED;
       break
     }
  od;
  do
  :: answered(0, ABSENT(RECORD(epoch, last + 1)) || LACKS(L6_SLOT_ABSENT))
  :: answered(1, NO_START(1))
  :: answered(2, NO_START(2))
  :: answered(3, NO_START(3))
     /* The cut only rises, so the earliest search for the root is the worst. */
  :: !asked && (cut <= last || LACKS(L5_CUT) || LACKS(L5_CUT_AFTER_SLOT)) -> break
  od
}

inline shut_door() {
  shown[DOOR(number)] = true;
  when(!LACKS(L6_SYNC), sync(DOOR(number)))
}

#define SAME_CLAIM(n) (shown[CLAIM(n)] == claims[n] || LACKS(L6_SAME_CLAIMS) && shown[CLAIM(n)])
#define IN_DOUBT(slot) ((slot) >= FIRST_IN_DOUBT(epoch, last))

/* It may have been lost, and have landed again since the door's answer. Its stamp shows that. */
inline find_again(n, slot) {
  d_step {
    (asked & BIT(n)) && (SAME_STAMP(NAME(epoch, slot)) || LACKS(L6_SAME_STAMPS)) ->
    asked = asked - BIT(n);
    when(!LACKS(L6_TAIL_EXISTS), see(NAME(epoch, slot)))
  }
}

/* What is there both before the door's answer and after it is durable. */
inline look_again() {
  do
  :: answered(0, shown[CLAIM(number)] == id || LACKS(L8_OWN_CLAIM))
  :: answered(1, SAME_CLAIM(1))
  :: answered(2, SAME_CLAIM(2))
  :: answered(3, SAME_CLAIM(3))
  :: find_again(4, last)
  :: find_again(5, last - 1)
  :: atomic {
       !asked ->
       d_step { when(LACKS(L8_DOOR_FIRST), shut_door()) }
       claims[1] = 0; claims[2] = 0; claims[3] = 0;
       break
     }
  od
}

/* Afterwards this node alone has `number`, and no earlier leader can confirm beyond `last`. */
inline win_number() {
  close_gate();
#ifdef RIVALS
  ABSENT(DOOR(number)) || LACKS(L8_DOOR_ABSENT);
#endif
  find_end();
  atomic {
    when(LACKS(L6_CLAIM_FIRST) || LACKS(L8_ONE_CLAIM), claim());
    d_step { when(!LACKS(L8_DOOR_FIRST), shut_door()) }
#ifdef POWER_CUTS
    asked = BIT(0) + SKIPPED + IN_DOUBT(last) * BIT(4) + IN_DOUBT(last - 1) * BIT(5)
#else
    asked = BIT(0)
#endif
  }
  look_again()
}

byte winner[CANDIDATES + 1]; /* For checking only: a start has one writer (L2). */

inline write_start() {
  atomic {
    assert(!winner[number]);
    winner[number] = id;
    sent[START(number)] = START_BYTES(last + 1, epoch);
    epoch = 0;
    last = 0
  }
  d_step { answer(START(number)) }
}

inline confirm_start() {
  GATE_OPEN(number) || LACKS(L3_GATE_AFTER_START) ->
  me.tried = START_SLOT(number);
  me.created = me.tried;
  me.confirmed = me.tried;
  act_on(number, me.confirmed)
}

/* A commit is these three steps, with two records in flight. Without L3_GATE_AFTER_SYNC, the answer
 * and the look change places. */

#define MAY_SEND (me.tried < SLOTS && me.tried < me.confirmed + 2)

inline send_record() {
  me.tried++;
  sent[RECORD(number, me.tried)] = me.confirmed + 1
}

inline hear_answer() {
  me.created < me.tried && (GATE_OPEN(number) || !LACKS(L3_GATE_AFTER_SYNC)) ->
  me.created = (LACKS(L1_IN_ORDER) -> me.tried : me.created + 1);
  when(!LACKS(L3_GATE_AFTER_SYNC), answer(RECORD(number, me.created)))
}

#define MAY_CONFIRM \
  (me.confirmed < me.created && (GATE_OPEN(number) || LACKS(L3_GATE) || LACKS(L3_GATE_AFTER_SYNC)))

/* One look at the gate serves all that was created before it. */
inline confirm() {
  MAY_CONFIRM ->
  do
  :: me.confirmed < me.created ->
     me.confirmed++;
     when(LACKS(L3_GATE_AFTER_SYNC), answer(RECORD(number, me.confirmed)))
  :: else -> break
  od;
  act_on(number, me.confirmed)
}
