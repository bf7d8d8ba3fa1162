# Riding out trouble at the store

Ordinary trouble at the store became a longer outage of Varve's own. The figures are from `blob_server`, 25 ms away, on three cores of a machine with a load of about 100. So trust the counts, and not the waits.

## Throttling

With 10% of requests refused whatever their rate, 32 clients' uncached reads fell from 998 a second to 72. They now keep 87%, 76%, 86%, 89% and 91% in five runs. In the second, the rate stayed as low when the refusals had ended.

| Option | Outcome |
| --- | --- |
| Narrow, and undo that if it costs answers | Rejected on paper. Nodes share one limit, so each would see its own answers fall, and none would give way. |
| Tolerate one refusal in four | Built. A mock that allows 200 gets a second then got 618 requests for 400 gets, past its test's 600. |
| Tolerate one in six, and more with each refusal at a window of one | Built: 585 to 593 requests. It learned from a burst of two seconds, which says nothing. |
| The same, but learn only after 5 s | Chosen. Up to one in six costs no width at all. At 30% or 50% the window closes, and opens again some seconds later. |

## A slow tail

| Share of requests 1 to 10 s late, for 60 s | Epochs | Longest without `LATEST` | Errors |
| --- | --- | --- | --- |
| 10%, before | 5 to 7 | 26 to 39 s in all | Most requests |
| 10% | 0 | 0.2 s | None |
| 30% | 0 | 0.4 s | None |

Three changes to the copies of slow requests were made together, and not timed apart. A copy that is answered promptly gives back what its request paid. The timer learns from the winning copy's own
time, since the wait before it would feed on itself. And copies go at 1, 2, 3, 4, 6 and 9 times the patience, where they doubled: by arithmetic, one request in 10,000 would else still wait eight times its patience,
and a busy log sends that many in a minute.

## A store that fails half of all requests

Copies do not help here, and an unlucky leader stood still for a lease about once in ten seconds. A follower's knock then succeeded, and it stood. The election, in the same conditions, took 16 to 25 s and 4 or 5 epochs (two runs).
Now a node that has itself lately had a request fail every attempt waits 5 s for the store's opinion. Its peers' opinion is as quick as before, so a dead leader is too. Three runs, one with two deputies, had no election, no error, and at most 0.4 s without `LATEST` and 2.6 s without a write.
The price is 4 s more to replace a leader that is cut off from a store which is also flaky. A store that is plainly down does not count, or every outage would leave that delay behind.
That wait [now ends a lease after the last failed attempt](bugs/stuck-leader-outlasts-a-flaky-spell.md).

| Rejected on paper | Why |
| --- | --- |
| Never depose a leader that answers | One that has lost the store answers too. |
| Ask for several quick knocks | At one stall in ten it would take about 60, and a lease has time for 20. |
| The leader knocks, and tells its followers | It needs a new message, and a leader that waits on one locked name would stay. |

A directory gets no copies and counts no lapses, so a slow tail on NFS can still move the lead. The simulator meets stalls with the real `HedgeTimer`, but sends copies of every request, where the S3 client spares claims and background work.

## A clean stop of one MinIO server

Not fixed: it still costs about 100 s, if the leader uses that server. The cause is in MinIO's source, which is alike in its release of January 2025 and in its last commit as far as `Shutdown` goes.

- `Server.Shutdown` (`internal/http/server.go`) closes the listener and returns. No request is waited for.
- `DRWMutex.Unlock` (`internal/dsync/drwmutex.go`) releases in the background, so even a request that was answered can leave its lock.
- The other servers drop a lock that has gone a minute without a refresh, and look once a minute (`cmd/lock-rest-server.go`). So a lock stays for 60 to 120 s.
- Every `GET` and `HEAD` takes a read lock, even of a name that does not exist, and every `PUT` a write lock.

A locked record or mark stops the leader. It cannot be replaced either, since its looks have left read locks on the gate and the next claim, which a successor must write.

| Option | Outcome |
| --- | --- |
| Leave the server before it stops | It gives no warning, and exits in 0.2 s. |
| Elect a successor by other names | A successor must write a name that the leader reads at every commit. With several such names, the leader must read them all, and so may lock them all. And it must read the last mark, which may be locked. |
| `force-unlock`, from MinIO's admin API | It drops every lock on a name, and takes no owner. So it can drop a live writer's, as when two nodes call it in turn, and MinIO's reads and writes of that name are then unordered. |
| The operator freezes MinIO through its admin API a second before the stop, and unfreezes it after | Tried. It first showed [a false 200](bugs/frozen-minio-answers-200.md). With that fixed, writes stood for 1.3, 1.3, 1.5, 12, 14 and 14 s in six stops. We did not trace the long ones. It stalls all of MinIO's clients, and is no fix. |
| Give each record and mark a second name, so that the leader goes on with no election | This could work, since read locks do not stop its looks. Readers must then prove the log's end by both names, so it needs a new format, a model, and one more read for each proof. Not built. |

So no design that changes the leader can be quick, and the one that keeps it is unbuilt.

## A crowd

1,000 TLS clients arrive at one thread together. Each gives up after 1 s, and tries again at once. The key is RSA 4096, at 4.6 ms a signature, so that so few stand for many. Each row is one run, and adds to the one before.

| Design | In after 30 s | Longest `PING` of a client that was in |
| --- | --- | --- |
| Handshakes in order of arrival | 3 | 1.2 s |
| A line that drops clients which have closed, lets in four a turn, and the newest first when it is long | 88 | 0.5 s |
| While it is long, handshakes take only half of the time | All, after 19 s | 0.5 s |

We had thought that the newest in the line was new. But the loop accepts 32 sockets a turn, and each turn held four handshakes. So the line had only moved to the kernel, where it keeps its order.
A socket joins the line only when its hello has come, or a crowd that connects first and speaks later would pass it.

The reads of a client that has closed are still served. A close cannot be told from the half close of a client that waits, until a reply meets a reset.
