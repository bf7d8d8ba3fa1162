# The Python client's RECENT went back before what history() had read

State: fixed

Cost: `history()` of a key with no versions makes a second request

The second independent review of the clients found it. `history()` showed a new value, its node was killed, and `get(key, "RECENT")`
gave the old one from a follower that was behind. Every other read moved the client's high-water mark by the timestamp in its reply,
but `HISTORY` has none. The newest version now moves the mark, or `NOW` if there is no version.

`test_recent_sees_what_the_client_has_at_a_node_that_is_behind` shows it.
