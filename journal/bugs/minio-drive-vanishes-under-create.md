# Writes under way when MinIO's drive vanished were acknowledged, and lost

State: fixed

Cost: On every S3 server but Amazon's, each create is followed by a get, which used to run beside it. A write takes one more round trip to the store.

The second independent review of the operator's tools found it, in about one of 40 tries. A create that has passed MinIO's check of the bucket makes its folders anew in the bare mount point, and gets 200. The store's
id was read beside the create, so it could be answered from the real drive just before that went.

On a server that may be MinIO, the id is now read after the create is answered. If that reading is slow, it may have been sent again until the drive was back, so the object is then read too, and created again if it is missing.

A search for roots that met such a moment also remembered for good that the store had no id, and so looked under the wrong names. It now remembers only an id that it has read.

Tests: `VanishedDrive` in `tests/custody/rollback_test.cc`.
