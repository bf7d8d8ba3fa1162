# The S3 client did not match Amazon's ways

State: fixed, on mocks. None of it has been run against Amazon.

Cost: on Amazon, a collection takes 1 s more for each 1,000 objects

**Found by** a model-made review against Amazon's documents.

| How it showed | Fix | Test |
| --- | --- | --- |
| A policy that demands encryption headers got advice about permissions. | An explicit denial names that cause. The header is still not sent: a bucket's default encryption does the same job. | `S3.APolicysDenialIsNotBlamedOnMissingPermissions` |
| A checkpoint deleted about 4,000 records at once, and each counts against the log's 3,500 writes a second. | Batches are 1 s apart. | `S3.ManyDeletesLeaveMostOfAmazonsRateToTheLog` |
| Each new sample of Amazon's addresses replaced all connections. | Only a lone address counts as a move. Silence still ends the others. | `S3Endpoint.AnotherSampleOfManyAddressesEndsNoConnection` |
| `AWS_DEFAULT_REGION` was ignored, and other partitions got the wrong host. | Both are used. | `S3Settings.TheDefaultRegionAndItsPartitionChooseTheHost` |
| A 307 was "the store failed", and a 301 did not name the region. | Both name it. They are not followed, since every request would pay for the detour. | `S3.ARedirectNamesTheBucketsRegion` |
| A versioned bucket went unnoticed. | A node warns. Collection [already steps past its markers](versioned-bucket-stalls-collection.md). Old versions still take room. | `test_a_node_upgrades_a_store_that_had_versioning_and_tells_of_that` |
