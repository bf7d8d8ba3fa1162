# The View

## The problem

Two of the three failures that the design must rule out come from a reader that learns about the layers
in more than one step. It picks a checkpoint, and later pins it or reads ingest; or it parks in a layer
and later resumes there. A pickup in between leaves a gap that nothing covers.

## Options

Compared on paper; the last was built.

| Option | Why not |
| --- | --- |
| A use count on each checkpoint, with ingest pruned in place | Choosing and pinning are two steps. Each new way in needs its own check of the race. |
| A reader-writer lock around pickups | A stalled reader stalls the pickup, and then every other reader. |
| Epochs or hazard pointers | A read that waits for the store cannot stay in a critical section. |
| One counted, immutable bundle | Chosen. |

## What goes in it

Everything that a read tests: the layers, the horizon, the applied timestamp, and also freshness. The
last was the useful step. A View says "I have every write acknowledged before this instant", so

- `LATEST` is "wait for a View vouched for after my request arrived";
- `RECENT` is "this View's instant is within 5 s";
- a timestamp just ahead is "wait for a View that has applied it".

So all reads share one pure function, `ChooseTimestamp`, and one way to wait. Probes need no list of
readers, and pipelined reads share a probe because they share an arrival time. A connection needs no
record of its own writes either: a node publishes the View before it hands out a verdict.

## What it costs

A View is published for each record and each probe reply. Taking it is a mutex and a shared count,
which must not be paid for each read. Each serving thread therefore takes it once in a turn of its
event loop, and hands its reads a pointer with a count of its own. The thread lets go at the end of the
turn. A plain thread-local cache would be simpler, but an idle thread would keep hundreds of megabytes
of pruned ingest alive.

The last reference to a generation can fall on any thread, so its deleter posts it to the background
thread. The same wrapper gives each adopted checkpoint a count that only Views hold, and a weak pointer
to it tells the node what to report to the leader (G2).

## Scans

A page takes a fresh View. The alternative, one View for the whole scan, would hold 90 s of ingest
(over 1 GB at peak) for each scan, and could not move to another node. The price is a seek for each
page, and a pin if the scan outlasts the retention.
