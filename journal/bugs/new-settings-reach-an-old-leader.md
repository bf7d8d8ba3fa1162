# New settings were sent to a leader of 0.4.0

State: fixed before its release

Cost: none

A [model-made review](../review-of-four-features.md) found it. Only the leader checked that these settings wait for format 4, and the old one cannot.

| At a new follower | Result |
| --- | --- |
| `CONFIG SET cursor-retention 1h` | The leader dropped the link 375 times in 3.5 s. The reply was `UNKNOWN`, and another client's write got `OVERLOADED`. |
| `CONFIG SET durability deputies` | `OK`, and nothing changed |

The node that takes the command now checks the format too.

Test: `test_changes_work_beside_the_previous_release_and_cursors_wait_for_format_4` in `tests/e2e/feed/test_changes.py`.
