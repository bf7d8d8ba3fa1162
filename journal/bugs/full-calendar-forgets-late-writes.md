# Once the calendar was full, ages showed writes too soon

State: fixed

Cost: an age among the oldest of over 512 lines gets `ERR` if a write there was late, as a date already did. Each line is a byte longer.

**Found by** a model-made test of the core, which paused MinIO for 1.3 s, 249 times.

**How it showed.** 692 of 4,000 ages showed a write up to 4.8 s before `LATEST` had. The test of the fix also found ages that got `TOOOLD` within the retention, while the clocks disagreed.

**Cause.** A full calendar joins old lines. That dropped how late their batches were, or gave the last one's delay to all that came before it.

**Fix.** A joined line notes until when a late batch in it may have been under way, and ages up to then are refused. To keep the longest delay instead would make other ages too old by all of it.

**Test.** `FullCalendar.ShowsNoLateWriteTooSoonInAnAge`, with clocks that agree and that do not.
