# An age is refused just after a change of leader

State: open

Cost: none yet

About 5 seeds in 100,000 fail for this. No answer is wrong, and the checker has no excuse for it. The seeds are for b1e0cc0.

| Error | Cause | Seeds |
| --- | --- | --- |
| `ERR` | The store held the old leader's last record for over 4 s. Nothing then shows that this leader was not frozen, so its last second of commits may be of any date until the record landed. An age that ends in that gap must read before them all, which is over 5 s too old. | 4022700, 4081513, and probably 4090148 |
| `LAGGING` | While the wall clocks disagree, an age waits about 1 s for a new leader to log its readings. If that leader is lost too, the wait and the failover together outlast the request. | 4048833, 4081980 |

A commit takes effect only when its record lands. So dating each of the last records by the store, as a lower bound, should cure the first. The second
needs a new leader to log its first readings sooner. Neither was tried.

`AgeAfterAStall.OpenBugIsRefusedIfItEndsWhileTheLastRecordWasHeld` shows the first.
