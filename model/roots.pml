/* Finding, writing and deleting roots (L4, L7, L10, L14, G1, G4).
 *
 * The promise: a search never gives a checkpoint older than one by which anything had been deleted
 * when it began. So the other models may take the newest root's cut to be one rising number.
 *
 * Leaders follow one another, as log.pml shows, but each may pause for ever between two requests.
 * Any create that was ever sent may land at any later time, again and again, and over anything. So
 * a read of a root may give any bytes that were sent for it, and a deleted root may come back. With
 * POWER_CUTS a root is shown before it is synced, and nodes outlive that many cuts.
 */

#ifndef LEADERS
#define LEADERS 2
#endif
#ifndef ROOTS
#define ROOTS 4
#endif
#ifndef STRIDE
#define STRIDE 3
#endif
#ifndef CHECKPOINTS
#define CHECKPOINTS 1
#endif
#include "variants.pml"

mtype = {
  L4_MILESTONES_STAY, L4_MILESTONE_BEFORE_DELETE,
  L7_MILESTONE_ABSENT, L7_MILESTONE_LAST, L7_ROOT_BY_EXISTS,
  L10_GATE, L10_GATE_AFTER_SEARCH, L10_SETTLED, L10_FAILURE_UNSETTLES, L10_START_CONFIRMED,
  L10_NO_GAP, G1_ROOT_BEFORE_DELETES, G4_SETTLED, L14_ANCHOR_FIRST,
  UNSETTLED_ROOT_GOES_BACK, SETTLED_ROOT_REPLACED, DELETED_ROOT_WRITTEN, CANDIDATE_COLLECTS
};

#define MILESTONE(n) (((n) + STRIDE - 1) / STRIDE * STRIDE)
#define NUMBERS (MILESTONE(ROOTS + 1) + 1)

#define ROOT(checkpoint, settled) (2 * (checkpoint) + (settled))
#define CHECKPOINT(root) ((root) / 2)
#define SETTLED(root) ((root) % 2)
#define WAS_SENT(n, root) (sent[n] & (1 << (root)))

byte sent[NUMBERS]; /* A bit for each root that anyone has tried to create with this number. */
bool shown[NUMBERS];
byte epoch = 1;
byte committed;     /* The log's last checkpoint. */
byte deleted_by;    /* The newest checkpoint by which records and tables have been deleted. */
byte swept_by;      /* The highest root by which roots have been deleted. */

#ifdef POWER_CUTS
bool kept[NUMBERS];
byte each; /* Scratch, and 0 between steps. */
inline sync() { d_step { for (each : 1 .. ROOTS) { kept[each] = shown[each] } each = 0 } }
/* The latest checkpoint that has a durable anchor. Stores with no such cuts have no anchors. */
byte anchored;
#define anchor(checkpoint) when(!LACKS(L14_ANCHOR_FIRST), anchored = MAX(anchored, checkpoint))
#else
#define sync() skip
#define anchored 0
#define anchor(checkpoint) skip
#endif

#define DELETED(n) ((n) < swept_by && ((n) != MILESTONE(n) || LACKS(L4_MILESTONES_STAY)) && \
                    (MILESTONE(n) <= swept_by || LACKS(L4_MILESTONE_BEFORE_DELETE)))
#define ABSENT(n) (!shown[n] || DELETED(n))

/* What a search gives. NO_ANCHORS shows the roots of a release that wrote none. */
#ifndef NO_ANCHORS
#define NO_ANCHORS 0
#endif
#define FOUND (NO_ANCHORS -> CHECKPOINT(root) : MAX(CHECKPOINT(root), anchored))

#define own_epoch (_pid + 1)
#define is_own (number > 0 && number == last_written)
#define GATE_OPEN (epoch == own_epoch)

#define gives(bytes) WAS_SENT(number, bytes) -> root = bytes

/* A node knows root `number`, which held `root`. A create lands as it is first seen. */
inline read_later_root() {
  number < ROOTS && sent[number + 1] ->
  number++;
  do :: number < ROOTS && sent[number + 1] -> number++ :: break od;
  if :: gives(0) :: gives(1) :: gives(2) :: gives(3) :: gives(4) :: gives(5) fi;
  shown[number] = true
}

#define NEXT_ABSENT (ABSENT(number + 1) || LACKS(L7_ROOT_BY_EXISTS))
#define MILESTONE_ABSENT (ABSENT(MILESTONE(number + 1)) || LACKS(L7_MILESTONE_ABSENT))
#define FIRST_LOOK (LACKS(L7_MILESTONE_LAST) -> MILESTONE_ABSENT : NEXT_ABSENT)
#define LAST_LOOK (LACKS(L7_MILESTONE_LAST) -> NEXT_ABSENT : MILESTONE_ABSENT)

