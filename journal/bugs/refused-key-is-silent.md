# A node whose key had expired, or could not delete, ran on as if it were well

State: fixed

Cost: A node exits once its key has been refused for 10 s, even if only for deletes.

The list of known bugs had both. With an expired key the cluster stopped while `/livez` passed, and a denied delete was retried for ever. A node reads its key only at its start, so it could never recover.

After any refusal of its key, a node now runs small trials, which create, get and delete. If they are refused for 10 s it names the cause and exits with 1, so that its service starts it with the current key.

That exit [caused an outage of its own](expired-key-stops-every-node.md), and now waits for a new key.

Tests: `test_a_node_whose_key_is_refused_serves_on_until_there_is_a_new_one` and `test_a_node_outlasts_a_passing_refusal_of_its_key` in `tests/e2e/durability/test_unsafe_stores.py`.
