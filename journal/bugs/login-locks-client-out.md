# A running client is locked out once all its nodes advertise other names

State: fixed. It came with the fix of [a worse bug](status-page-gives-password-away.md).

Cost: none

**Found by** a model-made test of that fix.

**How it shows.** With a password, every node is restarted with another `--advertise`. A running Python client gets "this is not the node that advertises" for ever. A new one works.

**Cause.** A proof names the address that was dialled, once `NODES` has listed it, and the client can no longer ask `NODES`.

**Considered.** To drop the address from the proof once every node has refused. But a forwarder at a stopped node's address brings the same refusal, and would then get its session.

**Fix.** A node that gets a right proof for another address refuses it as before, but adds its own address, signed with the password and both challenges. The client dials that one, with a proof
for it. A forwarder can only send the client to a real node. The new name must be one that the client can reach. The tools, which gave up after their 30 s, do the same.

The same test found that the client's second router, which unpins after a fork, left the address out from the start. That is fixed.

**Tests.** `test_a_running_client_follows_a_node_that_advertises_another_name`, `test_a_running_tool_follows_a_node_that_advertises_another_name` and `test_a_twin_of_a_client_logs_in_through_no_forwarder`.
`test_a_tool_follows_only_a_true_referral_and_gives_a_stranger_there_nothing` forges each part of a referral.
