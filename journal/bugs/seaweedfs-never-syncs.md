# The advice for SeaweedFS led to a store that does not sync

State: fixed

Cost: no setting accepts SeaweedFS. A cluster that is there must be stopped, and its objects copied to another store.

**Found by** a model-made review, which ran SeaweedFS 4.18 under `strace`.

**Cause.** The refusal said to make it sync every write, and then to set `VARVE_S3_SYNCS=yes`. Its S3 gateway syncs nothing even when set to, so an
operator who did as told could lose acknowledged writes in a power cut.

**Fix.** It is refused by its `Server` header, whatever the variable says. A proxy can hide that header, so the message for an unknown server now says that
SeaweedFS never syncs. The only advice that is left, for MinIO, has been tested with power cuts.

**Test.** `Trial.RefusesSeaweedFsWhateverItIsSaidToDo`.
