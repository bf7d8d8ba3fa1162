# A shortened log is sealed, though the store's own note shows the loss

State: fixed

Cost: one more listing in an election without latches, beside the listing of the log

**Found by** a model-made test of the operator's tools.

**How it shows.** A store, or a copy that was made while it was in use, lacks its last seconds of records.

| Case | Result |
| --- | --- |
| `verify`, then `takeover --store-has-moved` | Both exit with 0. The seal leaves out 31 acknowledged writes, and once their records are put back no node opens the store. |
| A follower that had been paused takes the lead | It serves old values, and replaces the note that showed the loss. |
| The copy went from a directory to MinIO, or the other way | A new node serves old values. |

**Cause.** [The note in `reached/`](lost-tail-with-no-note.md) was read only at the start of a process. And the witness was chosen by the kind of store, where it depends on the kind in which the last leader ran.

**Fix.** `Tailer::LookBeyond` is where an election, `takeover` and `verify` all ask whether the log goes on. It now takes the notes as evidence too, and in a copy that needs no latches, the last mark. The loss is then a gap like any other.

**What failed.** At first a start read `reached/` on MinIO too. A moved store keeps its note for good, so a model-made test had nodes exit whenever MinIO hid one old start. Only elections read it there now.
The same test found that `status` passed while `reached/` refused every write. It is now among the folders that [it reports](healthy-while-uploads-fail.md).

**Weighed and left.** A check in `OwnedStore` beside the claim's create would have spared the tailer, but a campaign that goes on after a failed create would have passed it by, and `verify` makes no claim.

**Tests.** The four of a shortened log or a short copy that come first in `test_lost_tail.py`.
