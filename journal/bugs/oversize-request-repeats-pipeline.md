# A request past a size limit made redis-py apply a pipeline four times

State: fixed

Cost: the node reads such a request to its end before it answers

The second independent review of the clients found it. A pipeline held an `INCR` and then an `MGET` of 140,000 keys, or
a `SET` of 65 MiB. The node took the large request for malformed, and closed the connection. redis-py sent the whole
pipeline three more times. ioredis, with `multi({pipeline: false})`, sent the tail of a transaction with no `MULTI`.

Such a request is well framed, so the parser now skips it, as it does one that there is no room for. It gets `ERR`, aborts
its transaction, and the connection goes on. Before login the connection still closes, since nothing can have run.

Tests: `test_too_large_a_request_is_refused_and_the_pipeline_goes_on` in `tests/e2e/limits/test_connections.py`, and
`RequestParser.SkipsARequestPastALimitAndReadsTheNext`. They replace the cases that expected the close.
