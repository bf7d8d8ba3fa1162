# A staging cluster took over production's backup store

State: fixed, unless release 0.1.0 made the restore and recorded no origin

Cost: a restored cluster's first backup to the store that it came from needs `--take-over ID`.

**Found by** a model-made test of the tools.

**How it showed.** A cluster that was restored for staging ran production's backup job, which succeeded. Production's next backup was refused, and `restore` gave staging's data.

**Cause.** A store took any cluster that was restored from its newest backup as the heir, so that a recovery needed no further step. Nothing in either store tells a recovery from a drill.

**Fix.** A restored cluster is refused until the operator says that it replaces the other. The option takes the new cluster's id, which the refusal prints.
A plain flag was rejected: it would stay in the job after one recovery, and be copied to staging with it.

**Test.** `test_a_staging_cluster_that_runs_the_same_job_takes_nothing_over` in `tests/e2e/backup/test_backup_lineage.py`.
