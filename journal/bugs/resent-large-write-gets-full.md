# A resent write with a large value got FULL, though it had committed

State: fixed

Cost: none

A lead from the independent reviews. In a full store, a copy of a committed write got its first timestamp only if it had
no value to upload. With one it got `FULL`.

The node refused it before the leader could see the token, because the leader must not be sent a write whose values were
not uploaded. The node now answers from its own lookup of the token, if the fingerprint is the same and the token has
not expired. That also covers the upload that is the first to find the store full.

Test: `Token.GivesTheReceiptOfALargeValueInAFullStore`.
