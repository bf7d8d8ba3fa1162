# A snapshot's pin was lost, or outlived its use

State: fixed

Cost: a parent that has closed a snapshot keeps a thread, and sends `PINS` once a minute, while its children use the pin

**Found by** a model-made test of the Python client.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `TooOldError`, with `timeout=60` and a paused node | The renewal waited as long as the pin lived. | It leaves a silent node after a third of that, from 2 to 10 s. | `test_a_renewal_leaves_a_silent_node_however_long_the_timeout_is` |
| `TooOldError` in a child, once its parent had closed the snapshot | A pin that replaced a lapsed one counted as unshared. | There is now only one kind. | `test_a_pin_that_has_been_replaced_is_shared_too` |
| A pin of a day stayed after the last child had ended | The parent watched for only a minute. | It watches while the pin lives. | `test_a_pin_goes_with_a_child_that_outlasts_its_lingering` |
| A child undid an operator's `UNPIN` | It could not tell that from a lapse. | The process that can tell sets a byte of shared memory. | `test_a_child_does_not_undo_an_operators_unpin` |
| An `UNPIN` of a long pin was undone, if renewals had failed for 30 s | Any pin could then count as lapsed. | A pin's owner goes by its whole life. | `test_an_unpin_of_a_long_pin_is_final_after_failed_renewals` |
| After that fix, a long pin that lapsed was not replaced | A child's close had shortened it. | A second shared byte says so. | `test_a_pin_that_a_child_has_shortened_is_replaced_if_it_lapses` |
