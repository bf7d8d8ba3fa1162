# A backup's late root made the next backup store CORRUPT

State: fixed

Cost: none. Release 0.3.0 still refuses a store whose highest root is a stray, until later backups have passed that number

CI showed it, as a test that failed now and then, and a model-made review made it repeat. A backup outlived its store, and took back the root
that it had put in the next one. A hedged copy of that create then landed. `restore` and `backup` gave `CORRUPT roots/... fails its checksum`.

A backup store's roots are named by number alone, and the highest was trusted to be the store's own. Now a root is passed over if it fails its
checksum, is otherwise whole, names no manifest of this store, and the root before it still has its manifest. A damaged root of the store's own fails
one of those tests, since its backup swept that manifest. Backups skip a stray's number. The checkpoints of the roots on either side are then
consecutive, which tells such a gap from a loss.

| Option | Why not |
| --- | --- |
| Send the root once | A proxy can repeat it, and a backup can be killed before it takes it back. |
| Put the store's id in the roots' names, as clusters do | Release 0.3.0 could not restore a new backup, which undoing an upgrade needs. |
| Have the next backup delete the stray | A late copy of that delete would remove a good root. |
| Number the next root above the highest stray | Two backups at once could choose different numbers, and both win. |

A store that also lets the stray replace its own newest root still gives `CORRUPT`.

Tests: `test_a_root_that_lands_in_the_next_store_is_passed_over` and `test_a_damaged_root_is_not_taken_for_another_stores`, in
`tests/e2e/backup/test_backup_races.py`.
