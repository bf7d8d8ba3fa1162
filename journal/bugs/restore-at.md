# `restore --at` took an empty value for the newest backup, and refused the dates of `--list`

State: fixed

Cost: none

The independent reviews noted both. The option was an optional integer, which an empty value leaves unset. It is now text: `LATEST`, a
timestamp or a date. A date stands for its whole second, as `--list` prints it, and is refused if that holds several backups.

Tests: `test_restore_takes_the_dates_that_it_lists` and `test_restore_does_not_guess_which_backup_is_meant` in `tests/e2e/backup/test_naming_stores.py`.

The same list said that a killed trial's probes make `init` and `restore` refuse a store. That could not be shown:
`test_a_killed_trials_probes_leave_a_store_empty` passes on c7f69b5 too.
