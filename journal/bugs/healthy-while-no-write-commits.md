# With deputies, `status` said healthy while the store was down

State: fixed

A model-made test of everyday use killed MinIO under a cluster with deputies. After 25 s in which every write failed, `varve status` exited with 0, and the page had no problem.

**Cause.** Health was judged by roles and lags, which deputies keep good without the store.

**Fix.** Even an idle leader adds a record twice a second. A node that hears from a leader, and has applied nothing for 5 s, reports `varve_store:stalled`.
That is a problem for `status` and the page, and has an alert.

**Test.** `tests/e2e/operating/test_stalled_store.py`.
