# Connections to S3 could take the descriptors of clients and peers

State: fixed

Cost: under a hard limit of about 14,000 open files, fewer requests go to the store at once

**Found by** a model-made review, by reading.

**How it showed.** With a limit of 1,024 open files, a node keeps about 220 for the store. Requests to a mock that never answered took more.

**Cause.** Only the number of threads for small pieces followed the limit. The other seven channels did not, and nothing counted second copies.

**Fix.** `StoreTuning::FittedTo` narrows all channels by one proportion, to no less than eight requests each.

**Test.** `S3.RequestsThatStallKeepWithinTheStoresShareOfDescriptors`.
