# A pause of the node hides a cut of up to 9 s, and a write that was given up commits

State: fixed for a client that closes; no server can fix the rest

Cost: after a pause of 2.5 s, each connection's first writes wait 0.25 to 1 s, and get `LAGGING` if a close comes with them, for about as long again as the pause lasted

**Found by** a tester of [the fix for resets in a cut](reset-in-a-cut.md), which raised the bound from 6 s.

**How it showed.** Clients were cut off for 7.3 s while their node was paused. They gave up and wrote newer values elsewhere. Their kernels then resent the old writes, and 9 of 12 committed.

**Cause.** A paused node cannot see the silence, and the kernel now resets only after 9 s, so that a running node gets there first. That fix stays, since the bug that it cured
lost writes after a cut alone.

**Fix.** After a pause of 2.5 s, every connection is treated as if it had missed a probe. Nothing is reset or closed. `varve_client_cuts` still counts only the cuts that the node saw.

**A regression of that fix**, found by a tester. After a pause of over 5 s, a connection with any input waiting got `LAGGING` for the writes that it sent after the
pause, as `redis-cli -a` does behind its `AUTH`, and its reads waited up to 1 s. The wait for a late close also kept the range of stale input open. Now only a full
window or a cut that the node saw does that. A cut that is only suspected holds writes back, and refuses them only if a close comes.

**What is left.** A client that gives up without closing, after a cut of under 9 s, looks like one that was idle through the pause. Refusing it would refuse every
connection's first write after a pause. The kernel's counts of segments show missed probes, but only on a connection that had carried no data since the node last read
them, so they were not used. A pause of under 2.5 s can still hide a cut of under 5 s.

A request that had reached the paused node before the cut was taken for the resend, and ended the suspicion. A write that was resent later, with its close, then committed.
Keeping such a connection suspect for the whole 12 s was not enough for a client that closes only its half: the earlier input had used up the wait, so a write whose close
came in a later segment committed in 35 of 36 tries. Now only input that was not there at the thaw ends the suspicion, and it has a wait of its own.

**Tests**, in `tests/e2e/writes`: `test_a_close_after_a_cut_that_a_pause_hid_is_giving_up`, and
`test_a_write_that_follows_the_reply_to_a_login_after_a_long_pause_is_fresh` for the regression. In
`test_a_write_that_a_cut_held_while_the_node_was_paused_does_not_land_on_a_newer_one` the client does not close, and it is expected to fail.
`test_a_close_after_a_hidden_cut_is_giving_up_though_earlier_input_was_waiting` covers the earlier input.
