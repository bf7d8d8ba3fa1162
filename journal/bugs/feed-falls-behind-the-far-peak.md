# One change feed of all keys falls behind the far peak

State: open

Cost: the feed ends with `TOOOLD`, and its consumer misses changes. It says so.

Beside [the peak on a store 25 ms away](../final-figures.md), `varve changes --follow` with no cursor read 7,600 to 9,300 changes a second, while 25,000 writes were made. With 60 s of retention it ended after 95 to 104 s, six times of six in the two quiet runs. The four messages that were kept all say `TOOOLD`.

**The cause was not traced.** Two things are suspected: the 250 documents a second, which a follower must fetch, and a serving thread that the peak has nearly filled.

| Four nodes, the same store and writes, 1,000 reads a second. One run each. | Changes in 15 s |
| --- | --- |
| All keys | 274,505 |
| `--prefix shipment/`, which leaves out the documents | 343,449 |

So documents may cost about a fifth there, which is not enough to explain the peak. Neither a prefix nor a node without other clients was tried at full size.

There is no test. `bench/far.py report.json --beside --documents 20000 --cache-disk 2GiB` shows it.
