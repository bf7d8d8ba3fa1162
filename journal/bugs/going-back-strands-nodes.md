# Going back to 0.3.0 does not roll once peers must prove the password

State: fixed. It came with the fix of [a worse bug](store-reader-joins-as-peer.md).

Cost: a second handshake for each link that such a node dials, and a refusal in the other node's log

**Found by** a model-made test of that fix, in 8 of 8 runs.

**How it shows.** After `peers-need-password` is deleted, a restarted node fails `/readyz` until a restarted node leads. Nothing is lost.

**Cause.** Running nodes never look for the object again, and a node that finds none dials with the secret alone.

**Fix.** A link whose first handshake, with the secret alone, is closed unanswered dials once more and proves the password. What a node accepts is unchanged, so one that has not been restarted still refuses whoever has only the secret.

**Rejected.** Running nodes could look for the object again, but then a store that hid it for a moment would let strangers in.

**Tests.** `TransportTest.ADiallerThatWelcomesOldPeersProvesThePasswordIfItMust`, the end of `test_an_upgraded_cluster_demands_the_password_once_its_store_says_so`, and `tests/e2e/try_roll_with_password.py`, which goes all the way back to a real 0.3.0 under load.
