# A large read's wait for memory has no bound of its own

State: fixed

Cost: a read that would have been served after more than 40 s now gets `OVERLOADED`

The independent review of the promises found it. A read was refused only if its line stood still for 40 s, so behind 20
reads that each took 30 s it waited for ten minutes.

It now has 40 s from its first wait. That covers its later waits too, since a read that outgrows its room starts again.
The counts that told whether a line was moving are gone.

Tests: `ReadBudgetTest.ReadWaitsFortySecondsThoughItsLineMoves` and `WaitsOfAReadThatGrowsShareOneLimit`. The first
replaces a test that asked for the old rule. Three tests of fairness had crowds that took minutes to serve. Their reads are now
shorter, and their checks are the same.
