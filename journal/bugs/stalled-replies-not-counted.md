# A partly sent value was held whole, and counted in part

State: fixed

Cost: none

Found by the independent review of limits. 36 clients that stopped near the end of a 64 MiB value took a node to 2.6
GiB, with 98 MiB counted.

A slice keeps its whole owner alive. `WriteQueue::held_bytes` now counts the piece that is being sent at its full size,
and a connection accounts for that.

Test: `test_a_value_counts_whole_until_all_of_it_is_sent` in `tests/e2e/limits/test_slow_clients.py`.
