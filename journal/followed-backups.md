# Followed backups

**Problem.** A backup was one instant, and the cluster forgets after ten minutes, so an instant from eleven minutes ago was gone. And each incremental backup scanned
every key, however few had changed. A backup had to stay within 10 s of 25,000 writes a second, through failovers and its own kills, and restore any instant.

## Where the changes go

Only the chosen way was built, so the others have no figures.

| Option | Verdict |
| --- | --- |
| Copy the cluster's log | It needs the cluster's store, and its pointers name blobs that move. |
| A backup every few seconds, keeping every version | Each is a root that is never deleted, a manifest of up to 12 MB, and on MinIO a wait for a report of its drives. A large merge would hold up the next. |
| **Segments of the feed beside the backups, which no manifest names** | Chosen. One create every 2 s, and the commit of a backup is as it was. A restore pays for the replay. |

A restore and an incremental backup share `Replay`. It sorts 256 MiB of changes at a time into a run, and deletes what it has merged as it goes.
A backup that nobody follows sets no cursor, since a day of the main job's history is over a terabyte in the cluster's store. So past the retention it still scans.
One that replays does not count the rows, and its report says "the rows".

`--every` is a day because each backup pushes one out. At an hour, starting to follow would have replaced a week of nightly backups by evening.

## Two histories must not mix

A copy of a store has the cluster's id, and a restored cluster runs beside the old one. Either may write here, and a segment takes no lock.

| Option | Verdict |
| --- | --- |
| One writer at a time, by create-if-absent on the next name | MinIO can let a create replace an object. |
| Segments belong to the backup that began them | What happens during the next backup would be saved twice, or not at all. |
| **Each end of a segment is a timestamp and who led then** | Chosen. Two clusters with the same leader at a timestamp share all before it. So a trail proves itself from names alone, and two followers only overlap. |

A segment ends where a leader's reign does, so a backup inside it can be matched. Pages that were read while the list of leaders changed are read again: the client may have
moved from a store to its rollback. Between two backups only the earlier one's trail counts. When a restored cluster takes over, both clusters have a history from the time of its
restore, so the manifest refuses those timestamps. The old history before that stays, in case the restore went too far back.

No protocol between nodes changed, and the commit of a backup did not, so there is no new model.

## Dates

| Option | Verdict |
| --- | --- |
| Take the date as a timestamp | It shows writes too soon whenever the cluster's clock is behind the date, or a commit was late. |
| Save the cluster's calendar | It would be a new command, and a second reader of the hardest code in the project. |
| **Ask the cluster for four dates a second, and save its answers** | Chosen. Between two, the smaller lead counts. A date beside one that it refused is refused. |

## What went wrong

- A follower that was killed before its first segment went on from a later backup that another process had made, and left a span out though its cursor held it.
  It now goes on from the oldest backup that the cursor covers.
- A node that is cut off still answers `INFO`, so it would have seemed to have had another leader. The check now moves to a node that is current.
- The tests of the scan began to pass through the feed, unnoticed but for one. They now run both ways.

## Figures

`bench/follow_backup.py --rows 200000 --documents 1000 --seconds 20 --nodes 2`, once, on three cores of a crowded machine: the lag was 0.9 s at the median and 1.5 s at most, at 25,000 writes a second.
