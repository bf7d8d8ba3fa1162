# An import from a quiet pipe never reported a failure

State: fixed

Cost: none

The independent review of the command-line tools stopped the cluster under an import whose producer was quiet. It gave
up on its rows after 30 s, and then neither said so nor exited.

It waited only for the next batch, and its exit joined a thread that was blocked in `read`. A failed commit now ends
that wait, and the reader polls an eventfd beside its input. Whole rows are also no longer held back behind half a line
that has stalled.

Test: `test_an_import_fails_while_its_pipe_is_quiet` in `tests/e2e/transfer/test_replaced_cluster.py`.
