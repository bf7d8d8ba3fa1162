# A write that was held after a pause could take over 4 s

State: fixed

Cost: such a write has up to 0.75 s less to get its verdict

**Found by** the fault run on a directory, with seed 344578. A follower had just been paused for 11 s, and was then cut off. A write got `UNKNOWN` after 4,082 ms, where its neighbours took 3,590.

**Cause,** inferred from those times. After a pause, a connection's first writes are held for 0.25 to 1 s, in case a close follows. This one was held for two looks, or 0.5 s, and then had its whole 3.5 s.

**Fix.** Each look but the first comes off the write's time.

**Test.** `HeldWrite.IsAnsweredThatMuchSooner` covers the write's side. Only the fault run covers the connection's count.
