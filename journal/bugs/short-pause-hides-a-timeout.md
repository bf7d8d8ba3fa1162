# A large write outlived its client's timeout in a pause of under 1 s

State: fixed

Cost: after a pause of 0.5 s, the writes of a connection with 16 KiB unread wait 0.25 to 1 s

**Found by** a model-made test of the clients. A follower was stopped for 0.9 s. redis-py sent a `SET` of 300 KB, timed out after 0.65 s and closed. The write then replaced a newer value, in 6 of 6 trials.

**Cause.** The close waited behind the shut window, and came with the last bytes, like a half-close with no wait. The rule for a shut window began at pauses of 1 s, though a wait of 0.5 s counts as a timeout.

**Fix.** That rule now begins at the same 0.5 s.

**Test.** `test_a_large_write_that_timed_out_in_a_short_pause_is_refused` in `tests/e2e/writes`.
