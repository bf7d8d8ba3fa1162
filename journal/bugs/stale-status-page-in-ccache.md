# A build kept the old status page

State: fixed

Cost: none

After an edit of `status_page.html`, a browser test still got the old page from a freshly built program.

**Cause.** The page comes in by `#embed`, which Debian 12's ccache does not follow. The source file had not changed, so the cache gave its old object.

**Fix.** The page's hash is on that file's command line.

**Test.** `test_the_page_asks_for_the_password` in `tests/e2e/operating/test_status_page.py` failed on the stale page. Nothing tests the cache itself.
