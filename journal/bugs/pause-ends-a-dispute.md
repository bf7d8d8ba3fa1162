# A pause ended the dispute over a leader's wrong clock

State: fixed before its release

Cost: on a slow store, a dispute lasts for four records

**Found by** the simulator (seed 12014840 at f5c8a4c4).

**How it showed.** Every node's clock was set back 27 s. The leader was paused for 2 s, and handed over as it resumed. All dates of the last 27 s then gave the newest state.

**Cause.** A dispute ended a second after the last objection, and a paused leader hears none. An epoch's last batch is dated at once, so nothing could object in time. Its line began 27 s early, and hid those before it.

**Fix.** Only the store's agreement wears a dispute down, and one reading counts for at most 0.25 s.

**Test.** `DisputedDates.StayDisputedThroughAPauseAndAHandover`.
