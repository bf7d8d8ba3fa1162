/* The log in the store: fences, roots, collection and power cuts (L1 to L5, L8, O1).
 *
 * There are no clocks, so a node may stand for election at any moment and pause for ever. Any
 * create that was ever sent may land at any later time, again and again. With POWER_CUTS an
 * object is visible before it is durable. With OVERWRITES the store may let a record replace a
 * fence whose epoch has written a record. Each WITHOUT_ macro removes one rule.
 */

#ifndef NODES
#define NODES 2
#endif
#ifndef SLOTS
#define SLOTS 4
#endif
#define DIRECTORIES 3 /* The first leader's, and one for each candidacy. */
#define IN_FLIGHT 2

/* A slot holds one of these, or a fence, which is the number of the directory that it names. */
#define MISSING 0
#define RECORD 255
#define AT(d, s) ((d) * SLOTS + (s) - 1)
#define NAMES (DIRECTORIES * SLOTS)

typedef Root { byte cut; byte floor }

byte object[NAMES];
bool unsynced[NAMES];
Root root;         /* The newest. Create-if-absent makes replacing it a compare-and-swap. */
Root durable_root; /* The newest that would survive a power cut. */

bool sent[NAMES];  /* The records that leaders have tried to create. */
byte fence_name[DIRECTORIES];
byte directories = 1;
byte collectable;  /* The highest floor that a leader has finished writing. */

mtype = { Start, Follow, CheckFloor, Lead, SyncRoot };
typedef Node {
  mtype state = Start;
  byte directory;
  byte applied;
  byte found;     /* CheckFloor: what the next slot held. SyncRoot: the floor written. */
  bool was_taken; /* CheckFloor: the next slot was already in the history when it was read. */
  byte candidacy  /* The directory that this node's fence names. */
}
Node node[NODES];

/* The one history, for checking only: what the first node to act on each slot took it to be. */
#define ENTRY(d, o) ((o) == RECORD -> 2 * (d) + 1 : 2 * (o) + 2)
#define DIRECTORY_AFTER(s) ((s) == 0 -> 0 : (history[s] - 1) / 2)
byte history[SLOTS + 2];

byte i, walk; /* Scratch, and 0 between steps. */

inline restart(m) {
  become(m, Start);
  node[m].directory = 0;
  node[m].applied = 0;
  node[m].candidacy = 0
}

#define me node[id]
#define NEXT AT(me.directory, me.applied + 1)

#define HAS_RECORD(d) (object[AT(d, 1)] == RECORD || object[AT(d, 2)] == RECORD || \
                       object[AT(d, 3)] == RECORD || object[AT(d, SLOTS)] == RECORD)
#define SUCCEEDED(d) ((d) < 1 && HAS_RECORD(1) || (d) < 2 && HAS_RECORD(2))

/* Whether the lease in the record before this name has run out. A candidate waits for that (F2),
 * and here it happens no sooner, so that a leader looks as seldom as it can. */
#define LAPSED(name) (directories > 1 && fence_name[1] == (name) || \
                      directories > 2 && fence_name[2] == (name))
/* A leader looks for a later epoch only if that lease ran out before its create ended. The looks
 * before a create, and for one lease more, narrow a gap that OVERWRITES leaves out. */
#if !defined(OVERWRITES) || defined(WITHOUT_L8_LEADER_LOOKS)
#define LOOKS false
#elif defined(WITHOUT_L8_LAPSE_AT_END)
bool sent_late[NAMES];
#define LOOKS sent_late[NEXT]
#else
#define LOOKS LAPSED(NEXT)
#endif
#define MAY_CONFIRM (!LOOKS || !SUCCEEDED(me.directory))
/* A record that nobody has confirmed needs a fence, whose writer first looks beyond it (L6). */
#if defined(OVERWRITES) && !defined(WITHOUT_L8_REPLAY_STOPS)
#define MAY_APPLY (history[me.applied + 1] == ENTRY(me.directory, RECORD) || !SUCCEEDED(me.directory))
#else
#define MAY_APPLY true
#endif

/* Acknowledges, applies or pushes a slot. */
inline act_on(slot, entry) {
  assert(history[slot] == 0 || history[slot] == entry);
  history[slot] = entry
}

inline sync_directory() {
  for (i : 1 .. SLOTS) { unsynced[AT(me.directory, i)] = false }
  i = 0
}

