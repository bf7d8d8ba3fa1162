# Blobs stayed small once a wide store had become slower

State: fixed

Cost: one more request for each blob, while even the quickest takes over 0.6 s

**Found by** a tester of [the sizing of blobs](large-values-collapse.md), which caused it.

**How it showed.** With 0.25 s added to each request, 30 loaders of 200 KB values got 3 to 6 MB/s and hundreds of refusals, where they had got 9 to 17 MB/s and none.

**Cause.** The quickest upload of the process's life stood for the store's distance, so every later one seemed to be queueing.

**Fix.** A blob of the least size measures the distance anew.

**A second fix.** A blob could take 1 s in all, so where the distance alone was 0.9 s it hardly grew. After a slow blob the packer now times a request with no body, and allows 0.4 s beyond
that distance. With 0.45 s added to each request, 240 clients committed 2,329 values in 30 s, and 152 failed, all in the first 10 s. Before, 1,365 committed and 1,031 failed.
At 15 Mbit/s, 68 committed, against 78 and 81. At 20 Mbit/s, 163 did, against 131 and 132. Each is one run on a busy machine.

**What is left.** With 0.7 s added to each request to MinIO, no such write is answered in time, with this or without. Its upload and its commit are about five requests in a row.

**What lost.** A small blob that takes 0.9 s may have met a distant store or a narrow link. These designs let blobs grow there. The figures are commits of 200 KB on MinIO, on a busy machine.

| Design | 0.45 s added to each request, 120 clients, 25 s | 15 Mbit/s, 100 clients, 35 s | 20 Mbit/s |
| --- | --- | --- | --- |
| As it is | 576 to 695 | 94 to 121 | 161 to 177 |
| A blob may take 0.4 s beyond a distance of up to 1 s | 1,021 | 67 | 121 |
| The same, and [each value must start that much sooner](../patches/blobs-with-a-head-start.patch) | 1,076 to 1,089 | 100 | 175 |
| Double a blob that is a quarter larger than the least, and took hardly longer | 1,104 | 95 | 138 |
| The same, but only if it is twice as large | 745 | 80 to 85 | 173 to 178 |

The first and the last two cost a narrow link, or gain little. The second was 660a348, and was taken out again. A stall passes for distance too, so it refused values
up to 0.4 s before their time on a store that had just recovered. The simulator's check of errors found that in about one seed in 6,000.

**Tests.** `CrowdedBlobTest.BlobsGrowAgainOnAStoreThatHasBecomeSlowButIsWide` and `BlobsGrowThoughEachUploadTakesASecond`.
