/* One epoch's end in a store that may miss any object, at any time (O6, L12, L13).
 *
 * Claims and doors prove nothing there, so any number of candidates stand at once. A reader that
 * misses a latch only waits, which is the same as being slow. A write that was sent several times
 * may land again at any later moment.
 *
 * With BY_CLAIM, a node that knows the store to miss nothing stands too. It only claims, so the
 * leader looks for a claim as well, but need not wait for its mark to do that (L3).
 */

mtype = {
  L3_RECORD_BEFORE_CLAIM,
  L12_GATE, L12_MARK, L12_MARK_BEFORE_LOOK, L12_GATE_BEFORE_MARK, L12_RESENT_MARK_IS_SPENT,
  L13_ONE_ENTRY, L13_TURNSTILE, L13_OWN_NAME, L13_EARLIER_TURNSTILES, L13_PLEDGE_BY_LATCH,
  L13_NEXT_TURNSTILE,
  UNCONFIRMED_RECORD_LEFT_OUT, RIVALS_START_CHOSEN
}
#include "variants.pml"

#ifndef CANDIDATES
#define CANDIDATES 2
#endif
#ifndef ROUNDS
#define ROUNDS 3
#endif
#ifndef SLOTS
#define SLOTS 3
#endif

/* The store. Slots and candidates count from 1. */
bool gate, claim
byte records                /* They land in order. */
byte mark[SLOTS + 2]
byte mark_of[SLOTS + 2]     /* As the record before each slot names it. */
bool turnstile[ROUNDS + 1]  /* The one past the last round is never raised. */
bool pledge[ROUNDS]
byte entrant[ROUNDS]
byte pledged[ROUNDS]

byte acknowledged
byte end_of[CANDIDATES + 1]
byte chosen
byte end_by_claim

proctype late_mark(byte which, value) { mark[which] = value }
proctype late_entry(byte round, name) { entrant[round] = name }

proctype claimant() {
  byte end
  claim = true
  end = records + 1
  atomic { end_by_claim = end; assert(acknowledged < end) }
}

active proctype leader() {
  byte slots = SLOTS, slot, spare = 1, made = 2
  bool closed, claimed
#ifdef BY_CLAIM
  run claimant()
#endif
  for (slot : 1 .. slots) {
    when(LACKS(L3_RECORD_BEFORE_CLAIM), claimed = claim)
    d_step { mark_of[slot + 1] = spare; records = slot }
    when(!LACKS(L3_RECORD_BEFORE_CLAIM), claimed = claim)
    when(LACKS(L12_MARK_BEFORE_LOOK), closed = gate)
    atomic {
      mark[mark_of[slot]] = slot
      spare = mark_of[slot]
      if
      :: skip
      :: run late_mark(spare, slot)
         when(!LACKS(L12_RESENT_MARK_IS_SPENT), spare = made; made++)
      fi
    }
    atomic {
      when(!LACKS(L12_MARK_BEFORE_LOOK) && !LACKS(L12_GATE), closed = gate)
      when(closed || claimed, break)
      acknowledged = slot
      assert(!chosen || slot < end_of[chosen])
      assert(!end_by_claim || slot < end_by_claim)
    }
  }
}

active [CANDIDATES] proctype candidate() {
  byte me = _pid, end = 1, round, other, start
  when(!LACKS(L12_GATE_BEFORE_MARK), gate = true)
  atomic {
    do
    :: end <= records -> end++
    :: break
    od
  }
  atomic { mark[mark_of[end]] < end || LACKS(L12_MARK); end_of[me] = end; end = 0 }
  when(LACKS(L12_GATE_BEFORE_MARK), gate = true)

  for (round : 0 .. ROUNDS - 1) {
    if
    :: goto next  /* The round is used, or seems to be. */
    :: atomic { entrant[round] = me; when(LACKS(L13_ONE_ENTRY), run late_entry(round, me)) }
    fi
    when(turnstile[round] && !LACKS(L13_TURNSTILE), goto next)
    for (other : (LACKS(L13_EARLIER_TURNSTILES) -> round : 0) .. round) { turnstile[other] = true }
    when(entrant[round] != me && !LACKS(L13_OWN_NAME), goto next)

    d_step { start = me; other = round }
    do
    :: other == 0 -> break
    :: atomic { other > 0 && (!pledge[other - 1] || LACKS(L13_PLEDGE_BY_LATCH)) -> other-- }
    /* With the pledge out of sight, the start alone will do. */
    :: atomic { other > 0 && pledged[other - 1] -> start = pledged[other - 1]; other = 0 }
    od
    pledged[round] = start
    pledge[round] = true
    atomic {
      when(turnstile[round + 1] && !LACKS(L13_NEXT_TURNSTILE), goto next)
      assert(!chosen || chosen == start)
      chosen = start
      assert(acknowledged < end_of[chosen])
      reach(UNCONFIRMED_RECORD_LEFT_OUT, acknowledged > 0 && end_of[chosen] <= records)
      reach(RIVALS_START_CHOSEN, start != me)
      break
    }
next:
    atomic { start = 0; other = 0 }
  }
}
