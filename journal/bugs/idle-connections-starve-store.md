# Idle connections on all three ports took the store's descriptors

State: fixed

Cost: under a hard limit of 6,144 open files, fewer links may await their proof at once

The independent review of the limits left it as a lead. Under a hard limit of 512 open files, 700 idle connections to each port
made writes fail with `Too many open files`, and then `NOLEADER`. Under 1,024 the node had 49 left.

Clients were limited to half of a small limit, but the peers' port held 256 unproven links and the HTTP port 128, whatever the limit.
Each of those, and the refusals of clients, now takes at most a twenty-fourth of it.

The next review still saw `Too many open files` at 512, with 16 threads and open tables. The node's own loops and links take about 50 descriptors and 3
more for each thread, and nothing was kept for them. Now 192 and 3 for each thread are, which under a limit of about 2,000 leaves fewer for clients: 80 of 512.

Test: `tests/e2e/limits/test_descriptors.py`.
