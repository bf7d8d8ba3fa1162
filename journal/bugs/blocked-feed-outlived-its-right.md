# A blocked feed answered a user who had lost the right

State: fixed

Cost: none

A model-made review found it before any release. A `CHANGES ... BLOCK` that was waiting when its user was removed, or lost the prefix, gave one more page, of rows written after that.

**Cause.** It checked the rights again after the wait, but a connection takes up changed users only when a request begins.

**Fix.** It takes them up before that check.

**Test.** `test_a_blocked_feed_gives_nothing_to_a_user_who_has_lost_the_right` in `tests/e2e/protocol/test_users.py`.
