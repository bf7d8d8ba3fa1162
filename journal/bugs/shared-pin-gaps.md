# A pin that forked processes shared was lost, or left behind

State: fixed

Cost: a test of a flag for each row of a Python scan; a connection for removing a pin after the last child

Two independent reviews of [the shared pin](forked-child-loses-pin.md) found four gaps. None gave a wrong answer.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A child that first used a snapshot over 60 s after its parent's close read well, and then got `TooOldError` | It gave up at `NOPIN`. | If its first renewal finds no pin, it takes its own. A later `UNPIN` by an operator still holds. |
| A child that was slowly reading an inherited page got `TooOldError` at the next | Its renewal began only with a request. | It begins with the next row. |
| 20 short jobs left 20 pins for a minute | The parent waited for its children, and then used a client that the program had closed. | It uses a connection of its own. |
| In 3 rounds of 300, threads that forked at once let `close` remove the pin under a child | Each made a socket pair, and the last replaced the first. | The first counts. |

A pin for each process was considered again. Taken at the fork, it would hold the horizon for as long as any unrelated child lived, and
workers that end without closing would use up the cluster's 1,024. Taken at first use, it needs the parent's pin to linger all the same.

Tests: in `tests/e2e/python_client/test_python_forks.py`, `test_a_child_that_comes_after_the_pin_has_gone_takes_its_own`,
`test_a_child_renews_the_pin_within_a_page_of_a_scan`, `test_a_pin_goes_with_the_last_child_though_the_parent_has_closed_its_client` and
`test_threads_that_fork_at_once_agree_on_who_shares_a_pin`.
