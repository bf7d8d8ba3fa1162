# Over a narrow link an import timed out its own commits

State: fixed

Cost: an import starts with 2 commits under way, and reaches 16 after three round trips

The independent review of the command-line tools imported at 2 Mbit/s. Sixteen commits shared the link, each was reset
after 6 s, and the same bytes were sent again until the import failed.

Bytes that were leaving did not count as progress. The timeout now restarts while the other end acknowledges the oldest
request's bytes. Later requests' bytes do not count, since a paused node's kernel takes those too. The import also
halves its window when a commit takes over 3.5 s, and widens it by one when it does not.

Test: `RequestThatIsStillLeavingDoesNotTimeOut` in `tests/client/client_test.cc`. The window has no test of its own.
With both, the review's 13 MB took 56 s, where the link needs 52 s.
