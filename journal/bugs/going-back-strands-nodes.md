# Going back to 0.3.0 does not roll once peers must prove the password

State: open. It came with the fix of [a worse bug](store-reader-joins-as-peer.md).

Cost: none yet

**Found by** a model-made test of that fix, in 8 of 8 runs.

**How it shows.** After `peers-need-password` is deleted, a restarted node fails `/readyz` until a restarted node leads. Nothing is lost.

**Cause.** Running nodes never look for the object again, and a node that finds none dials with the secret alone.

No fix has been tried. Such a node could try the password when the secret is refused.

**Test.** None yet.
