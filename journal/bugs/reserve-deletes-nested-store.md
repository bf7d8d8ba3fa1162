# A leader deleted a store that was nested under `reserve/` or `complaints/`

State: fixed

Cost: none

Found by the independent review of disks: a backup to `STORE/reserve/backups` exited with 0, and was gone within seconds.
The reserve took every object under its folder for filler, and the reader of complaints took every name that it could not
parse for an old complaint. Both now pass over names that they could not have made, as the other sweeps already did.

Test: `test_nested_store_is_left_alone` in `tests/e2e/durability/test_own_store.py`.
