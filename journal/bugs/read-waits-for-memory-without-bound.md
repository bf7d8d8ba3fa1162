# A large read's wait for memory has no bound of its own

State: open

Cost: none yet

The independent review of the promises found it. A read is refused only if its line stands still for 40 s, so behind 20
reads that each take 30 s it waits for ten minutes.

No fix has been tried. A plain limit of 40 s is the likely one, and would refuse some reads that are served today.

`ReadBudgetTest.OpenBugLetsAReadWaitForAsLongAsItsLineMoves` shows it.
