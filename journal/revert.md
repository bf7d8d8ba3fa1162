# Revert

**Problem.** Undoing a bad deploy took a script, and in one trial a blind undo would have lost 1,104 good updates. A revert had to spare every write that it was not asked
to undo, also one that arrives while it runs, and to be safe to run again after a kill.

| The condition of each write | Verdict |
| --- | --- |
| `IFVERSION` of the bad write | An absent key has version 0, so it misses a key that was inserted and deleted again. |
| `READAT until` | A key that expired since has changed too. So the keys that a bad deploy gave a short life would not come back. |
| **Follow the feed, and use `READAT` of where it has come to** | Chosen. The feed tells an expiry's delete from a client's by the old value's expiry. |

The same feed says which key of a refused commit had changed. Halving the commit would take about twenty more commits for each such key, and the error's text is no interface.
A commit in doubt is settled the same way. None of the rejected options was built.

| To go on after a kill | Verdict |
| --- | --- |
| Keep progress in a file or a key | More state to lose, and a key would be a write of its own. |
| Know its own writes by a token | Tokens last 210 s. |
| **A key that is already as it was is done** | Chosen. It costs a read of the newest value, and spares writes that would change nothing. |

A pin lasts a minute, and a revert often begins near the horizon. A kill would then have left it half done for good, so it sets a cursor before its first write.
Without `--until`, a second run ends its span later than the first. So each run prints its two timestamps before it writes.

The keys of the span are held in memory. `--prefix` splits a span that has too many.

## Figures

`bench/follow_backup.py`, on three cores of a crowded machine that the two nodes shared, with a directory store.

| Seconds | Runs |
| --- | --- |
| One key | 0.06, 0.11, 0.06 |
| 144,000, 152,000, 168,000 and 173,000 keys of the main job | 3.8, 4.3, 5.4, 6.1 |
| The same, with `--dry-run` | 2.9, 3.3, 4.0, 4.8 |

Millions of keys were not tried, and the memory in the manual is an estimate.
