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
