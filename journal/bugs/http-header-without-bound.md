# An HTTP header that came in pieces had no limit

State: fixed

Cost: none

Found by the independent review of limits. 100 requests with no password took a node past 1 GiB. The parser applies its
limit to each piece that it is given, and keeps every finished line.

The exchange now counts what it has received, and replies 400 at 16 KiB.

Test: `test_an_http_header_that_comes_in_pieces_is_limited` in `tests/e2e/protocol/test_tls.py`.
