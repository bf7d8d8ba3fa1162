# A filter left out a row whose value lay just before its parser in memory

State: fixed before its release

Cost: none

**Found by** the model-made audit of features, at dd5d5e05 on a directory, seed 5103: one page of 62,917. Seed 5107 then showed it twice.

**How it showed.** A follower answered a reverse, indexed page without a row that matched. Other nodes gave that row 0.2 s before and 4 s after.

**Wrong guesses.** The row was new, the page was reversed and indexed, and checkpoints came seven times a second. So two readings went through the entries of ingest, flushes, deltas and reverse cursors, and found nothing.
LZ4's partial decompression was cleared on 60,000 blocks. A load that compared the index with a scan, and a build that did so inside each page, saw no miss.
The clue came from the later misses: one used no index, and all had values of exactly 352 bytes. A client with a model of its own then showed it on one node within 15 s, in either direction.

**Cause.** Boost.JSON 1.81's `basic_parser` returns a pointer to itself to say that it has failed or needs more input. jemalloc puts no header between allocations, and a copied value of 352 bytes is in the parser's size class.
When the value lay just before the parser, a parse that reached its end returned that very address, and sound JSON counted as malformed. The same reader makes indexes' entries, so one of those could have been left out too.
The sanitizers' allocators and glibc's leave gaps, and so could not show it.

**Fix.** The parser has a base of one byte before Boost's, so no other object can end at that address. No other code uses Boost's parser. Filters and indexes had not been released, so no index needs rebuilding.

**Test.** `Neighbours.AValueThatEndsWhereItsParserBeginsIsRead` runs with jemalloc, and fails without the fix. That client found no miss in 12,400 pages of three runs.
