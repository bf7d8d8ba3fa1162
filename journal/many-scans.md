# More scans than have room

## The problem

On a store 20 ms away, 12 scans got 2.9 million rows a second and 16 got 0.26. A full page was charged about 14 MiB, so 13 filled
the large reads' 192 MiB. Once one waited, every other page read its first MiB, found no room, and started again. That also threw
away what its scan had read ahead. And 16 leads of 8 MiB fill the pool for reading ahead, so a later scan read 256 KiB a round trip.

## The roofline

A page that must wait for the store holds its room for a round trip and about 10 ms of work. So the most is the pages that fit, times
4.4 MB, in 30 ms: 1.9 GB/s with 13 pages, and 3.6 with 25. Scans that have a lead hold their room only for the work.

## The options

| Option | Verdict |
| --- | --- |
| An equal share of the pool for each scan | On paper. 256 scans of 8 runs would make gets of 16 KiB, and S3's 5,500 gets a second would be 88 MB/s. |
| A second line, for room in the pool, so that pages wait for the store outside their room | On paper. It is what would make the rate flat, and is one more mechanism. |
| **A page waits for the last page's room before it reads, ends early if it outgrows that, and with no lead fetches a page in one get for each run** | Built |

## What each change gave

`bench/far_reads`, 2 million rows of 600 bytes in one run, four serving threads, and a directory with `--store-delay 20ms`. Each is one run
on a busy machine, in MB/s, so compare along a row. Every row was checked.

| Build, each with those above | 12 scans | 64 | 256 |
| --- | --- | --- | --- |
| Before | 3,000 | 220 | 900 |
| Wait first, end early, and one get | 2,700 | 1,600 | 700 |
| Rows copied once, and a page charged 8 MiB | 1,800 | 1,500 | 1,150 |
| A scan that loses its bytes keeps what it has learnt | 1,750 | 1,750 | 2,400 |

A page's rows are now written once, with RESP around them, and the reply shares those bytes. One scan took 0.97 GB for each second of CPU
before, and 1.2 to 1.4 after. LZ4 is a quarter of what is left. A turn still reads 256 KiB, and now sends 512 KiB where it sent 1.3 MB.

## On an idle 32-core virtual machine

`bench/far_reads/run`: one node with eight serving threads, and the blob server, which held all the data in memory. Three runs of each, in turn.
Each figure is the last second's MB/s. The old build's come just after its [window had closed](uncached-overload.md#the-window).

| | Before | After |
| --- | --- | --- |
| One scan, no delay | 933, 898, 753 | 771, 1,058, 846 |
| 12 scans, 20 ms | 405, 428, 468 | 1,526, 1,428, 1,470 |
| 16 | 372, 268, 347 | 1,745, 1,752, 1,502 |
| 256 | 8, 102, 48 | 1,117, 1,120, 1,054 |

**Two aims were missed.** 256 scans get three quarters of what 12 do, though the rate was still rising after 6 s. And one scan did not reach
1,100 MB/s through S3, and is no quicker than before within the noise. From a directory the old build already reached 1,150 in a quiet moment.
Neither was profiled there. All large windows share one thread of the S3 client, which is the first suspect.

## Wrong guesses

- **That the two copies were half of a scan's time.** With their counts of references they were a sixth.
- **That a first page's leftovers could go at once.** With the pool full they went before the second page came, so about half of all pages were first pages.
- **That a reply is half of its read's charge.** With one copy it is all of it, and a node with 1 MiB of buffers closed the connection where it
  should have refused the page. The end-to-end tests found that.
