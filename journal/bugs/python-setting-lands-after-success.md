# A resent `config_set` could undo a later one

State: fixed

Cost: `config_set` raises `UnknownOutcomeError` where it used to try again

A model-made review of the clients saw it by reading, and a stand-in node showed it. A copy with no verdict was sent again. The call then succeeded while the first
copy, which had no token or deadline, could still land on a later change.

**Fix.** It stops at the first copy in doubt, as `execute` does. That copy now has [a deadline](late-repin-shortens-a-pin.md) too.

**Test.** `test_a_setting_in_doubt_is_not_sent_again` in `tests/e2e/python_client/test_python_failures.py`.
