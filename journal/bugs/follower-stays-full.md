# `backup --follow` made no room in a full store, and `--list` printed a span backwards

State: fixed before its release

Cost: none

**Found by** model-made tests of the tools.

**A full store.** Only a backup made room, and the next one is due by the changes that have been saved. So a follower whose segment did not fit waited for good, even with a lower `--keep`.
Now it deletes what killed backups left, drops the backups beyond a given `--keep` with their changes, and compacts. It does so at most once a minute, and only once the store has shown that it is this cluster's.
To drop more than `--keep` allows was rejected: the operator asked for those backups, and the cursor holds the changes meanwhile. The log then asks for room or a lower `--keep`.

**The list.** A span's first date is rounded up to the second, and its last saved date down. With no whole second between them, the end came before the start. Such a span now has `-` for both dates.

**Tests.** `test_a_full_store_drops_the_backups_beyond_keep` and `test_a_span_with_no_saved_date_lists_none`.
