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

`bench/follow_backup.py --rows 200000 --documents 1000 --seconds 30 --nodes 2`, with 25,000 of the main job's writes a second offered. The nodes, the load and the tools shared three cores of a
machine whose load was about 100, and the data fitted the page cache. Each column is one run, so these are rough. Far is `--far`: `blob_server` with a delay of 30 ms and 90 MB/s a connection.
Each restore's digest equalled the source's.

| Seconds | Directory | Far |
| --- | --- | --- |
| Lag of the cursor, median | 2.4 | 7.3 |
| The same, most | 3.3 | 11.2, and 7.7 in the run's second half |
| The follower's CPU, with its first backup. It took 200 MiB. | 4.4 | 4.8 |
| `restore` of the first backup, of 200,000 rows | 2.6 | 5.1 |
| `restore` of the last instant, about 800,000 changes later | 9.3 | 15.1 |
| `backup` from those saved changes | 4.9 | 13.7 |
| `backup` of 170,000 changes from the feed | 1.5 | 15.6 |
| `backup` of one change | 0.25 | 3.8 |
| The same by a scan | 0.72 | 9.8 |

The cursor waits 1.5 s for dates, so the changes are saved that much sooner. It starts as far behind as the first backup took. Segments are saved one at a time, so that a kill leaves no hole. That
limits a follower to what one connection carries, which on S3 we estimate at twice the main job's changes. A quiet machine, millions of rows and a day's replay were not measured.

## Several pages at once

A feed's next request needs its last reply, so the first version fetched one page for each round trip, where the scan had fetched several. `test_a_later_backup_fetches_its_values_side_by_side` caught that.
Spans of time cannot share out a few large commits, since a page never splits one. So a backup reads one page of keys alone, cuts the keys into six ranges by it, and follows each on its own connection. That was not timed.
