/* Finding and writing the newest root while old ones are deleted (L4, L7).
 *
 * log.pml takes the newest root to be one variable, with a compare-and-swap. This shows that it may.
 * Any node may write roots, and may pause for ever between two requests. A create that was ever sent
 * may land at any later time, again and again, so a deleted root can come back with other contents.
 * Each WITHOUT_ macro removes one rule.
 */

#define NODES 2
#ifndef STRIDE
#define STRIDE 3
#endif
#define ROOTS 4
#define MILESTONE(n) (((n) + STRIDE - 1) / STRIDE * STRIDE)

/* A root holds the number of its writer, from 1. That stands for its checkpoint and floor. */
#define MISSING 0
byte object[MILESTONE(ROOTS + 1) + 1];
byte sent[ROOTS + 1]; /* A bit for each node that has tried to create it. */
byte collectable;     /* The highest root that a search has given. */

/* For checking only: what each root held first, and the highest that ever existed. */
byte first[ROOTS + 1];
byte newest;

inline read(n) {
  if :: object[n] != MISSING -> present = n; content = object[n] :: else -> missing = n fi
}

proctype Member(byte id) {
  byte known, known_content, present, content, missing, began, n;
  do
  :: d_step { present = known; content = known_content; began = newest }
     /* A search may follow a create. Its writer takes the root that it made to be present. */
     if
     :: d_step { known < ROOTS -> sent[known + 1] = sent[known + 1] | id }
        d_step {
          object[known + 1] != MISSING ->
          began = newest;
          if :: object[known + 1] == id -> present++; content = id :: else fi
        }
#ifdef WITHOUT_L7_SEARCH_AFTER_CREATE
        if :: present > known -> goto found :: else fi
#endif
     :: true
     fi;
search:
     /* This covers galloping and bisecting, whatever numbers they try. */
     do
     :: missing == present + 1 -> break
     :: atomic {
          missing != present + 1 ->
          n = present + 1;
          do :: n <= ROOTS && n + 1 != missing -> n++ :: break od;
          read(n);
          n = 0
        }
#ifdef WITHOUT_L7_MILESTONE_LAST
     :: d_step { object[MILESTONE(present + 1)] == MISSING && missing == 0 -> missing = 0 }
        if :: object[present + 1] == MISSING -> goto found :: else fi
#endif
     od;
#ifndef WITHOUT_L7_MILESTONE_CHECK
     atomic { n = MILESTONE(missing); missing = 0; read(n); n = 0 }
     if :: missing == 0 -> goto search :: else fi;
#endif
found:
     skip;
     d_step {
       assert(present >= began && content == first[present]);
       known = present;
       known_content = content;
       if :: known > collectable -> collectable = known :: else fi;
       present = 0; content = 0; missing = 0; began = 0
     }
  od
}

#ifdef WITHOUT_L4_MILESTONES_STAY
#define DELETABLE(n) ((n) < collectable)
#elif defined(WITHOUT_L4_MILESTONE_BEFORE_DELETE)
#define DELETABLE(n) ((n) != MILESTONE(n) && (n) < collectable)
#else
#define DELETABLE(n) ((n) != MILESTONE(n) && MILESTONE(n) <= collectable)
#endif

inline land(writer) {
  object[n] = writer;
  if :: n > newest -> assert(n == newest + 1); newest = n; first[n] = writer :: else fi
}

/* Lands one of the requests that have been sent for one root. */
proctype Requests(byte n) {
  do
  :: d_step { object[n] == MISSING && (sent[n] & 1) -> land(1) }
  :: d_step { object[n] == MISSING && (sent[n] & 2) -> land(2) }
  :: d_step { object[n] != MISSING && DELETABLE(n) -> object[n] = MISSING }
  od
}

init {
  byte k;
  atomic {
    for (k : 1 .. NODES) { run Member(k) }
    for (k : 1 .. ROOTS) { run Requests(k) }
  }
}
