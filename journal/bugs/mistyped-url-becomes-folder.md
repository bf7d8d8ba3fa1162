# `s3:/x` and `~/x` became local folders

State: fixed

Cost: A relative path that starts with `~`, `s3:` or `file:` needs `./` before it.

It was a lead from the independent reviews. Anything without `://` was a path, so a backup that was meant for a bucket went to the working directory, with exit
code 0. Such names are now refused.

Test: `test_a_mistyped_url_does_not_become_a_folder` in `tests/e2e/backup/test_naming_stores.py`.
