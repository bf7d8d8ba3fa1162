# S3's long tail closed the window of gets

State: fixed

Cost: the log's requests may queue 20 ms longer at a store that is near and overloaded

A model of the window found it. An answer counted as queued if it took three times as long as the quickest of the last minute, plus 20 ms.
If the p99 is four times the median, the quickest is a fifth of the median or less, and over a third of an idle store's answers look
queued. The window then sank to its least, 8 gets at once. [The rule now goes by the least mean](../uncached-overload.md#the-window).

`S3Window.OpensForAnIdleStoreWhoseTimesVaryAsAmazonsDo` shows it.
