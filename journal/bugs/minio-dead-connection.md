# A connection that MinIO had timed out was used again

State: fixed

Cost: The idle connections of one class of requests are closed after such an answer.

The independent review of disks and their faults found it.
After `RequestTimeout`, MinIO keeps the connection and answers everything on it with an empty 499. That was taken for a lasting error from a server that is not S3. Both answers are now retried on new connections.

Test: `ConnectionThatTimedOutIsNotUsedAgain` in `tests/store/s3_test.cc`.
