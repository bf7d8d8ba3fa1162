# A test of refusals read its replies too early

State: not a bug of the product, and the test is mended

Cost: none

CI failed `test_a_discard_that_was_turned_away_still_ends_its_transaction` now and then. A model-made review made it fail 4 times in 8,
on a node that ran for 1 ms in every 20.

The test sent a flood and then a transaction, and expected the transaction to be turned away. But sending ends while megabytes are still in the
sockets. The test then began to read, which rightly ends the refusals, before a slow node had reached `MULTI`.

It now sends a second flood after the transaction. That cannot be sent until the node has taken the transaction. Waiting for the sockets to
empty would not have done, since the node reads ahead. The assertions are the same.
