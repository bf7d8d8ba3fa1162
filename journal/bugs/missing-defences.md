# Defences that only a private network supplies

State: open. Each needs a new feature, and none was tried.

Cost: none yet

**Found by** model-made reviews.

| What happens | What a cure needs |
| --- | --- |
| Every client may run every command | Users, each with its own rights |
| The HTTP port has no password or TLS | A way in for probes and scrapers, which send neither today |
| A stranger at the peer port can make a node sign handshakes | A proof before TLS, which nodes of 0.3.0 do not send |
| To change the password, or turn TLS on or off, all nodes must stop | A node that takes the old and the new at once |

**Tests.** `tests/e2e/protocol/test_missing_defences.py` has one for each row, expected to fail. They show the password's half of the second and the fourth.
