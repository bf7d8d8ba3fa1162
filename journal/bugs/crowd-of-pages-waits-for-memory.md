# A crowd of large pages waited many seconds for memory

State: fixed for pages

Cost: a page that has waited 2 s has at most 256 rows

**Found by** a model-made test of nodes under strain.

**How it showed.** 2,000 clients each asked one node for a page of 10,000 rows, and the slowest reply began after 6.6 s. The promised 4 s leave that wait out.

**Cause.** About 25 pages have room at once, and each was read in full however long the line behind it.

**Fix.** A page may be short, so one that has waited 2 s is. With 3,000 clients on a busy machine, the slowest reply began after 3.7 s, where it had after 12.1 s.

**What lost,** on paper. To refuse a read after 4 s would fail scans that should be slowed. To let a late page skip the line would send thousands of gets at once.

**What is left.** Other large reads cannot be shortened, and a short page still holds its room while it waits for a slow store. Both can wait up to 40 s, as the manual says.

**Test.** `test_a_page_that_has_waited_long_for_memory_is_cut_short` in `tests/e2e/limits/test_crowds.py`.
