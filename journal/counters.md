# Counters in commits and transactions

**Problem.** An application that counted what it stored had two ways. A `CHECK` of the counter made writers conflict, and cut one ingest from 653 events a second to 217.
A separate `INCRBY` drifted after a crash. `MULTI` with `INCR` was right, but ran alone: 20 a second on a shared connection made a `GET` wait 3.6 s.

**`INCRBY` in `COMMIT`** needed only a name. The judge has always had the op, for `INCR`, and release 0.4.0 judges it in a commit of several ops in the same way. So it waits behind no gate.

**An `EXEC` that overlaps** is harder. Each `INCR` has its own reply, and a receipt has one number. And in Redis an `INCR` that fails leaves the other commands to apply, while the judge refused the whole commit.

| Option | Verdict |
| --- | --- |
| Refuse the whole transaction for one bad increment | Programs that follow the manual would break. |
| On that refusal, run the transaction again alone | The connection's later writes have committed by then. |
| Read the state just before the commit, and run the steps on it, as a contended transaction does | It needs a second line of reads beside the connection's own, and can fail after the commit. |
| A list of numbers in the verdict | `Verdict` has no optional fields, so every record would need a new layout. |
| **The leader leaves failed increments out, and the node takes the sums from the verdict's own rows** | Chosen. The log already holds each sum. One bit of the receipt tells an overflow from a value that is no integer. |

The mark that an increment may fail alone was first an optional field of `Commit`. That added a byte to every forwarded commit, and
`NarrowLink.CarriesNoWritesThatWouldArriveTooLate` fell from over 150 commits in a second to 133. It is now the op's value, which an increment does not otherwise use.

A leader of 0.4.0 would ignore the mark and refuse the whole commit, so these transactions run alone until format 4. So does one that adds to a key twice: an overflow between the two could not be told.

With a store 20 ms away, 500 pipelined transactions of a `SET` and two increments take under 100 records, where each took one before (`tests/e2e/writes/test_counters.py`).
