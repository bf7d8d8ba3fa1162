# The installed manual had dead links

State: fixed

Cost: about 3 MB more in `share/doc/varve`

**Found by** a model-made check of the package.

**How it showed.** 27 links of the installed README and manual led nowhere, among them those that explain the known issues.

**Cause.** They lead to the journal, the audit's list of promises and the Python examples, and only `docs/` was installed.

**Fix.** Those are installed too, in the same places as in the source.

**Test.** `test_the_installed_manual_has_no_dead_link` in `tests/e2e/operating/test_installing.py`.
