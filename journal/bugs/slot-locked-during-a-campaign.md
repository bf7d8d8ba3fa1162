# A slot that is locked during a campaign holds it up for 10 s

State: fixed

Cost: A record that lands during a campaign is left out if it is unmarked and the store is slow to show it. It was never acknowledged, and the node that took its writes sends them again.

**Found by** a model's reading of the code, while tracing [a test that failed now and then](locked-slot-test-locks-a-second-copy.md).

**How it showed.** A leader stalls, and a follower finds the next slot empty and claims the next epoch. Only then does the leader's upload reach MinIO, and it stops half way. Nobody led for over 10 s.

**Cause.** After its claim, a candidate asks once more whether the next record exists. It left that out only if its tailer had [already met the lock](stuck-request-holds-up-failover.md). Otherwise the question hung until the whole step timed out.

**Fix.** With latches, the candidate waits for the answer for 0.25 s and two creates. The mark, which it reads after closing the gate in any case, is what proves the end (L12).

**Test.** `test_a_slot_that_is_locked_during_a_campaign_does_not_hold_it_up` in `tests/e2e/durability/test_failed_drives.py`.
