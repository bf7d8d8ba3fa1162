# Silent addresses, slow lookups and throttling on S3

Figures are from mocks and a MinIO on loopback, on a busy 32-core machine.

## A silent address

Three nodes used a host with two addresses, and one client wrote for 30 s after the first went silent.

| The first address | Before | After |
| --- | --- | --- |
| Accepts connections, and answers nothing | No write | One gap of 1.0 s |
| Drops every packet | Gaps of up to 5.3 s | One gap of 1.0 s |

libcurl tries the next address only when a connect fails, and its pool is keyed by the host's name. So
Varve looks the name up itself, gives libcurl the list in its own order, and starts a new pool when that order
changes. These were considered and not built:

| Way | Why not |
| --- | --- |
| `CURLOPT_DNS_SHUFFLE_ADDRESSES` | Pooled connections stay, and each new one may pick the silent address again. |
| `CURLOPT_CONNECT_TO` | It would ask a proxy for an address in place of the name. |
| Send every hedge to another address | On a healthy store, each would wait for a new TLS connection. |
| Give up the first copy on a move | A store that is only slow would then never finish a request. |

A host with one address is never left, so its dead connections still take 10 s each to time out, unless a hedge overtakes them.

## A slow lookup

Ending a transfer joined libcurl's resolver thread, which froze the lane. `CURLOPT_QUICK_EXIT` cures that, but if
every lookup takes 5 s, no connection is made within its 3 s. With the list above, no request waits for any
lookup but the first.

## Throttling

128 readers, and a mock that serves 350 gets a second:

| | Sent a second | Served | Reads that failed |
| --- | --- | --- | --- |
| Before, answers in 2 ms | 2,468 | 354 | 45% |
| Before, 30 ms | 1,629 | 350 | 28% |
| First try, 30 ms | 335 | 213 | None |
| After, 2 ms | 376 | 353 | None |
| After, 30 ms | 373 | 336 | None |

A throttled request takes one from the window, and a success adds a twentieth. Halving, as TCP does, would
let a steady 1% of stray 503s hold a window near ten. The first try also counted retries, and dropped the
limit after a quiet second, so it swung between one request and a burst.

## TLS

With a mock that closes each connection after 100 requests, and 16 readers, `CURLOPT_CAPATH=NULL` took a get from 1,670 µs of CPU to
177 µs, and the rate from 577 a second to 4,987.

## In detail, at commit dd5d5e05

### S3

Give `s3://bucket/prefix`. The bucket must exist. The key comes from variables, a profile or a role, and is renewed as it expires.
A node whose key is refused, because it has expired or lacks a
permission, logs which, and serves what it still can, such as cached reads at a timestamp. Once that has lasted 10 s and `/etc/varve/environment` has changed since its start, it exits with 1, so
that its service restarts it with the new variables. `serve` exits with 2 for a refused key or a missing bucket only if it has never run with its `--cache-dir`.
Even then it waits for a missing bucket or cluster while MinIO's drives are away, failing or not listed, and for 20 s after.

| Variable | Meaning | Default |
| --- | --- | --- |
| `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` | The key | Another source |
| `AWS_SESSION_TOKEN` | For a temporary key | None |
| `AWS_REGION` | The bucket's region | `AWS_DEFAULT_REGION`, or else `us-east-1` |
| `AWS_ENDPOINT_URL_S3`, or else `AWS_ENDPOINT_URL` | `http://host:port` or `https://host:port`. `AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=true` sets both aside. | Amazon's, for the region |
| `AWS_USE_FIPS_ENDPOINT`, `AWS_USE_DUALSTACK_ENDPOINT` | `true` chooses that kind of Amazon's endpoints, if you give none | `false` |
| `VARVE_ENVIRONMENT_FILE` | The file from which the node's service takes these variables. The node only watches for a change. | `/etc/varve/environment` |
| `AWS_CA_BUNDLE` | A PEM file of all the authorities to trust | The system's bundle |
| `VARVE_S3_ADDRESSING` | `path` (`host/bucket/key`) or `virtual` (`bucket.host/key`) | `virtual` on Amazon, unless the bucket's name has a dot. Otherwise `path`. |
| `VARVE_S3_SYNCS` | `yes` states that a server other than Amazon's [syncs before it answers](store-probe.md#which-stores-are-safe). Commands that only read do not need it. | `no` |
| `VARVE_S3_IS_AMAZON` | `yes` states that the server is Amazon's, as behind a proxy or a name of your own. Varve then trusts it to sync and never to miss an object, which can lose writes on any other server. It has no effect on one that is known for MinIO or SeaweedFS. | `no` |

libcurl's `https_proxy`, `http_proxy` and `no_proxy` also apply.

