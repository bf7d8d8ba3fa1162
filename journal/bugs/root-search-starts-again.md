# On a slow store, a follower's search for the newest root never ended

State: fixed

Cost: a follower makes about eight gets for every four checkpoints

The simulator found it, once it [kept partitions going](lasting-partitions.md). A follower that is pushed the log reads no
roots, so its first look at the store must search past all that were written since, in about twice the logarithm of their number of gets.
Past 10 s the look was cancelled, and the next began from the same old root. With 200 roots on a store 0.9 s away, no node
took over from a dead leader. The search now keeps each root that it finds.

A long search also let the old leader win its own handover, in one seed of 25,000. So a follower now searches after every fourth pickup.

`ManyRoots.*` show the two.
