# A date lacked writes while a clock was disputed, or before an upgrade

State: fixed

Cost: such dates get `ERR` if a write lies near, and so do dates from before the upgrade

**Found by** the simulator (seed 12005938 at f5c8a4c4, and 13005241 at 1dbb1a16), and by a model-made test of upgrades.

**How it showed.** A lone node's clock was 27 s fast, and was set right during a freeze. Three seconds later, with every clock right, a date lacked 0.7 s of writes. With fast nodes a date could lack 3 s.
After an upgrade from 0.1.0, 160 of 160 earlier dates showed a write that was sent 12 ms after them.

**Cause.** The node saw its clock go back only as it thawed, and disputed it for a second. A date with no undisputed line was read below the timeline's upper bound, whatever lay between the bounds.

**Fix.** [It is served only if no commit lies between them.](../disputed-dates.md)

**Tests.** `DatesByWrongClocks`, `DisputedDates`, `Timeline.KeepsTheDoubtsOfAnOldFormat`, and the checks of dates in the simulator and the audit, which have lost their slack.
