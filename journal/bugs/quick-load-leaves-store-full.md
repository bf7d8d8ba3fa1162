# A store that a quick load filled stays full

State: open

Cost: none yet

**Found by** a model-made test of stores under strain.

**How it shows.** Documents of 75 KB fill a new store of 1 GiB at 300 MB a second or more. Three quarters are deleted, with a retention of 1 s, yet five minutes later every write still gets `FULL`. After a load at 50 MB a second, writes resume in seconds.

**Cause.** Commits do not wait for the part of the reserve that compaction needs, so the store fills before that part exists. A drain is sized by the reserve that is wanted, and is no smaller after it has failed.

No fix has been tried.

**Test.** `DeletedRows.OpenBugLeaveAStoreFullIfTheLoadOutranTheReserve`. A delay of bulk uploads stands for the pacing.
