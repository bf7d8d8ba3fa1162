# An export's pages outgrew a node's buffers

State: fixed

Cost: pages are smaller for a while after `OVERLOADED`

The independent review of the command-line tools exported from a node with 4 MiB of client buffers, and got `OVERLOADED`
for 30 s.

The scan sent the same `LIMIT` again. It now halves the page at each such refusal, and lets it grow back by a
sixty-fourth a page.

Test: `test_a_transfer_fits_its_requests_to_small_buffers` in `tests/e2e/transfer/test_tools_find_nodes.py`, which covers
`backup` too.
