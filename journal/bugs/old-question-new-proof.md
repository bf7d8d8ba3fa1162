# A deposed leader answered an old question with its successor's proof

State: fixed, and never released

Cost: one comparison for each question

A model that had written none of the code found this by reading, an hour after proofs got a thread of their own. No seed had shown it.

A question waits at the leader's desk with the slot that was confirmed when it came. A later question that no read waits for was answered from the View's newest proof, to save a look.
The desk learns of its leader's end by a post, which may wait behind its sockets. By then the node may follow the next epoch, and hold a proof from the new leader. The desk took that for
its own, and answered the old question with the old slot. A follower that still heard only the old leader then served a stale `LATEST`.

The desk now ignores a question unless the View that it would answer from is still in its epoch. The models could not show this, since a proof there belongs to a reign and not to a node.
The simulator could not, since its posts were never that late. A pause point now holds the desk open after its leader has gone.

Test: `Failover.DeposedLeaderAnswersNoOldQuestionWithItsSuccessorsProof`, which fails without the fix.
