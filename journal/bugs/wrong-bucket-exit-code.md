# A missing bucket or a wrong key gave exit code 1

State: fixed

Cost: none

The independent review of the tools found it. The service restarted for ever, and never showed as failed. The S3 back end now remembers such a refusal, and a command that fails after one exits with 2.

Test: `test_a_wrong_bucket_or_key_is_a_wrong_setting` in `tests/e2e/backup/test_naming_stores.py`.
