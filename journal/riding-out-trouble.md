# Riding out trouble at the store

Ordinary trouble at the store became a longer outage of Varve's own. The figures are from `blob_server`, 25 ms away, on three cores of a machine with a load of about 100. So trust the counts, and not the waits.

## Throttling

With 10% of requests refused whatever their rate, 32 clients' uncached reads fell from 998 a second to 72. They now fall from 1,104 to 958.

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
