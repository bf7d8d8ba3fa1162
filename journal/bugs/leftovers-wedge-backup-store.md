# A killed backup's leftovers kept every later one from fitting

State: fixed

Cost: A backup that runs out of room beside leftovers copies its rows twice.

The independent review of backups found it.
The only sweep came after a backup had succeeded, so an attempt needed room for itself and for all failed ones.

Each attempt now draws its own ticket from a range that the next root closes. One that fails deletes its own uploads. If it failed for
room and others' uploads are there, it publishes a root with the same backups, sweeps under that, and tries again.

Clearing up before every backup was rejected. The root that makes the sweep safe also fails any backup that is still running, so on a
schedule that is shorter than a backup, none would ever finish. A disk with no room even for a manifest and a root, once the attempt's own
uploads are gone, still gives `FULL`.

Test: `test_a_killed_backups_leftovers_make_way` in `tests/e2e/backup/test_backup_races.py`.
