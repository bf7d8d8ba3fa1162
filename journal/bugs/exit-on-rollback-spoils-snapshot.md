# A leader that stopped on a rollback left a record beyond the gap

State: fixed

Cost: A node that must stop waits up to 2 s for its creates. A create is followed by another reading of the id if it takes 250 ms longer than the last reading did.

A tester of the operator's tools found it, in [the fix for rollbacks](rollback-under-running-nodes.md). Nodes were paused under load while their store was put back to a
snapshot. They exited as promised, but in 3 rounds of 4 one record stayed beyond the gap, and no node could then serve the snapshot.

A create deletes its record after the verdict, but the same verdict ended the process first. The node now waits for its creates.

After that, one round in 23 still failed. A create is checked again if its answer comes 250 ms after that of its check. But a check that was made before the pause
was answered after it, so the two looked close together. The 250 ms now run from when the check was due.

Deleting all recent records at the verdict was rejected. Some were acknowledged, and are still good if the operator can put the lost ones back.

Tests, in `tests/custody/rollback_test.cc`: `EndsTheNodeOnlyOnceItsCreatesHaveBeenTakenBack` and `IsNotHiddenByACheckWhoseAnswerWasHeldUpWithTheCreate`.
