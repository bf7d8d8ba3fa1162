# A SCAN failed while the peers' secret changed

State: fixed

Cost: a node that has not yet had its SIGHUP counts a failed login or two for each of its peers' new connections

**Found by** a [model-made review](../review-of-users-and-owners.md), on real processes.

**How it showed.** One node had been given the new secret, and another not yet. A `SCAN` that began at the second and went on at the first got `UNAVAILABLE`, with `WRONGPASS` in its text.
The status page logs in by the same means.

**Cause.** A node asks its peers about cursors, and for their status, at their client ports. It accepted either secret there, but offered only the newest. Links between peers already tried both.

**Fix.** A connection can have spare accounts, which it tries in turn after a `WRONGPASS`. A node offers its password, if it has one, and then each secret that it would accept.

**Test.** `test_scans_and_the_status_page_outlast_a_change_of_the_peers_secret` in `tests/e2e/protocol/test_users.py`.
