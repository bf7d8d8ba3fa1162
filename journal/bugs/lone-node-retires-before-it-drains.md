# A lone node that is told to stop refuses the reads that it has received

State: fixed

Cost: a lone node gives up the lead after its drain, which may take 5 s

**Found by** a tester, as reads by age that waited 3.7 s at a SIGTERM.

**How it showed.** With a client reading in a loop, the last read got `LAGGING` after 3.5 s, and the node took 3.7 s to exit. `LATEST` did so on any node,
and an age on one with no trusted clock.

**Cause.** The node gave up the lead first, and then drained its connections. Those reads waited for a leader, and there was no other node.

**Fix.** A node that knows of no other that may lead drains first. The first fix counted all nodes, and so missed a leader whose followers are all `--never-lead`.

**Test.** `test_a_lone_node_answers_the_reads_that_it_has_received`.
