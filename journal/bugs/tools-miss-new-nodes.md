# The tools never learned of nodes that joined

State: fixed

Cost: each tool makes one short connection every 2 s

The independent review of the command-line tools replaced the nodes one at a time under an export and an import, and
both failed.

They listed the nodes once. `NodeList` now asks one node after another, every 2 s, and forgets none.

Test: `test_a_transfer_goes_on_at_a_node_that_joined_later` in `tests/e2e/transfer/test_tools_find_nodes.py`.