The key needs `s3:GetObject`, `s3:PutObject` and `s3:DeleteObject` under the prefix, and
`s3:ListBucket` on the bucket: without that, S3 answers 403 for a missing object. Nodes list in normal work too: a leader [lists the log](sealed-epochs.md#one-store-for-all) about once a second, to find a record that has vanished. Allow `s3:GetLifecycleConfiguration` too, and on MinIO [`s3:GetBucketVersioning`, `admin:ServerInfo` and `admin:StorageInfo`](store-probe.md#which-stores-are-safe). A policy must not demand
`x-amz-server-side-encryption`, which Varve does not send: the bucket's default encryption applies. Let no lifecycle
rule [expire](#expiry-rules) or archive objects under the prefix. Give a cluster a bucket that has never had versioning, which on MinIO must [at least be suspended](store-probe.md#which-stores-are-safe). With it, deletes free
no space and listings slow down, until a lifecycle rule removes old versions and delete markers, and nodes warn of that. Object Lock's default retention is not supported: Amazon then
wants a `Content-MD5` with each create, and the trial fails.

If the bucket's default encryption is SSE-KMS, the key also needs `kms:GenerateDataKey` and `kms:Decrypt`. **Turn on an S3 Bucket Key before `init`.**
Without one, every get and create is a paid call to KMS, and counts against its quota. Varve does not check for this.

Amazon allows a prefix 5,500 gets and looks a second until it has split it, and answers 503 beyond that. The main job's peak is close to that limit.

| The store's answer | What Varve does |
| --- | --- |
| 412 to a create | The name is taken. If the create was sent twice, it reads the object, and its own bytes mean success. On MinIO, or a server that may be, it first waits for a create under `probes/`, which syncs the disk. If there is no room for that, its own bytes mean that the store is full. |
| An empty 200 for an object, with `x-amz-id-2` but no `ETag` | Sends the request again. MinIO answers so, having done nothing, if it is stopped while frozen. A proxy must pass both headers. |
| 404 `NoSuchKey` | The object is missing. Any other 404 is a failure. |
| 404 to a `HEAD` | The object is missing, or on any server but Amazon's [perhaps only out of sight](latches.md#latches). If the answer has no `x-amz-request-id`, and so may be a proxy's own, a get must agree. |
| 408, 409, 429, 499, 5xx, `IncompleteBody`, a throttling error such as KMS's `ThrottlingException`, a broken connection, or an error or broken XML inside a 200 | Sends the same request again after a jittered pause, for 4 to 7 attempts in all |
| 503, 429 or a throttling error | Also sends fewer requests at a time, down to one, until about one in six is throttled. If after 5 s that has not helped, it allows a larger share. The log is exempt. |
| 403 `AccessDenied` to an upload, from a server that may be MinIO | Tries four times before it blames the key, since MinIO also says so when an upload races with deletes beside it |
| 503 `SlowDownRead` | MinIO has too few drives to read the object. If that is an acknowledged record, nobody can lead. |
| 507, or a bucket's quota is exceeded | The store is full. |
| MinIO's `SlowDownWrite` or `IncompleteBody`, twice for one upload | The store is full if enough drives work, and one of them is over half full with under 1 GiB free. |
| Nothing, for much longer than usual (at least 20 ms) | Sends another copy of a get, a look, a listing, or a create of up to 2 MiB (never a claim), and takes the first answer. Each time that the wait grows by half, a new copy replaces that one. Copies that bring no prompt answer add at most 5% to the load, and background work gets none. A copy that loses keeps its connection, unless it brings over 128 KiB, or is a write that takes 0.5 s more. |
| Nothing on new connections, while old ones answer | Sends that many fewer gets at a time, down to 8, so that it opens no more |
| Nothing to any request, for 1 s or until one fails | Moves to the host's next address, on new connections, and sends a copy of each waiting request there. Background work and creates over 2 MiB follow when they time out. |
| Late, to every create of the log | Slows [the uploads of tables](one-budget.md#the-budget) |
| Under 1 KiB/s for 10 s | Drops the connection and tries again |
| `RequestTimeout` or 499 | Tries again on a new connection |
| `RequestTimeTooSkewed` | Signs with the store's clock from then on |
| A wrong key, token, bucket, region or endpoint | Fails with a message that says which. Except for the endpoint, a command that cannot start for this exits with 2. |

The host's name is looked up in the background: once a minute, and when an address goes silent. The last
good answer serves meanwhile. A new answer ends open connections only if it has a single address. On Amazon, each batch of 1,000 deletes waits 1 s after the one before.

Each kind of request has its own thread and connections. Small pieces have up to four threads, one for each 1,024 open files
that the process may have. Under a limit of about 14,000, every kind sends fewer requests at once, so that the connections fit in an eighth of the limit and 96 more. Four more threads hash bodies of over 512 KiB.

| Requests | At a time |
| --- | --- |
| The log | 32 |
| The log's checks of whether an object exists | 32 |
| Pieces of tables and blobs, under 512 KiB | 8 to 512 |
| Larger pieces | 2 to 32 |
| Manifests and other whole objects | 128 |
| Uploads of large values | 16 |
| Background uploads | 8 |
| Other background work | 8 to 64 |

Where there is a range, the number falls while the store's first byte takes over twice its best mean,
plus 40 ms. So cold nodes queue their gets themselves, and the log does not wait behind them. A delay that keeps the
number at its least for 5 s counts as distance from then on. A queued get whose reader has given up is never sent.
Reads keep the queue short. If other gets make it 0.75 s long, the newest go first.

#### Expiry rules

A lifecycle rule deletes objects by their age, and a table can stay in use for years. So a command that writes exits
with 2 if a rule would expire any of the store's objects, or move them to `GLACIER` or `DEEP_ARCHIVE`. Each [trial](store-probe.md#the-trial) reads the rules, so a leader
finds a new one within about 30 s. A key without `s3:GetLifecycleConfiguration` sees only the `x-amz-expiration` headers of the objects that it uses. Those show no rule that archives,
nor one for other sizes.

Stopping does not stop the rule, which can delete old tables as soon as it is set: remove it at once, run `varve verify`, and start the nodes again. Rules that only remove
old versions, delete markers or unfinished uploads are fine.
