# Resuming a first backup

A first backup of 3 TB takes about an hour, and a killed one started again from nothing.

| Option | Verdict |
| --- | --- |
| Go on at the same timestamp | Its pin expires within a minute. A longer pin would let a dead tool hold the horizon. |
| Find the killed attempt's tables by listing | Nothing says which are whole runs, or whose they are. |
| **Save a manifest with no pin each minute, and treat it as the last backup, up to its last key** | Built. The incremental backup's comparison brings those rows to the new timestamp, and no format changes. |

The saved rows are used only if the cluster had the same leader at their timestamp, which is the test that tells a copy of a store from its original.
Otherwise they are deleted. Each save ends a run, so the tables are merged more often than in one pass. That cost was not measured, nor was a resume at
3 TB. A later backup does not resume: it copies only what has changed.
