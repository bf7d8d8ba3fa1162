# Two requests had a content type that was not signed

State: fixed

Cost: none

**Found by** a model-made check against Ceph's tracker, by which some of its releases answer such a request with 403. No Ceph was run.

**How it showed.** On a mock with that rule, `init` and writes worked. But nobody led after a lone node restarted, and the log blamed the key.

**Cause.** The empty create that waits for a sync, and its delete, named no content type. libcurl then adds one of its own, after the request has been signed.

**Fix.** The signer gives a type to every request that can have a body, so no caller has to remember.

**Test.** `S3.EveryContentTypeThatIsSentIsSigned`.
