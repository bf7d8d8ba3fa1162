# A power cut of a full MinIO could keep deletes and lose their root

State: fixed, for roots that this release writes

Cost: none beyond that of anchors

**Found by** `model/roots.pml`. It was then made an assumption. It has not been shown on real processes.

**Cause.** A full MinIO answers no create, so a candidate cannot sync the root by which it frees room.

**Fix.** [Anchors](../reported-absence.md#roots), which were made for another bug, had already cured it. A root is sent only once the store has acknowledged its anchor, and a
search takes the latest checkpoint of either. The model now has them, and no longer the assumption.

**Tests.** `HiddenRoots.ThatAreLostAfterTheirDeletesCostNoData`. The model fails without `L14_ANCHOR_FIRST`.