inline sync_roots() {
  durable_root.cut = root.cut;
  durable_root.floor = root.floor
}

inline create(name, content) {
  object[name] = content;
#ifdef POWER_CUTS
  unsynced[name] = true
#endif
}

inline become(n, next_state) {
  node[n].state = next_state;
  node[n].found = MISSING;
  node[n].was_taken = false
}

inline load_root() {
#ifndef WITHOUT_O1
  sync_roots();
#endif
  me.applied = root.cut;
  me.directory = DIRECTORY_AFTER(root.cut);
  become(id, Follow)
}

inline apply(content) {
  me.applied++;
  act_on(me.applied, ENTRY(me.directory, content))
}

/* A leader is as quick as it may be, which is the worst case. */
inline send_records() {
  for (i : me.applied + 1 .. me.applied + IN_FLIGHT) {
#ifdef WITHOUT_L8_LAPSE_AT_END
    if
    :: i <= SLOTS && !sent[AT(me.directory, i)] ->
       sent_late[AT(me.directory, i)] = LAPSED(AT(me.directory, i))
    :: else
    fi;
#endif
    if :: i <= SLOTS -> sent[AT(me.directory, i)] = true :: else fi
  }
  i = 0
}

inline confirm() {
  sync_directory();
  apply(RECORD);
  send_records()
}

inline read_next() {
#ifndef WITHOUT_O1
  if :: object[NEXT] != MISSING -> sync_directory() :: else fi;
#endif
  if
  :: object[NEXT] == RECORD && MAY_APPLY -> apply(RECORD)
  /* CORRUPT, until a checkpoint covers the slot. */
  :: object[NEXT] == RECORD && !MAY_APPLY -> restart(id)
  :: else ->
     me.state = CheckFloor;
     me.found = object[NEXT];
     me.was_taken = me.found == MISSING && history[me.applied + 1] != 0
  fi
}

#ifdef WITHOUT_L5_AFTER_FENCE
#define COLLECTED (me.found == MISSING && me.applied < root.floor)
#elif defined(WITHOUT_L5_AFTER_MISSING)
#define COLLECTED (me.found != MISSING && me.applied < root.floor)
#else
#define COLLECTED (me.applied < root.floor)
#endif
#define TRUSTED (me.state == CheckFloor && !COLLECTED)

inline cross_fence() {
  apply(me.found);
#ifdef WITHOUT_L3_STOP_AT_FENCE
  if :: me.found == me.candidacy -> me.directory = me.found :: else fi;
#else
  me.directory = me.found;
#endif
  if
  :: me.found == me.candidacy -> become(id, Lead); me.candidacy = 0; send_records()
  :: else -> become(id, Follow)
  fi
}

#define LEADS(s) (me.state == Lead && (s) <= SLOTS)
#define SLOT_OF(s) AT(me.directory, s)

#ifdef WITHOUT_L4_FLOOR_RISES
#define LOWEST_FLOOR 0
#else
#define LOWEST_FLOOR root.floor
#endif
#ifdef WITHOUT_L4_FLOOR_BELOW_REPLAY
#define HIGHEST_FLOOR (root.cut + 1)
#else
#define HIGHEST_FLOOR root.cut
#endif
#ifdef WITHOUT_L4_NEWER_CHECKPOINT
#define OLDEST_CUT 1
#else
#define OLDEST_CUT (root.cut + 1)
#endif
/* The record that commits a checkpoint follows its cut, so an epoch's records never all go. */
#ifdef OVERWRITES
#define NEWEST_CUT (object[SLOT_OF(me.applied)] == RECORD -> me.applied - 1 : 0)
#else
#define NEWEST_CUT me.applied
#endif

/* Any confirmed slot may be a cut. The writer may have been deposed long ago. */
inline write_root() {
#ifndef WITHOUT_O1
  sync_roots();
#endif
  root.cut = OLDEST_CUT;
  do :: root.cut < NEWEST_CUT -> root.cut++ :: break od;
  root.floor = LOWEST_FLOOR;
  do :: root.floor < HIGHEST_FLOOR -> root.floor++ :: break od;
  me.found = root.floor;
  me.state = SyncRoot;
#ifdef WITHOUT_L4_ROOT_BEFORE_DELETE
  collectable = root.floor
#endif
}

