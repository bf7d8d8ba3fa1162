# MinIO denies an upload by chance, and the key is blamed

State: fixed

Cost: An upload that the key really may not make is sent four times, so its error comes up to 0.2 s and three requests later.

**Found by** CI, where `Conformance.RacingCreatesHaveOneWinner` failed once on MinIO. A create under `probes/` got 403 `AccessDenied` with a good key.

**How it showed.** The request failed with advice about the key's permissions, and a command took that for the user's mistake. Three clients that each put and deleted
empty objects under one prefix, with no Varve code, got it for 9 of 4,269 uploads on a busy machine. The next try always succeeded.

**Cause.** MinIO removes a directory with its last object. If that happens twice while an upload makes its own directory there, `reliableMkdirAll` gives up with `ENOENT`. `renameAll` turns that into
`errFileAccessDenied` (both in `cmd/os-reliable.go`), which clients get as `AccessDenied`. Nothing in the answer tells it from a real denial. `probes/` is empty most of the time, and each loser of a race puts and deletes an object there.

**Fix.** On a server that may be MinIO, a denied upload is sent again, and only the answer to its last attempt can blame the key. It does not count as an outage, which would be waited for. Creates that must be sent only once still are, and their callers already cope with a failure.

**Tests.** `S3.UploadThatMinioDeniesByChanceSucceedsAndBlamesNoKey` and `S3.UploadThatMinioKeepsDenyingBlamesTheKeyAndIsNoOutage`.
