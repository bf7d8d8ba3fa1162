# The tools gave up when five neighbouring nodes were silent

State: fixed

Cost: a retry waits up to 2 s for all nodes to be asked

The independent review of the command-line tools paused six of sixteen nodes. `export` and `import` tried them in order,
for 6 s each, and gave up after 30 s.

After a failure `NodeList` now asks every node at once, and the client moves to the next that answered and does not lag.
Taking the first to answer was rejected: two near nodes that are cut off from the leader would take turns for ever. All
of a tool's clients share the list. At first each still had to meet a silent node for itself, which cost an import 24 s
in the test, so a request now starts past a node that is known to be silent.

The 30 s were also spent by a slow page or a suspension, so that one failure after either was the last. A try now counts
as 9 s at most.

Test: `test_a_transfer_gets_past_a_silent_zone` in `tests/e2e/transfer/test_tools_find_nodes.py`.
