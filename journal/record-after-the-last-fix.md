# Clients' records, checked after the last fix

A model that wrote none of the code recorded clients' requests on real processes, in runs of 90 s. Nodes were killed, paused, cut off and restarted, the store stalled, and clocks were set or frozen.
Its own checker caught all 19 records that had been tampered with. The machine's load was up to 350.

**No write was lost or applied twice, no `LATEST` read was stale, and no read at a timestamp was wrong.** `verify` passed after all 33 runs. Dates and ages still showed some writes too soon.

| Requests | At 25b865fd | At ef8a91f3, after the last fix |
| --- | --- | --- |
| A directory | 426,887 in 8 runs | 30,769 in one |
| The same with deputies | 224,069 in 4 | 60,247 in one |
| MinIO | 320,027 in 10 | 40,136 in one |
| The same with deputies | 174,534 in 7 | 25,220 in one |

| Violations at 25b865fd | Cause |
| --- | --- |
| 1,005 early ages in upgrades | [A term of 0.3.0](bugs/ages-across-a-stall-of-an-old-leader.md) |
| 14 dates up to 30 s early after `takeover` | [A successor that had not been in touch](bugs/unconfirmed-write-dated-by-its-landing.md) |
| 144 dates and ages up to 1.4 s early, mostly with an isolated leader that trusted its clock | Probably the same. Not traced. |
| 14 `TOOOLD` for dates | [A pin from a stall](bugs/date-after-a-pin-is-too-old.md) |
| 417 refused ages | 394 followed frozen clocks. The other 23 were not traced. |
| 30 refusals with no fault | Not traced |
| 9 reports of a missing object | Injected 404s, as documented |

At ef8a91f3 there were only two silences, apparently of a killed node that was stuck on the test's frozen disk.

The checker does not cover full, damaged or rolled back stores, power cuts, Amazon's S3, the tools, TLS, limits of memory and load, relays, the time of a failover, retention across outages, or several wrong clocks at once.
[The audit](audit.md) covers some of those.

## The reviewers' cases

The scripts that first showed the known bugs ran once at ef8a91f3, beside CI, at a load of about 180. Of 157, 145 held, and eight could not set themselves up or tell. Four reported a bug:

| Case | Result |
| --- | --- |
| A drain's replies | Seven bytes more than it expects, which is the length of the reply to its late `PING`. None was missing. |
| A failover on a slow store | 4.9 s, where a lease and a dozen requests are 3.4 s. [That is known](bugs/failover-takes-thirty-requests.md). |
| Reads in a stall, with deputies | They stopped after 28 s. They are now bounded at 30 s, by design. |
| Reads on a store 0.7 s away | One warning that the store is too slow for the lease, and no change of leader. Not traced. |
