/* The log's objects, on the worst store that Varve accepts.
 *
 * A create may fail, as on a full store, and land all the same: at any later time, any number of
 * times, and over whatever has the name. Nobody can tell when it landed until somebody looks, so
 * here it lands as it is first seen.
 *
 * With POWER_CUTS an object is shown before it is synced, and nodes outlive that many cuts. The
 * answer to a create syncs the whole store, as on MinIO. With DIRECTORY it syncs only the object's
 * own folder, and so does a durable read.
 */

#define CLAIM(n) (n)
#define DOOR(n) (CANDIDATES + 1 + (n))
#define START(n) (2 * CANDIDATES + 2 + (n))
#define FIRST_RECORD (3 * CANDIDATES + 3)
#define RECORD(n, slot) (FIRST_RECORD + (n) * SLOTS + (slot) - 1)
#define NAMES RECORD(CANDIDATES + 1, 1)

byte sent[NAMES];  /* The bytes that a start's or a record's one writer has sent, or 0. */
byte shown[NAMES]; /* The bytes that the store shows, or 0. */

/* The newest root's cut. roots.pml shows that no search gives a cut below a deleted record. At or
 * below it, deletes and late creates take turns, so each look may go either way. */
byte cut;
#define COLLECTED(name) ((name) >= FIRST_RECORD && ((name) - FIRST_RECORD) % SLOTS < cut)

/* What Store::Exists may say. A get or a listing may say "absent" of anything. */
#define ABSENT(name) (!shown[name] || COLLECTED(name))

#define see(name) shown[name] = sent[name]

/* One cut needs no stamps, so those searches do without. */
#if POWER_CUTS > 1
byte stamped[NAMES]; /* A bit for each node that has read the object since it was last lost. */
#define stamp(name) stamped[name] = stamped[name] | (1 << _pid)
#define unstamp(name) stamped[name] = 0
#define SAME_STAMP(name) (stamped[name] & (1 << _pid))
#else
#define stamp(name) skip
#define unstamp(name) skip
#define SAME_STAMP(name) true
#endif

#ifdef POWER_CUTS
byte kept[NAMES]; /* The bytes that are sure to survive a power cut. */
byte each;        /* Scratch, and 0 between steps. */
#define DURABLE(name) (kept[name] || COLLECTED(name))

#ifdef DIRECTORY
#define FOLDER(name) ((name) < FIRST_RECORD -> 0 : 1 + ((name) - FIRST_RECORD) / SLOTS)
#else
#define FOLDER(name) 0
#endif

inline sync(name) {
  for (each : 0 .. NAMES - 1) { when(FOLDER(each) == FOLDER(name), kept[each] = shown[each]) }
  each = 0
}

proctype Power() {
  byte cuts;
  do
  :: atomic {
       cuts < POWER_CUTS ->
       cuts++;
       do
       :: d_step { each < NAMES && shown[each] == kept[each] -> each++ }
       :: each < NAMES && shown[each] != kept[each] ->
          if :: shown[each] = kept[each]; unstamp(each) :: kept[each] = shown[each] fi
       :: each == NAMES -> break
       od;
       each = 0
     }
  od
}
#else
#define DURABLE(name) (shown[name] || COLLECTED(name))
#define sync(name) skip
#endif

/* The store answers a create with success, or its writer finds its own bytes and syncs them. */
inline answer(name) { see(name); sync(name) }
