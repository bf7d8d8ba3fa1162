# A cluster restored under a slow clock answers for a past that it never had

State: open

Cost: none yet

The independent test of the fix for restored clusters found it. The span that a restored cluster refuses ends at its
first leader's time. If that machine's clock is slow, the span ends too soon, and `GETAT` of a write that was lost gives
the backup's value.

No fix has been tried. `restore` should record its own date, and the span should reach at least that far.

`test_a_cluster_restored_under_a_slow_clock_refuses_what_it_lacks` in `tests/e2e/test_unknowable_time.py` shows it.
