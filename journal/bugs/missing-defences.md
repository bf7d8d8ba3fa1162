# Defences that only a private network supplies

State: open. [Users](../users.md), a password and TLS for the HTTP port, and a change of password while nodes run have been added. These two remain.

Cost: none yet

**Found by** model-made reviews.

| What happens | What a cure needs |
| --- | --- |
| A stranger at the peer port can make a node sign handshakes | A proof before TLS, which nodes of 0.3.0 do not send |
| To turn TLS on or off, all nodes must stop | A node that takes the old and the new at once |

**Tests.** `tests/e2e/protocol/test_missing_defences.py` has one for the first row, expected to fail.
