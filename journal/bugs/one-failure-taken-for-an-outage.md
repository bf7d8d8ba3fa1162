# Throttling set off trial after trial, and a starting node exited if the store failed for a second

State: fixed

Cost: a restart of the store that fails requests for under 0.25 s is followed only by the usual small trial, within 30 s

One flag answered two questions: whether the last attempt on some channel had failed.

- The leader took it for "the store has been down", and so ran its full trial every 2 s while the store throttled: 55 to 67 creates a second, and now 0.1.
- A starting node took it for "this failure may pass". But it asked when the whole trial had ended, and later requests had cleared the flag. So 7 of 10 starts exited after a 503 of one second.

`Store::outage` is now a run of failures that lasts, and never throttling, and the trial waits for its end. `Store::lapses` counts the requests that were given up, and a starting node tries again if that moved during its step.

Tests: `S3Outage.*`, and `test_a_node_waits_though_only_one_step_of_its_trial_met_an_outage`.
