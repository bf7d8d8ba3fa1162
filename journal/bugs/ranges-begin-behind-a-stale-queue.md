# Owners stocked at 0.5 MB/s when ranges began behind a backlog

State: fixed

Cost: none

Sixteen nodes with empty disks started on 40 million rows that had no ranges yet. The eleven that were up first queued their share by hash, about 7 GB each, and the ranges came seconds later.
After 80 s those held 20 to 110 MB, where the five later ones held all of their own 1 GB. An owner lacked its tables for minutes, so its readers went to the store.

**The cause.** The queue kept each unit's rank. A node's own units waited behind other owners', and the units that had been at home by hash kept it cold. A cold home delays each slice of a copy by 1 s, so all waited for each other.

**The fix.** When ranges move, a node drops from its queue what it no longer stocks, and ranks the rest again.
`RangesThatBeginWhileNodesStockComeBeforeWhatTheyHadQueued` fails without it. It was not run again on separate machines.
