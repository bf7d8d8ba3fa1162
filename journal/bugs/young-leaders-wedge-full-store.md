# Leaders that died young left a full store with no leader for good

State: fixed

Cost: A candidate that finds no room may collect a checkpoint that slow nodes still hold. They find the newest (V6).

It began as a tester's lead, that a full store frees nothing while its leader is killed every 2.5 s. A scenario showed that, and worse. A leader waits 2 s for
nodes to find it before it collects, and in a full store also before it writes a root. So none did either, and each took 50 to 80 KiB more of the reserve. After about
200 of them there was no room for a fence. A candidate then frees only what the newest root allows, which was nothing, so there was no leader even once the kills stopped.

A candidate now writes a root for the newest checkpoint that it has adopted, and collects by that. Three shapes of data each went through 600 kills.
Doing so only at its second try failed, since the first spends the last crumbs, and then no root fits.
The first version took that checkpoint after its first round of deletes, and the epoch before it. If another node had been elected meanwhile, it deleted that
node's fence. Four seeds of 5,000 caught it, by the false rollback that followed.

A candidate also stops if the log moves while it looks for the root. It would otherwise collect under a leader that is waiting for slow nodes.

While no leader lasts 2 s, the store may still stay full. That costs only time, and the docs say so.

Test: `KeepsGettingLeadersThoughEachDiesYoung` in `tests/scenarios/space/full_store_test.cc`.
