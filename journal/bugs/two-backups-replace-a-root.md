# Two backups at once could destroy their store on MinIO

State: fixed, unless drives hide objects and MinIO gives no sign of it

Cost: about 20 more small requests for each root of a backup, with three readings of its manifest, and one more root after a race. While a drive is away, a backup store keeps its garbage, and each backup exits with 1 though it is saved. On a MinIO with several drives, each sweep waits 2.3 s. A backup makes one sweep, and one more for each root.

The guarantees admitted it as an assumption. MinIO can let a create replace an object while its drives fail. Two backups then both won one root, and each
swept what the other had uploaded. No backup in the store could be restored.

A backup's manifest has a name of its own, so it now serves as a bid. A backup saves it, checks that its starting root is still the newest, writes its
root, and then lists the manifests. Each of two rivals writes before it looks, so one sees the other. One that sees the rival's root writes none. One that
sees the rival's manifest deletes nothing, and commits again under the next number, which hides the contested root whoever ends up with it.

Waiting for the rival would not do, since it may be dead. Only skipping the sweep would keep the store whole, but could lose a backup that had been reported.

Drives that are away can hide the rival's manifest from that listing too. Behind a proxy that did so, the store was destroyed as before. One trial on five real drives did no harm.
So while MinIO reports a drive away, a backup now deletes only the older manifests, and whichever root stands has all its objects.
A review found that this trusted one report, which [can be late, and shows no read error](upgrade-trusts-a-late-report.md). The sweep, and the bid for a new store, now use `DriveWatch`.

The root that stands may be the earlier backup's, and at first both still exited with 0. Now a backup whose last look for a rival had no clean report finishes its work, says that it may not count, and exits with 1.
Only the last root matters, since it hides those before it.

| Rejected, on paper | Why |
| --- | --- |
| One more root whenever a drive is away | The rival does the same, and the drives that hid one root from it hide the next. |
| Refuse to start | A degraded store would get no backups, though a lone one is sound. |
| Ask the cluster for a rival's pin | A paused rival's pin expires, and its root can still land. |
| Choose one root by objects that are present | That takes [rounds](../latches.md), which run out, and which the tool of 0.3.0 would not keep. |

Drives that hide objects, with no error and no report, can still let a sweep through.

Tests: `test_a_backup_sweeps_nothing_on_a_doubtful_listing`, `test_two_backups_at_once_spare_a_store_whose_creates_replace` and `test_a_backup_that_a_hidden_rival_replaces_does_not_report_success`.
