# A test's digest outlasted the retention

State: fixed

Cost: none

**Found by** CI, under TSan.

**Cause.** The test was wrong. `test_each_backup_under_load_restores_to_the_same_digest` restores a cluster whose retention is 1 s, and sent it `DIGEST LATEST`
with no pin. The manual says that a digest that may outlast the retention needs one, and `TOOOLD` is the right answer. The first guess was a fault of the product, as
in [the last such failure](pin-of-the-present-too-old.md).

**Fix.** Tests take a pin for a digest, in `Node.digest`. The comparison is the same. With a store 150 ms away the old test fails each time, and the new one passes.
