# The Python client failed under another name, and at a link-local address

State: fixed

Cost: none

**Found by** a model-made test of [the fix for handlers' errors](handlers-error-taken-for-a-verdict.md), which caused both. Neither was released.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A copy inside another package never moved to another node, and called every refusal unknown. | It knew its own frames by the literal name `varve`. | It goes by its package's name. |
| `[fe80::1%lo]` could not be reached. | It dropped the interface from each address that it had looked up. | It keeps it. |

**Tests.** `test_a_copy_inside_another_package_knows_its_own_errors` and `test_a_link_local_address_keeps_its_interface`.
