# A service that waited for a store stayed failed once that was half made

State: fixed

Cost: none

A tester of the operator's tools found it. While a store was being emptied or restored, `serve` could see objects but no id, and exited with 2, after which the service does not try again. It now exits with 1 if all that the store holds could be a cluster's. Another program's files still give 2.

Test: `test_a_service_tries_again_on_a_half_made_store` in `tests/e2e/backup/test_naming_stores.py`.
