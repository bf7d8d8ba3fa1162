# The reviewers' cases, run again

Earlier model-made reviews left 176 scripts, each of which shows one bug on real processes. They are not part of the project, and CI uses none.
All ran once against dd5d5e05, on a machine at a load of 100 to 170. Those that did not hold were looked at one by one, most of them beside 0.4.0.

## Still broken

| Case | Seen | Where |
| --- | --- | --- |
| A clean stop of the MinIO server that the leader uses | No write for 92 s | [The cause is MinIO's](riding-out-trouble.md#a-clean-stop-of-one-minio-server), and the one design that could avoid it is unbuilt. |
| A failover's requests | 4.7 s, where the script allows 3.4 | [Open, as in 0.4.0](bugs/failover-takes-thirty-requests.md) |
| Fresh reads in a stall of the store | They stop after 28 s | By design, [as in 0.4.0](bugs/outages-with-deputies.md) |

## Changed on purpose

| Case | Now |
| --- | --- |
| Dates around a crash of every node, and an age after a leader's death | Refused, where 0.4.0 served them: for 2 s of dates after each of 8 crashes. [They are in doubt](dates-in-doubt.md). |
| A panel in one zone | The script gives no `--zone`, and so still shows it. With zones, none of 27 panels lay in one, and the loss of a zone stopped writes for 0.6 s. |
| Two cases of a restored cluster's backups | It takes over a backup store only on its operator's word. |
| `init --if-needed` on a volume that is not mounted | It no longer makes a store in a directory, so the script cannot set itself up. |
| Tables as `psql` prints them | `import --decoration` is gone. |

## Could not tell

- Three need the mock of a next release, which is gone. The tests roll from a real 0.4.0 instead.
- Four stop in the same place with 0.4.0: a slow listing at a restart, a backup that passes damage, leftovers in a backup store, and a write after its deadline, whose read is rightly refused.
- One needs a quicker machine to fill its store.

## Held on a second run

These are not passes that were sought by rerunning, but neither are they clean ones.

- Twenty cases of the tools had been refused their store, since this machine's disk has no journal. They held on one that has, two of them with a MinIO that syncs.
- Four failed or could not tell in the crowded run, and held alone: a write that is refused after a half-close, a date that lacks a write, a frozen leader's deadline, and a purge in a full store. The first had refused
  10 transactions of 10. It depends on how late a starved node looks at its socket, and is a refusal, not a wrong answer.

## `make soak`

It ran once, on the same commit and machine, with 1,000 seeds in each of the four modes. The simulations, the properties, the fuzzers, both fault runs and two audits passed.
The audit on MinIO (seed 940569840) failed as too busy to judge one deadline. That of `durability deputies` (seed 103493691) did too, and also got one `LAGGING` that it could not explain.
