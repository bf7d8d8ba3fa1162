# After `takeover` as root, no node could lead

State: fixed

Cost: for root on another user's store, one `fchown` for each file and folder

**Found by** a model-made review, from reading, and then shown on real processes.

**How it showed.** A directory store's node ran as another user, as in the package. After `varve takeover` as root, the node logged "Permission denied" for the new start, and refused fresh reads. After one `varve serve` as root, it could not start.

**Cause.** What Varve makes is private to its owner and group, and those were root's.

**Fix.** Root gives each new file and folder to the owner of `roots/`, and a file before it has its name. Refusing root would have stopped clusters that one user made and root serves, as in a container. Files that root has already left need a `chown -R`.

**Test.** `tests/e2e/operating/test_root.py`, which is skipped for other users.
