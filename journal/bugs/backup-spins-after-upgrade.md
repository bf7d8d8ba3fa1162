# After an upgrade from 0.1.0, `backup` spun for a whole retention

State: fixed

A model-made test of the operator's tools followed the changelog's steps. The first backup afterwards sent 539,754 `PIN`s in 45 s, and did not end.

**Cause.** The upgrade may refuse a span that begins at the horizon. The horizon stepped over such a span only when it next moved, one retention later. `backup` answered
each `TOOOLD` by pinning the horizon.

**Fix.** A horizon that stands in the span steps over it too. If a node still refuses its own horizon, `backup` compares its rows at `LATEST`.

**Test.** `ServedRestore.SoonHasAHorizonThatCanBeRead` in `tests/migration/lost_history_test.cc`.
