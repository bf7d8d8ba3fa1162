# Pauses of the leader still used up pins and the retention

State: fixed

Cost: history is kept for up to a second longer after each standstill

**Found by** a model-made test of the core, on real processes, after [the first fix](outage-uses-up-retention.md).

**How it showed.** A pin of 10 s expired on a node that had run for 2 s between twelve pauses. So it did after one pause of 15 s, if that began while a batch was being closed.

**Cause.** A silence counts as a standstill once it has lasted a second, and that second itself was not discounted. And the standstill was measured by one reading of the clock,
while the batch was closed and pins expired by later ones.

**Fix.** All of the silence is discounted. `StandstillWatch` reads no clock: it is given the reading by which things expire.

**Test.** `Standstill.ThatRecursExpiresNoPin`. The simulator cannot pause between two readings, so the second case was only rerun by hand, under a debugger.
