# The benchmark overwrote real rows

State: fixed

Cost: a load onto an earlier run's rows first reads them all

The earlier notes recorded that `bench --node` overwrites `shipment/` and `document/` keys, and the review of known bugs
showed it.

Nothing looked before the load. It now reads the first and last key of each kind, and if there are any, all that it
would overwrite. A rerun checks the rows as it adopts them. A value's seal gives back the salt that made it, so the
value can be generated again and compared whole, whatever its seed was. A marker key would have missed real rows that
were added after a run, and other key names would have changed the main job.

The same review of the tools suspected that `--rate nan` aborts. NaN passed the check of the range, and is now refused.

Tests: `tests/e2e/benchmarks/test_bench_guards.py`.
