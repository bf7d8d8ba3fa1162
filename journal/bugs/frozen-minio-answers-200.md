# A frozen MinIO that was stopped answered 200 to requests that it had dropped

State: fixed, but open behind a proxy that drops `x-amz-id-2`

Cost: a proxy that passes `x-amz-id-2` must pass `ETag` too

MinIO holds all requests while it is frozen: by its admin API, or as it boots with `MINIO_SYNC_BOOT=on`. If the server is stopped meanwhile, `maxClients` in `cmd/handler-api.go` returns with no status, which Go sends as an empty 200.
On a pool of four, a `PUT` got 200 and was not there afterwards, a `GET` got no bytes of an object that had five, and a `HEAD` found one that did not exist.

We met it while trying a freeze as a way to [stop a server with no lock held](../riding-out-trouble.md#a-clean-stop-of-one-minio-server). Reads got `CORRUPT`, and in the first run the cluster did not serve again in 200 s.
We looked for no lost write, but a blob or table that is answered so would be one.

A real answer about an object has an `ETag`, and these have none. They now count as no answer, and the request is sent again. Proxies that pass few headers would fail that rule, so it applies only beside `x-amz-id-2`, which these answers have.

Test: `S3.AnEmpty200WithNoEtagIsNoAnswer`.
