# A review of the fixes of lost data and wrong answers in 0.5.0

A model-made review, by a model that wrote none of those fixes. It tried what an operator might do by accident, on real processes, with 0.4.0 beside the new build.
The machine was very busy, so no time was judged. The reviewer wrote the fixes below, but for the last. Only the one that goes by birth has had a second look.

## What broke

| Scene | Result | State |
| --- | --- | --- |
| `upgrade`, `takeover --store-is-whole`, or a plain `takeover` with deputies, on a copy | The copy led. Its backup job took the backup store, and the real cluster was refused. | [Fixed](bugs/any-takeover-accepts-a-copy.md) |
| A copy of the files at the same path, in a second container of the same name | Both clusters inserted one key, and the copy took the backup store. | [Fixed](bugs/copy-at-the-same-address-forks.md) |
| `upgrade --through` with seconds, 0 or -1 | Taken as proof | [Fixed](bugs/upgrade-takes-seconds-for-proof.md) |
| A CSV title that names the key column, with as many cells as the table | Rows were stored under the wrong column, with exit code 0. Release 0.4.0 stopped at all four such files. | [One form is fixed](bugs/import-takes-a-title-in-another-case.md) |
| A roll from 0.4.0, which took a false Amazon for the real one | The refusal blamed 0.3.0, and did not name this case. | Reworded |
| A machine is renamed, and reboots after a clean stop | The node exits with 2, where 0.4.0 led. It looks like an image on another machine. | Kept. The refusal and the manual now name it. |
| A store is copied after `restore`, before any node has led | Both led with one id, and both inserted one key. The first to back up took the store, and the second was refused. | [Fixed](bugs/fresh-copy-forks.md) |

## A second look at telling copies by birth alone

Another model read that change, and looked for anything ordinary that changes a store's birth in place. It ran nothing for this.
Only `init` and `restore` write the object `cluster`, healing only looks at it, backup stores have no place, and 0.4.0 computes the same birth.
Two rare acts do change it, and now need `takeover --store-has-moved`: putting a lost `cluster` back from a copy, and copying it onto itself, as to change its encryption.

## What held

| Area | Tried |
| --- | --- |
| Restarts | Containers of a new name each time, after SIGTERM and SIGKILL. A renamed store, a symbolic link, and another name for MinIO's host. `up` twice, and from 0.4.0 and back. |
| Moves | Prefix to prefix, bucket to directory, and back. Each is refused until `takeover --store-has-moved`, and then has its row. |
| Backups | `--take-over` with a wrong id, or with another heir's. `--not-a-copy` in its place. An heir's backup that races the original's. Both releases' tools in turn on one backup store. |
| Format 4 | After `UPGRADE 4`, the `serve`, `takeover` and `verify` of 0.4.0 refuse the store. Its `backup` and `restore` refuse the backup store once that has a backup in format 4. |
| Old stores | `upgrade` with too late a timestamp, twice over, and then `UPGRADE 4`, on stores of 0.1.0 to 0.3.0. `upgrade` refuses a cluster that runs, and takes what `NOW` gave just before 0.4.0 was killed. |
| MinIO's keys | With the key that 0.4.0 asks for, `serve` and `backup` name the missing permission, and `verify` and `restore` work. |
| A roll under faults | Four nodes, each start drawn from 0.4.0 and 0.5.0, for 90 s. In a directory, 187,579 requests under 35 faults gave no finding. On MinIO with deputies, 111,287 under 36 faults gave no loss or wrong answer. The checker, which is older than [the rule for dates in doubt](dates-in-doubt.md), reported 25 refused dates and ages. The four that were read fell where a leader was deposed after an outage of the store. |
| Dates and ages | With deputies and 15 faults, none of 4,252 dates and 4,429 live reads was wrong. After each of two kills of every node, dates were refused for 2 to 4 s. |

Not tried: a running build of 0.3.0 or earlier, Amazon's S3, NFS, systemd and the package, a real reboot, wrong clocks, and any new scene for hidden versioning, overlays, far deadlines or 0.1.0's empty backup.
