# On a narrow link to the store, a candidate never finished its twins

State: partly fixed

Cost: A candidate compresses the records that it adopts.

**Found by** the review of [the second rule for twins](late-twin-blocks-the-log-for-good.md), which caused it.

**How it showed.** The leader died just after 3.8 MB of JSON, which it had stored in 16 KB. At 2 to 5 Mbit/s, nobody led for 100 s.

**Cause.** The candidate sealed each twin from the decoded record, with no compression, and a try to take over has 10 s.

**Fix.** Twins are compressed.

**What is left.** Records that do not compress must still be read and copied within one try, and each try starts again. Remembering the
twins that have landed, and sending them one at a time, has not been tried. The twins stay, since the loss that they prevent is worse.

**Tests.** `LargeTwin.IsCompressedAsItsRecordIs`. `LargeTwin.OpenBugOutlastsEachTryIfItDoesNotCompress` is expected to fail.
