# DIGEST ran on after its client had gone, and one SCAN could take 5 s

State: fixed

Cost: a page of SCAN with a costly pattern is shorter

Known from earlier load tests.

A `DIGEST` now stops within a second of its client closing after a wait, and at once on a reset. A client that closes
straight after sending looks like one that has only closed its half, so its `DIGEST` runs until its kernel forgets the
connection and resets a probe, about a minute on Linux.

`SCAN` gave way to others but matched its whole page. It now ends the page after a fixed amount of matching.

Tests: `test_a_digest_stops_when_its_client_gives_up` and `test_a_costly_pattern_ends_its_page_early` in
`tests/e2e/limits/test_long_commands.py`.