proctype Member(byte id) {
  do
  :: d_step { me.state == Start -> load_root() }
  :: d_step { me.state == Follow && me.applied < SLOTS -> read_next() }
  :: d_step { me.state == CheckFloor && COLLECTED -> load_root() }
  :: d_step { TRUSTED && me.found != MISSING -> cross_fence() }
  /* This is the tail, so the node had every acknowledged write when it looked (F4). */
  :: d_step { TRUSTED && me.found == MISSING -> assert(!me.was_taken); become(id, Follow) }
  :: d_step {
       TRUSTED && me.found == MISSING && directories < DIRECTORIES ->
       me.candidacy = directories;
       fence_name[directories] = NEXT;
       directories++;
       become(id, Follow)
     }
  /* The create succeeded, or the slot holds our own bytes (L2). */
  :: d_step { LEADS(me.applied + 1) && object[NEXT] == RECORD && MAY_CONFIRM -> confirm() }
#ifdef WITHOUT_L1
  :: d_step {
       LEADS(me.applied + 2) && object[SLOT_OF(me.applied + 2)] == RECORD ->
       sync_directory();
       act_on(me.applied + 2, ENTRY(me.directory, RECORD))
     }
#endif
#ifdef WITHOUT_L2
  :: d_step { LEADS(me.applied + 1) && object[NEXT] != MISSING -> confirm() }
#endif
  :: d_step { me.state == Lead -> me.state = Follow }
  :: d_step { me.state == Follow -> restart(id) }
  :: atomic { me.state == Lead && me.applied > 0 && NEWEST_CUT >= OLDEST_CUT -> write_root() }
  :: d_step {
       me.state == SyncRoot ->
       sync_roots();
       if :: me.found > collectable -> collectable = me.found :: else fi;
       become(id, Lead)
     }
  od
}

#ifdef WITHOUT_L3_FENCES_STAY
#define DELETABLE(name) (object[name] != MISSING)
#else
#define DELETABLE(name) (object[name] == RECORD)
#endif

/* Lands one of the requests that have been sent for one name. */
proctype Requests(byte name) {
  do
  :: d_step { object[name] == MISSING && sent[name] -> create(name, RECORD) }
  :: d_step { object[name] == MISSING && directories > 1 && fence_name[1] == name -> create(name, 1) }
  :: d_step { object[name] == MISSING && directories > 2 && fence_name[2] == name -> create(name, 2) }
#ifdef OVERWRITES
  :: d_step {
       sent[name] && (object[name] == 1 && HAS_RECORD(1) || object[name] == 2 && HAS_RECORD(2)) ->
       create(name, RECORD)
     }
#endif
  :: d_step {
       DELETABLE(name) && name % SLOTS < collectable -> object[name] = MISSING; unsynced[name] = false
     }
  od
}

/* Every node dies, and any of the unsynced objects are lost. */
proctype PowerCut() {
  byte k;
  do
  :: atomic {
       for (k : 0 .. NODES - 1) { restart(k) }
       if
       :: root.cut = durable_root.cut; root.floor = durable_root.floor
       :: sync_roots()
       fi;
       for (k : 0 .. NAMES - 1) {
         if
         :: unsynced[k] -> object[k] = MISSING
         :: true
         fi;
         unsynced[k] = false
       }
       k = 0
     }
  od
}

#ifdef OVERWRITES
#define LOSS_SHOWS(d) SUCCEEDED(d)
#else
#define LOSS_SHOWS(d) false
#endif

/* A new node could always replay the whole history from the newest root, or see that it cannot. */
proctype Durability() {
  do
  :: d_step {
       for (i : root.cut + 1 .. SLOTS) {
         if
         :: history[i] != 0 ->
            assert(i == 1 || history[i - 1] != 0);
            walk = DIRECTORY_AFTER(i - 1);
            assert(object[AT(walk, i)] != MISSING &&
                   (ENTRY(walk, object[AT(walk, i)]) == history[i] || LOSS_SHOWS(walk)))
         :: else
         fi
       }
       i = 0;
       walk = 0
     }
  od
}

init {
  byte k;
  atomic {
    node[0].state = Lead;
    for (k : 1 .. IN_FLIGHT) { sent[AT(0, k)] = true }
    for (k : 0 .. NODES - 1) { run Member(k) }
    for (k : 0 .. NAMES - 1) { run Requests(k) }
#ifdef POWER_CUTS
    run PowerCut();
#endif
    run Durability()
  }
}
