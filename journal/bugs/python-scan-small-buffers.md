# A Python scan's pages outgrew a node's buffers

State: fixed

Cost: pages are smaller for a while after `OVERLOADED`

The second independent review of the clients scanned rows of 600 bytes from a node with 4 MiB of client buffers, and always got
`OverloadedError`: the client sent the same `LIMIT` until its patience ran out. It now halves the page, [as `export` does](export-small-buffers.md).

`test_a_scan_fits_its_pages_to_small_buffers` in `tests/e2e/python_client/test_python_sizes.py` shows it.
