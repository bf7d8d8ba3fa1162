# Two power cuts of MinIO in one election left a gap in the log

State: fixed

Cost: a candidate sends two gets of one byte for each unconfirmed record, where it sent one look. No step is added.

**Found by** `model/log.pml`. It was then made an assumption. It has not been shown on real processes, where the second cut must fall within one sync.

**Cause.** A candidate took a record for durable if it was there both before the door's sync and after it. But one cut can take the record, and its
leader can send it again after the door. A second cut then takes it from under the start.

| Attempt | Outcome |
| --- | --- |
| The candidate writes the record again | [It can destroy an acknowledged one.](../rewriting-found-objects.md) |
| Look once more after the start | Each look only outlasts one more cut. |
| Keep only records whose marks are raised | It leaves starts unproved, and one repeated write of a mark would then lose a write on a sound store. |
| The leader looks at its gate before it resends | It can pause between the two. |

None of those was built.

**Fix.** The record must have the same `Last-Modified` both times. No machine loses power and is back within the same second.

The simulator could not show this, since its store synced whatever a durable get found, as only a directory does. Its MinIO now syncs such an object at the next create.

**Tests.** `CampaignTest.BuildsOnNoRecordThatWasLostAndHasLandedAgainUnsynced`. The model holds with three cuts, and fails without `L6_SAME_STAMPS`.