/* This covers galloping and bisecting, whatever numbers they try, and whichever gets lie. */
inline search() {
  /* One that is deposed already can write nothing, so it is just another Searcher. */
  if
  :: atomic { GATE_OPEN || LACKS(L10_GATE) -> if :: read_later_root() :: true fi }
  :: GATE_OPEN && LACKS(L10_GATE_AFTER_SEARCH) -> atomic { read_later_root() }
  fi;
  d_step { FIRST_LOOK -> stale = FOUND < deleted_by }
  d_step { LAST_LOOK -> assert(!stale) }
}

inline collect() {
  deleted_by = MAX(deleted_by, CHECKPOINT(root));
  swept_by = MAX(swept_by, number)
}

/* A power cut that took a root after the next was sent would leave a gap, which ends a search. */
inline make_durable() {
#ifdef POWER_CUTS
  if
  :: is_own || number == 0 || LACKS(L10_NO_GAP)
  :: else ->
     sync();
     /* It finds the root still there, or landed again, or else sends the same bytes itself. */
     shown[number] = true
  fi
#else
  skip
#endif
}

#define NEXT_ROOT ROOT(MAX(mine, CHECKPOINT(root)), (is_own || LACKS(L10_SETTLED)))

inline write_next() {
  d_step {
    number < ROOTS && (GATE_OPEN || LACKS(L10_GATE) || LACKS(L10_GATE_AFTER_SEARCH)) ->
    anchor(mine);
    sent[number + 1] = sent[number + 1] | (1 << NEXT_ROOT);
    when(LACKS(G1_ROOT_BEFORE_DELETES) && is_own, deleted_by = MAX(deleted_by, mine))
  }
  if
  :: atomic {
       root = NEXT_ROOT;
       number++;
       last_written = number;
       shown[number] = true;
       sync();
       reach(DELETED_ROOT_WRITTEN, DELETED(number))
     }
     /* The store is full, the number is taken or the answer is lost. */
  :: d_step { when(!LACKS(L10_FAILURE_UNSETTLES), last_written = 0) }
  fi
}

active [LEADERS] proctype Leader() {
  byte number, root, last_written;
  bool stale; /* For checking only. */
  byte mine;  /* The last checkpoint that it knows to be committed. */
  if
  :: own_epoch == 1
  :: d_step {
       epoch == own_epoch - 1 ->
       epoch++;
       /* A mere candidate has not applied the last records, which may commit a checkpoint. */
       mine = (LACKS(L10_START_CONFIRMED) -> MAX(committed, 1) - 1 : committed)
     }
  fi;
  do
  :: d_step { GATE_OPEN && committed < CHECKPOINTS -> committed++; mine = committed }
  :: search();
     make_durable();
     if
     :: d_step { SETTLED(root) && CHECKPOINT(root) >= mine -> collect() }
     :: write_next()
     fi
  od
}

/* A candidate that finds the store full has no create answered, so it cannot sync the root that it
 * deletes by. A power cut may keep the deletes and lose the root, but not the root's anchor. */
#ifdef POWER_CUTS
#define MAY_DELETE(n) (kept[n] || !NO_ANCHORS)
#else
#define MAY_DELETE(n) true
#endif

active proctype Candidate() {
  byte number, root;
  do
  :: atomic {
       read_later_root();
       reach(CANDIDATE_COLLECTS, SETTLED(root) && CHECKPOINT(root) > deleted_by);
       when(MAY_DELETE(number) && (SETTLED(root) || LACKS(G4_SETTLED)), collect());
       number = 0;
       root = 0
     }
  od
}

#ifdef POWER_CUTS
active proctype Power() {
  byte cuts;
  do
  :: atomic {
       cuts < POWER_CUTS ->
       cuts++;
       for (each : 1 .. ROOTS) { if :: shown[each] = kept[each] :: kept[each] = shown[each] fi }
       each = 0
     }
  od
}
#endif

/* Any other node ends a search, at any root that it may ever have seen. */
active proctype Searcher() {
  byte number, root;
  do
  :: d_step {
       for (number : 0 .. ROOTS) {
         for (root : 0 .. ROOT(CHECKPOINTS, true)) {
           if
           :: (WAS_SENT(number, root) || number + root == 0) && NEXT_ABSENT && MILESTONE_ABSENT ->
              assert(FOUND >= deleted_by);
              reach(UNSETTLED_ROOT_GOES_BACK, root == 0 && WAS_SENT(number, ROOT(1, false)));
              reach(SETTLED_ROOT_REPLACED,
                    deleted_by == 1 && !SETTLED(root) && WAS_SENT(number, ROOT(1, true)))
           :: else
           fi
         }
       }
       number = 0;
       root = 0
     }
  od
}
