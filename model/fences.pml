/* Elections in a store that may let any create replace a fence or a record (L8, L10, L12).
 *
 * The first leader has one record under way, and each candidate stands once. Whoever
 * acknowledges a record relies on all that it read on the way there, and no two may disagree. Each
 * WITHOUT_ macro removes one rule.
 */

#define CANDIDATES 3
#define SLOTS 4

/* Directory 0 is the first leader's, and each candidate has one. A fence is the one that it names. */
#define MISSING 0
#define RECORD 255
#define AT(d, s) ((d) * SLOTS + (s))

byte object[(CANDIDATES + 1) * SLOTS];
bool twin[(CANDIDATES + 1) * SLOTS];
byte number[CANDIDATES + 1]; /* Of each directory's epoch. */
bool lapsed[CANDIDATES + 1]; /* Its lease has run out. Until then its leader looks for no other. */
byte history[SLOTS];         /* For checking only: what each slot was relied on to be. */
byte i;                      /* Scratch, and 0 between steps. */

#define USED(d) (object[AT(d, 0)] + object[AT(d, 1)] + object[AT(d, 2)] + object[AT(d, 3)] > 0)
#define LATER(d, own) (USED(d) && number[d] > number[own])
#define SUCCEEDED(own) (LATER(1, own) || LATER(2, own) || LATER(3, own))
#define RIVAL(d, own) ((d) != (own) && USED(d) && number[d] == number[own])
#define HAS_RIVAL(own) (RIVAL(1, own) || RIVAL(2, own) || RIVAL(3, own))
#ifdef WITHOUT_L12_TWIN_OUTRANKS
#define READ(name) object[name]
#else
#define READ(name) (object[name] != MISSING && twin[name] -> RECORD : object[name])
#endif

inline append(d, s) {
  object[AT(d, s)] = RECORD;
#ifndef WITHOUT_L12_TWIN
  if :: lapsed[d] -> twin[AT(d, s)] = true :: else fi
#endif
}

inline rely_on(slot, content) {
  assert(history[slot] == MISSING || history[slot] == content);
  history[slot] = content
}

active proctype FirstLeader() {
  append(0, 0);
#ifndef WITHOUT_L8_LEADER_LOOKS
  !(lapsed[0] && SUCCEEDED(0));
#endif
  d_step { rely_on(0, RECORD) }
}

active [CANDIDATES] proctype Candidate() {
  byte own = _pid;
  byte directory, slot, k;
  byte name[SLOTS], seen[SLOTS];

  do
  :: d_step {
       slot < SLOTS - 2 && object[AT(directory, slot)] != MISSING ->
       name[slot] = AT(directory, slot);
       seen[slot] = READ(name[slot]);
       if :: seen[slot] != RECORD -> directory = seen[slot] :: else fi;
       slot++
     }
  :: d_step { object[AT(directory, slot)] == MISSING -> lapsed[directory] = true };
     break
  od;
  atomic {
    object[AT(directory, slot)] = own;
    name[slot] = AT(directory, slot);
    seen[slot] = own;
    number[own] = number[directory] + 1
  }
  READ(name[slot]) == own;
#ifndef WITHOUT_L10_RECORD_FIRST
  append(own, slot + 1);
#endif
  !(lapsed[own] && SUCCEEDED(own));

  for (k : 0 .. slot) {
    if
    :: seen[k] == RECORD
    :: else ->
#ifndef WITHOUT_L10_REREAD
       if :: READ(name[k]) != seen[k] -> goto withdraw :: else fi;
#endif
#ifndef WITHOUT_L10_RIVALS
       if :: HAS_RIVAL(seen[k]) -> goto withdraw :: else fi;
#endif
       skip
    fi
  }
#ifdef WITHOUT_L10_RECORD_FIRST
  append(own, slot + 1);
#endif
  atomic {
    for (i : 0 .. slot) { rely_on(i, seen[i]) }
    rely_on(slot + 1, RECORD);
    i = 0
  }
  false;

withdraw:
  object[AT(own, slot + 1)] = MISSING;
  twin[AT(own, slot + 1)] = false
}
