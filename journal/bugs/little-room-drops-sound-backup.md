# A backup in little room could push out a sound one before it met damage

State: fixed

Cost: a backup that runs out of room, and would push one out, first reads the whole store

**Found by** a model's reading of [the fix that brought it](full-backup-store-stays-full.md).

**Cause.** In little room a backup is saved before it compacts. If a step then met a damaged value, an older backup that did not need that value was already gone.

**Fix.** It checks the tree as `verify` does before it copies again.

**Test.** `test_a_backup_in_little_room_finds_damage_before_it_drops_one`.
