# A held copy of a `repin` or a `config_set` undid a later one

State: fixed

Cost: after a copy with no verdict, these calls take up to 3 s more than `timeout`. Like writes, they can be refused for a minute after a freeze of the leader's machine.

**Found by** a model-made test of the clients, which had a proxy hold the first copy of `repin(id, 5)`. The Python client sent another and returned, and so did `repin(id, 3600)`.
The first copy then arrived, and the pin was gone after 5 s. A held `CONFIG SET retention` erased history in the same way.

**Cause.** Only commits took a deadline, so the last copy to arrive won.

**Fix.** Every command that changes a pin, a setting, the leader or the format takes `NOTAFTER`, and the leader judges it by the same code as a commit's. `repin` waits for
the deadlines in doubt, and keeps renewing meanwhile, since the pin may be shorter than the wait.

Snapshots and the tools send none. Each keeps renewing a pin of its own, so a late copy can only keep that for one more lifetime, as a crash would. With a deadline, a freeze could cost them the pin.

**What failed.** Stopping at the first copy in doubt gave an honest error. But a pin must be renewed through the loss of a node, and
`test_a_pin_is_renewed_though_the_balancer_loses_a_live_node` failed.

**Tests.** `test_a_held_copy_of_a_repin_does_not_undo_a_later_one`, `test_another_change_that_the_python_client_gave_up_never_lands`, and `LateLanding.OfASettingIsRefusedAfterAFreezeToo`.
