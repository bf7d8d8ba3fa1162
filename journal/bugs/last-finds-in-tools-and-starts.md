# Finds in the last fixes to clients, tools and starts

State: open

Cost: none yet

**Found by** model-made tests of those fixes, but for the last two, which CI found. None has a test here yet, or has had a fix tried.

| How it shows | Cause |
| --- | --- |
| Under a leader of 0.3.0, a write that `execute` gave up on overwrites a later one, if it had a far `NOTAFTER` of the caller's. | The earlier deadline travels in an optional field, which that leader ignores. |
| `import` exits with 2 in a 5 s outage of its cluster. | Since [tools follow renamed nodes](login-locks-client-out.md), it keeps a referral from another cluster that has the same password. |
| `import` stops at `alice` below `bob42` and a blank line, and at a Markdown table's closing rule. | [Its new signs of a header](import-takes-a-table-of-other-names.md) fit those too. They stay, since the old bug overwrote rows. |
| The audit on MinIO, with seed 60865 at 2738c403 and on a busy machine, broke `held-through-failover` once. | A read by date came 45 ms before a failover ended, and the next fault stopped the store 0.9 s later. It seems that the new leader had not yet dated the log. The check is unchanged. |
| The audit on a directory, with seed 630554 at 9c7b1a20, broke `past-reads-go-on` once. | 70 ms after an outage of 7.5 s, a date inside it got `LAGGING` at once. The node had applied a later batch, which it seems was not yet dated. The check is unchanged. |
