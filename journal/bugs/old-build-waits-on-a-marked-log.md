# An earlier build waits, and does not exit, on a store whose only mark is in the log

State: not a bug of this release, and now documented

Cost: none

**Found by** a tester of upgrades. If the first leader of 0.2.0 died within about a second, earlier builds then started, failed `/readyz` and warned of `format version 2` every 5 s. The changelog said that they refuse at once.
Nothing is lost, and starting 0.2.0 cures it.

**Cause.** The fence is marked before any root is, and those builds exit only for a root. They cannot be changed, so the changelog says what they do.
