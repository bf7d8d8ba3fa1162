# The Python client could not send a write of about 6,000 bytes

State: fixed

Cost: writes are packed in Python, even with hiredis, and their values are copied twice

A model-made test of the clients found that `put` of 5,898 to 5,911 bytes always gave a protocol error, with no fault. The node then closed the
connection, which the client kept, so the next write could be left in doubt.

**Cause.** A deadline is chosen late. The client let redis-py pack an empty word in its place, and cut 6 bytes off the last piece. redis-py
starts a new piece at 6,000 bytes, so those bytes could lie in two.

**Fix.** The client packs a write itself, and edits nothing. Cutting across pieces would still have depended on redis-py's layout. A connection
is closed after a protocol error.

**Tests.** `tests/e2e/python_client/test_python_packing.py` sends every size across nine boundaries, on Debian's redis-py and the newest, with and without
hiredis. `test_a_connection_is_not_used_again_after_a_protocol_error` is in `test_python_failures.py`.
