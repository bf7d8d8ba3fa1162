# An age left out a freeze of the leader that nobody took over from

State: fixed

Cost: In a directory, each get by which an idle leader proves its lead also touches a folder. A store's clock that jumps
forward by over 2 s stops ages there.

**Found by** its developer, while fixing [stale reads after a freeze](frozen-clock-stale-reads.md).

**How it showed.** A lone node was frozen with all of its clocks. After the thaw, `GETAT -1s` gave the state of 1 s before
the freeze.

**Cause.** The leader proved its lead at once, but compared clocks only with its next record. With three nodes it did not ask
the store's clock at all, and during a dispute it missed a second freeze.

**Fix.** Each proof brings the store's date. If that has outrun the monotonic clock, or the host's clock shows a long freeze,
the leader vouches for nothing until a confirmed batch says that ages stop there. A follower whose leader answers waits for that proof.

**Rejected.** Making every node's ages wait for a later record would cost up to two heartbeats, since the store's date comes with the reply.

**What is left,** from reading the code. If the store is frozen too and there is no host clock, nothing
[can show it](all-clocks-wrong-together.md) at once. [Followers that take the time from the log](age-from-a-thawed-leaders-log.md) had a bug of their own.

**Tests.** `FreezeWithNoTakeover`, `FreezeOfTheStoreToo` and `tests/e2e/clocks/test_frozen_cluster.py`. The simulator now checks ages in true time.

**A flaky test.** The expected failure once passed in CI. The tests' clock shim let a timer go off during the pause, so the leader's
loop lost its timers, and every read got `LAGGING`. The shim now sets the timer again.
