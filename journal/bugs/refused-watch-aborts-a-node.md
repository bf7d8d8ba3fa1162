# A node aborted if epoll refused a new connection

State: fixed

Cost: none

A model-made review found it by reading. Any failure of `epoll_ctl` broke an invariant, though the system may refuse a socket for want of memory, or at
`fs.epoll.max_user_watches`.

Such a connection is now closed, and the node serves on. The descriptors that a node needs at its start are still invariants.

Test: `StreamPair.OneThatEpollRefusesClosesWithTheCause` in `tests/net/stream_test.cc`.
