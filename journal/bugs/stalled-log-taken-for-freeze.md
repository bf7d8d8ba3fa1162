# A node that starts while the log stands still takes that for a freeze

State: open

Cost: none yet

The simulator found it. The first stamp after the stall lies far past the log's end, as it would after a freeze of the
node's own machine, so the node refuses the writes that it holds with `LAGGING`. Nothing is applied wrongly.

No fix has been tried. Wall clocks could tell the two apart, but a fast one would hide a real freeze. A node that knows
its clock to count a freeze need not infer one from stamps at all.

`Refusals.OpenBugTakesALogThatStoodStillForAFreeze` shows it.
