# SCAN behind a balancer, and a count of keys

**Problem.** Through HAProxy, 10 of 10 iterations of `SCAN` failed, since only the node that gave a cursor knew it. `redis-cli --bigkeys` and `--stat` had no count of keys to read.

| For `SCAN` | Outcome |
| --- | --- |
| Put the position in the cursor | Clients parse a cursor as a number, in JavaScript of 53 bits, and a key has up to 4,096 bytes |
| Keep positions in the log | A commit for each page |
| Ask the other node over a peer link | A new service in the peer protocol, for one small question |
| Ask it at its client port, as the status page does | Chosen. Eight bits of the cursor are a hash of the node's name, so about one node is asked. All 10 iterations were whole. |

A page at the node that gave the cursor takes the same path as before. The cursor keeps 45 random bits, so a stale one matches one of a node's 16,384 once in 2 billion tries.

| For the count | Outcome |
| --- | --- |
| An exact one, kept by the leader | Every blind write would have to look its key up |
| A scan | `INFO` is polled, and must read nothing |
| The tables' rows less their deletes | It counts every retained version |
| Those rows, times the share of each table's samples that are current, plus the keys that ingest adds and removes | Chosen. It is exact for new keys in ingest, and counts a key twice from its rewrite until the next checkpoint. |
