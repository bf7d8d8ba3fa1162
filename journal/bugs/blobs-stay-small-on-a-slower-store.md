# Blobs stayed small once a wide store had become slower

State: fixed

Cost: where a blob of the least size takes over 0.6 s, a large value that waits for its upload is refused up to 0.4 s sooner

**Found by** a tester of [the sizing of blobs](large-values-collapse.md), which caused it.

**How it showed.** With 0.25 s added to each request, 30 loaders of 200 KB values got 3 to 6 MB/s and hundreds of refusals, where they had got 9 to 17 MB/s and none.

**Cause.** The quickest upload of the process's life stood for the store's distance, so every later one seemed to be queueing.

**Fix.** A blob of the least size measures the distance anew. That left a second cause: a blob could take 1 s in all, so where the distance alone
was 0.9 s it hardly grew. Now it may take 0.4 s beyond a distance of up to 1 s. Whatever that adds to the 1 s, each value must start sooner,
so the commit is left as much time as before.

On MinIO with 0.45 s added to each request, 120 clients of 200 KB made 1,076 commits in 25 s with 73 errors, where they had made 576 with 337.
At 30 Mbit/s, 100 such clients made 182 to 193, against 190. Until a blob of the least size has taken over 0.6 s, the packer acts as before, so values of 1 MiB or more never meet the change by themselves.

**Tests.** `CrowdedBlobTest.BlobsGrowAgainOnAStoreThatHasBecomeSlowButIsWide` and `SoTheyDoIfOneUploadTakesASecond`.
