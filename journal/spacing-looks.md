# How often fresh reads may ask the store

**The problem.** Without deputies, up to 16 looks overlapped, however quick the store was. A look is two requests. A store 2 ms away got over 7,000 requests a second at a tenth of the peak, and the log's queued behind them.

**The decision.** A look at the store overlaps another only once that has been under way for 3 ms. One that follows a finished look goes at once, so a directory, which answers on the spot, never waits for the spacing. Vouches are spaced as before.

| Option | Median wait on a simulated store 40 ms away | Verdict |
| --- | --- | --- |
| At most four overlap, 4 ms apart | 46.5 ms | It breaks the scenario that allows a tenth over one look. Kept as `patches/four-overlapping-looks.patch`. |
| 4 ms apart | 44 ms | Exactly at that limit |
| 3 ms apart | Under 44 ms | Chosen |

Four nodes without deputies, a tenth of the peak, 15 s a run, before and after in turn. The machine was overloaded, by different amounts from run to run, so waits are left out, and a starved leader also looks less often.

| Store | Requests a second before | After |
| --- | --- | --- |
| `blob_server`, 2 ms | 7,179, 4,813, 2,847 | 3,334, 2,125, 2,280 |
| `blob_server`, 25 ms | 1,394, 1,384, 1,057 | 1,105, 857, 975 |

In the calmest pair on the 2 ms store, the p50 of `LATEST` went from 6.1 to 7.1 ms, and that of writes from 20 to 18. On a directory, `LATEST` took as long as reads of the past both before and after, but both took 15 to 29 ms on that machine, so a small cost would not have shown.

**Still open.** Looks can make 667 requests a second, so a store that allows fewer is still crowded. Deputies are the cure there.
