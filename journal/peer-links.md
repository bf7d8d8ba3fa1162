# Peer links always use TLS

## The problem

With no certificates, only a link's first 73 bytes were checked. A proxy that flipped one bit of a forwarded write got the damaged value
[committed with `OK`](bugs/plain-peer-link-is-not-checked.md). Records and table blocks have checksums, but those are not keyed, and proposals, probes
and their replies had none. The cure had to need no setup.

## Options

| Design | Verdict |
| --- | --- |
| A checksum on each frame | Not built. It stops no forgery or replay. |
| **Tags:** AES-GMAC on each size and each message, with a key for each direction from the old handshake, and a counter as the nonce | Built and measured: [the patch](patches/peer-frame-tags.patch), against d604dec. |
| TLS 1.3 with the secret as a pre-shared key | Not built. OpenSSL 3.0 takes a pre-shared key or certificates, not both. Certificates keep out someone who can only read the store, and so knows the secret. Keeping them would have left two ways to open a link. |
| **TLS** 1.3, with the operator's certificate or else a throwaway key, and the secret proved over the channel binding | Chosen. |

The binding is fresh in each session, so our own challenges went. What is left is one signed message of 35 bytes each way, which also carries the
service and the [range of versions](rolling-upgrades.md). A link opens in three round trips, as a plain one did.

## Measurements

Sixteen nodes and the generator shared one machine of 32 AMD EPYC cores, with OpenSSL 3.0.19. The builds took turns, three runs each, and no answer
was wrong. They date from before sealed epochs. On loopback the log is not compressed, so the links carried more than they would between machines.

```sh
varve bench harrowgate --nodes 16 --documents 5000 --no-trust-clock ...
  --rows 2000000 --cache-disk 0 --checkpoint-interval 10s --warm-up 5s --length 25s               # the peak
  --rows 500000 --rate 0.5 --cache-disk 1GiB --checkpoint-interval 5s --warm-up 3s --length 15s   # with the shared cache
```

Waits are in ms.

| The peak | Nodes' cores | The leader's | Reads: p50 | p99 | Writes: p50 |
| --- | --- | --- | --- | --- | --- |
| Unchecked | 10.8, 11.1, 11.4 | 1.46 to 1.57 | 4.8, 5.0, 5.2 | 8.7 to 11 | 5.7 to 6.1 |
| Tags | 11.4, 11.6, 11.8 | 1.59 to 1.62 | 5.4, 5.5, 5.6 | 10 to 12 | 6.4 to 6.6 |
| TLS, at first | 11.9, 12.1, 12.3 | 1.73 to 1.75 | 6.6, 6.7, 6.9 | 13 to 16 | 8.1 to 8.6 |
| TLS, as kept | 12.0, 12.3, 12.3 | 1.70 to 1.78 | 6.0, 6.1, 6.5 | 12 to 17 | 7.1 to 8.0 |

| With the shared cache | Nodes' cores | The leader's | Reads: p50 | p99 | Writes: p50 |
| --- | --- | --- | --- | --- | --- |
| Unchecked | 10.1, 10.3, 10.7 | 1.47 to 1.56 | 3.8, 3.9, 4.0 | 7.2 to 11 | 4.4 to 4.7 |
| Tags | 10.7, 10.8, 10.9 | 1.58 to 1.60 | 4.1, 4.1, 4.2 | 7.6 to 9.2 | 4.8 to 4.9 |
| TLS, at first | 11.3, 11.4, 11.5 | 1.67 to 1.69 | 4.8, 4.8, 4.9 | 8.6 to 11 | 5.6 to 5.7 |
| TLS, as kept | 11.4, 11.4, 11.6 | 1.67 to 1.68 | 4.3, 4.4, 4.8 | 8.2 to 11 | 5.1 to 5.7 |

Each table's last row is from a later series, in turn with the tags. There the tags' one undisturbed run at the peak matched the first series
(11.7 cores, 5.6 ms). In their other two the host took 0.7 and 1.4 cores, and the p50 was 9.1 and 7.0. One more series was void: the host took
0.8 to 10 cores in every run.

The first TLS went through OpenSSL's memory buffers, which were made anew for each read and each large record, and gave a large message's size a
record of its own. OpenSSL now reads and writes the stream's queues, and short pieces share a record. The guess was that this would close most
of the gap in CPU. It closed none that could be measured, and about half of the gap in the waits. Its parts were not measured apart.

## Why TLS

It is the slower design: about 5% more CPU than the tags, and 0.3 to 0.6 ms on the median read. Against no check at all it costs 10% and 0.5 to 1.1 ms.

The tags would be a protocol of our own, beside the TLS that clusters with certificates need anyway. Each later change to links would have two paths
to get right, and rows would still cross the network in the clear. If the leader's thread becomes the limit, the patch shows what can be won back.

## What it does not give

- A damaged link closes, and the sound frames that came in the same read are dropped. The follower dials again and resends.
- A flipped bit that lengthens a record stalls the link until more bytes arrive, or until its silence ends it.
- A stranger who reaches the port can make a node sign a handshake. At most 256 of them are held, for 5 s each.
