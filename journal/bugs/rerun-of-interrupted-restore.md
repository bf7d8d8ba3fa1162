# The rerun of an interrupted restore gave no cause and no remedy

State: fixed

Cost: none

**Found by** the third review of the operator's tools.

**How it showed.** The rerun said only "the store already holds a cluster".

**Cause.** A restore writes the cluster's identity first and its root last, and the check read only the identity.

**Fix.** If there is no root, the refusal says so, and says to empty the store and run the command again.

**Test.** `test_an_interrupted_restore_is_named_by_the_next`.
