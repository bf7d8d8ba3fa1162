# Collection of the log slows down without end on a versioned bucket

State: open

Cost: none

The list of known bugs had it. Every deleted record leaves a marker, and each collection lists `log/` from its start. On a versioned MinIO, on a busy machine, that listing took 0.2 s after 3,600 deletes and 1.25 s after 35,000, with a few hundred
records live. A request is dropped after 10 s of silence. The run was not continued to that point.

No fix was tried. Listing from the last floor would help a running leader, but a new one must find what earlier epochs left, and late creates land below the floor. Deleting by version would defeat what the bucket's owner asked for. A refusal would strand
existing clusters, since versioning can be suspended but not turned off.

Test: `test_collection_does_not_list_the_records_that_it_has_deleted` in `tests/e2e/test_unsafe_stores.py` is expected to fail.
