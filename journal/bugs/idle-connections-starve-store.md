# Idle connections on all three ports took the store's descriptors

State: fixed

Cost: under a hard limit of 6,144 open files, fewer links may await their proof at once

The independent review of the limits left it as a lead. Under a hard limit of 512 open files, 700 idle connections to each port
made writes fail with `Too many open files`, and then `NOLEADER`. Under 1,024 the node had 49 left.

Clients were limited to half of a small limit, but the peers' port held 256 unproven links and the HTTP port 128, whatever the limit.
Each of those, and the refusals of clients, now takes at most a twenty-fourth of it.

Test: `tests/e2e/test_descriptors.py`.
