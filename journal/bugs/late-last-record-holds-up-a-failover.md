# A dead leader's record that lands late holds up the failover

State: fixed

Cost: a lease lapses once a commit takes about a third of it, and reads then wait for a look

**Found by** a sweep of the simulator: seed 90003751 at e1298be, ecd6430 and c5417d4. No data is lost, and no answer is wrong.

**How it shows.** The store holds a create that the leader sent at 3.58 s. The leader is killed at 5.43 s, and the record lands at 6.36 s. With a lease of 2.68 s,
the next leader begins at 9.40 s, which is 4 s after the death. It is cut off from the store at 9.52 s and then killed, so a node that started at 5.43 s refuses `LATEST` with `LAGGING`.

In seed 100052253 the leader is cut off from the store at 8.72 s. The record that it first tried at 8.76 s lands at 10.98 s, and it is killed 20 ms later. The next leader
begins at 13.49 s, and a read that came at 9.83 s gets `LAGGING`.

Those answers are right. The seeds fail because the checker allows for one failover from when a record was first sent, and the nodes count from when they read it.
The old leader's machine is back at once in both, so the checker does not count it as unfit for the rest of the wait.

**Cause.** A candidate waits a lease after it reads a record (F2), and each new record starts that wait again. So a failover takes a lease from the landing of the last record, however long its writer has been dead.

**A wrong guess.** Both seeds pass at 64de7b3, but take another course there before the wait begins. The test below has the same outcome at both commits.

**Fix.** It seemed that a reader could not tell a held record from a fresh one without comparing clocks. But a record says which slot its writer had confirmed. A lease now runs
from that earlier record (F1), which the candidate read long before. And a record that comes after half a lease of silence, from a leader that does not reply, earns only
a heartbeat more, since a leader that was only held up writes again at once. A record that is late by less can still add up to half a lease.

**Test.** `LastRecord.ThatLandsLateCostsNoMore`.
