# One node with no room for clients stopped every import

State: fixed

Cost: none

The independent review of the command-line tools filled one node of three to `--max-connections`. Every import stopped,
with the exit code of a bad line.

The refusal starts with `ERR`, which the client took for a wrong request. It now counts as a failure to connect, so the
client moves on, and a write is not left in doubt by it.

Test: `test_an_import_passes_over_a_node_with_no_room_for_clients` in `tests/e2e/transfer/test_tools_find_nodes.py`.
