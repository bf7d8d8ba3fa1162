# The upgrade broke a live pin in a store that 0.2.0 had made

State: fixed

A model-made test of the operator's tools upgraded a store that had had 33 leaders. A pinned timestamp then gave `TOOOLD`, as if a restore had lost it.

**Cause.** The upgrade knew a store of 0.2.0 only by its having a reign for every epoch, and only 32 are kept.

**Fix.** It also asks which release wrote the object `cluster`. A store that 0.3.0 has already upgraded keeps its mark.

**Test.** `ServedRestore.RefusesNothingIfALaterReleaseMadeTheStore` in `tests/migration/lost_history_test.cc`.
