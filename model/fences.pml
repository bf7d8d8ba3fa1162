/* Elections in a store that once lets a create replace what a name holds (L8, L10, L12).
 *
 * The first leader has one record under way, and each candidate stands once. Any of them may die at
 * any step, and a second copy of a create may land at any later time. Whoever acknowledges a record,
 * or shows one by L11, relies on all that it read on the way there. No two may disagree, and a node
 * that starts afresh must always find all of it, and be able to go on. Each WITHOUT_ macro removes
 * one rule.
 *
 * With -DFAULTS=n the store fails that often, at any name but a twin's. With -DLOST_TWINS it keeps
 * no twin of a candidate's, so L8 and L10 stand alone, and only agreement is checked. That holds for one
 * failure, and not for three.
 *
 * With -DFREEZES no leader can tell that its lease has run out, as if its clock stood still, and
 * only bids warn it. Otherwise each can, and there are no bids.
 */

#ifndef CANDIDATES
#define CANDIDATES 3
#endif
#ifndef FAULTS
#define FAULTS 1
#endif
#define SLOTS 4

/* Directory 0 is the first leader's, and each candidate has one. A fence is the one that it names. */
#define MISSING 0
#define RECORD 255
#define AT(d, s) ((d) * SLOTS + (s))

byte object[4 * SLOTS];
byte twin[4 * SLOTS];
byte number[4];      /* Of each directory's epoch. */
bool lapsed[4];      /* Its lease has run out. Until then its leader looks for no other. */
#ifdef FREEZES
bool bid[4 * SLOTS];
bool saw_bid[4];
#define WARY(d) saw_bid[d]
#else
#define WARY(d) lapsed[d]
#endif
byte faults;
byte late_name, late_content; /* A second copy that is on its way. */
bool copied;
byte history[SLOTS]; /* For checking only: what each slot was relied on to be. */
byte i, j;           /* Scratch, and 0 between steps. */

#define USED(d) (object[AT(d, 0)] + object[AT(d, 1)] + object[AT(d, 2)] + object[AT(d, 3)] > 0)
#define LATER(d, own) (USED(d) && number[d] > number[own])
#define SUCCEEDED(own) (LATER(1, own) || LATER(2, own) || LATER(3, own))
#define RIVAL(d, own) ((d) != (own) && USED(d) && number[d] == number[own])
#define HAS_RIVAL(own) (RIVAL(1, own) || RIVAL(2, own) || RIVAL(3, own))
#ifdef WITHOUT_L12_TWIN_OUTRANKS
#define READ(name) object[name]
#else
#define READ(name) (object[name] != MISSING && twin[name] != MISSING -> twin[name] : object[name])
#endif

/* Its writer goes no further if the name holds something else. */
inline create(name, content) {
  atomic {
    if
    :: object[name] == MISSING || object[name] == content
    :: object[name] != MISSING && object[name] != content && faults < FAULTS -> faults++
    fi;
    object[name] = content;
    if
    :: !copied -> copied = true; late_name = name; late_content = content
    :: true
    fi
  }
}

/* A second copy of this changes nothing. Only a store that failed twice could let it replace
 * another, since two twins differ only after a failure. */
inline create_twin(name, content) {
  atomic { twin[name] == MISSING || twin[name] == content -> twin[name] = content }
}

inline append(d, s) {
#ifdef WITHOUT_L12_RECORD_BEFORE_LOOK
  saw_bid[d] = bid[AT(d, s)];
#endif
  create(AT(d, s), RECORD);
#if defined(FREEZES) && !defined(WITHOUT_L12_RECORD_BEFORE_LOOK)
  saw_bid[d] = bid[AT(d, s)];
#endif
#ifndef WITHOUT_L12_LEADER_TWINS
  if :: WARY(d) -> create_twin(AT(d, s), RECORD) :: else fi
#endif
}

inline rely_on(slot, content) {
  assert(history[slot] == MISSING || history[slot] == content);
  history[slot] = content
}

active proctype FirstLeader() {
  append(0, 0);
#ifndef WITHOUT_L8_LEADER_LOOKS
  !(WARY(0) && SUCCEEDED(0));
#endif
  d_step { rely_on(0, RECORD) }
}

active [CANDIDATES] proctype Candidate() {
  byte own = _pid;
  byte directory, slot, k;
  byte name[SLOTS], seen[SLOTS];

  /* A node that misses the twin of a record learns of it when it tries to create that itself. */
  do
  :: atomic {
       slot < SLOTS - 2 && object[AT(directory, slot)] != MISSING ->
       name[slot] = AT(directory, slot);
       if
       :: seen[slot] = READ(name[slot])
       :: object[name[slot]] == RECORD -> seen[slot] = RECORD
       fi;
       if :: seen[slot] != RECORD -> directory = seen[slot] :: else fi;
       slot++
     }
#ifdef FREEZES
  :: object[AT(directory, slot)] == MISSING;
#else
  :: d_step { object[AT(directory, slot)] == MISSING -> lapsed[directory] = true };
#endif
     break
  od;
#ifdef FREEZES
  /* The bid goes beside the twins, which are at other slots. Here its look is as early as can be. */
#ifndef WITHOUT_L12_BID
  bid[AT(directory, slot)] = true;
#endif
#ifndef WITHOUT_L12_LOOK_AFTER_BID
  object[AT(directory, slot)] == MISSING;
#endif
#endif
#if !defined(WITHOUT_L12_ADOPTER_TWINS) && !defined(LOST_TWINS)
  for (k : 0 .. slot - 1) { create_twin(name[k], seen[k]) }
#endif
#ifndef LOST_TWINS
  if /* It may be a node that never leads (L11). */
  :: d_step { slot == 1 && seen[0] == RECORD && own == 1 -> rely_on(0, RECORD) };
     false
  :: true
  fi;
#endif
  atomic {
    create(AT(directory, slot), own);
    name[slot] = AT(directory, slot);
    seen[slot] = own;
    number[own] = number[directory] + 1
  }
#if !defined(WITHOUT_L12_FENCE_TWINS) && !defined(LOST_TWINS)
  create_twin(name[slot], own);
#else
  READ(name[slot]) == own;
#endif
#ifndef WITHOUT_L10_RECORD_FIRST
  append(own, slot + 1);
#endif
  !(WARY(own) && SUCCEEDED(own));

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
#ifndef LOST_TWINS
  assert(false); /* With twins, a loser never gets as far as its first record. */
#endif
  atomic { object[AT(own, slot + 1)] = MISSING; twin[AT(own, slot + 1)] = MISSING }
}

active proctype SecondCopy() {
  d_step {
    copied && object[late_name] != late_content && faults < FAULTS ->
    faults++;
    object[late_name] = late_content
  }
}

#ifndef LOST_TWINS
/* At any moment it finds all that was relied on, no rival, and no sign of a lost fence (L6). */
active proctype FreshNode() {
  d_step {
    do
    :: i < SLOTS && object[AT(j, i)] != MISSING ->
       assert(history[i] == MISSING || history[i] == READ(AT(j, i)));
       if :: READ(AT(j, i)) != RECORD -> j = READ(AT(j, i)); assert(!HAS_RIVAL(j)) :: else fi;
       i++
    :: else -> break
    od;
    assert(i == SLOTS || history[i] == MISSING);
    assert(!SUCCEEDED(j));
    i = 0;
    j = 0
  }
}
#endif
