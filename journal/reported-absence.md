# Reported absence

MinIO answers 404 for objects that it has kept, to gets, looks and listings alike, for as long as some drives are away. The id, roots, tables and notes of a rollback all took that for proof.

## What a miss is worth

| Option | Verdict |
| --- | --- |
| Confirm with a look, a listing, or some seconds of both | They fail together, and for any length of time. |
| Trust no store's miss | A directory that was emptied would never be reported, though `ENOENT` is exact. |
| A second error code | Verdicts in the log store the codes, and every miss of one store would have the same one. |
| **A property of the store** | Chosen. `AbsenceIn` gives `kProved` for a directory and Amazon's S3, and `kReported` for the rest. `MissingFrom` turns a miss into `CORRUPT` or `UNAVAILABLE` by it. |

A first version had a starting node outwait every failure of such a store. Then a refused key no longer ended it, so its first step now waits only for the id.

## Roots

A leader that misses the newest roots writes its own below them, and then collects what the highest names.

| Option | Verdict |
| --- | --- |
| Reserve root numbers in the log | It needs a new format, and leaders of 0.3.0 would not do it. |
| An object that is overwritten with the highest number | A late copy sets it back. |
| Read all roots, and take the latest checkpoint | Hundreds of gets, and a late create can still replace the one good root. |
| **Anchors** | Chosen. A root is first written under its checkpoint's name. All writers of a name mean the same, and it is deleted only below a settled root, which has its own. |

A search lists the anchors beside its looks, at most once in 2 s. A miss of an anchor gives an older root, which costs time.
