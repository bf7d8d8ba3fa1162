# One clock that is a little fast moves the cluster's at a cold start

State: fixed

Cost: on S3, an age across a restart of every node can read 1 to 2 s older than it asks

**Found by** a tester of the core. The first node back had a clock 1.4 s fast. The cluster's went 0.98 s ahead, so ages across the restart were that much too young.
With the store's clock 0.1 s ahead as well, the cluster's was found ahead, and all earlier dates were refused for good.

**Cause.** A cold start steps as far as both the node's clock and the store's have come. The store's date was allowed a second, since S3 gives whole ones, and the fast clock filled it.

**Fix.** A directory's date is exact, so a cold start allows it nothing. The first form of this took the noted lag off that date too. A tester found that a directory's slow
clock then added up with each restart, until it forced a step.

**What was left.** On S3, a date of 10 s and a clock that says 10.9 s fit both a right clock and one that is 0.9 s fast, and no other node is there to ask.
Taking the 10 s would leave every ordinary cold start up to a second behind. Those lags add up to a forced step, past which ages are refused, so that was not built.
Not tried: asking the store until its date ticks over, which would add up to a second to a cold start.

That tester found a sibling, on any store. A node that is 0.9 s slow runs alone, and then another starts cold and gains the 0.9 s. While it ran, its clock and the store's were
one against one, so no lag was noted. Noting the store's lead as a lag would add up as above whenever it is the store that is wrong. No fix was built for that.
Another tester got the same from a lone node that was frozen with its clocks for 0.9 s, and then restarted with the right time.

**Tests.** `test_nor_does_one_that_is_a_little_fast_on_a_directory` and `test_cold_starts_do_not_add_up_a_directorys_slow_clock` in `tests/e2e/clocks/test_clocks.py`.

**The rest** went with [the timeline](../dates-and-ages.md). The clock may still start up to a second ahead on S3, but an age counts only the downtime that both the nodes' clocks and the store's prove.
See `Ages.GainNothingFromAColdStartByAClockThatIsALittleFast` and `...AfterASlowNodeHasRunAlone`.
