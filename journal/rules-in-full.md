# The rules, with every clause

[The protocol](../docs/protocol.md#the-rules) states each rule in one sentence. These are the full texts, with the exceptions
and side conditions that the code and the models implement. The [words](#words) that they use follow them.

| Store | |
| --- | --- |
| O1 | An object is seen only whole, and trusted only when durable. A node that finds a record or root by looking syncs it before acting on it. |
| O2 | But for latches, bytes never change and names are never reused. Checksums cover the cluster and the name. |
| O3 | A node refuses a store that fails its [trial](store-probe.md#the-trial), is on a mount that is not known to be safe, answers before it syncs, or would expire its objects. A leader repeats a small trial, and stops if that fails. |
| O4 | A create succeeds, and a delete is sent, only if the store's id was read back after it was asked for. A process that finds the id gone or changed, or a record that it applied lost, stops for good. A writer finds each record again once a later one has landed, and keeps listing its log for a gap, which a checkpoint must soon cover. It deletes only names that it listed before that, and that it could have made. |
| O5 | A node follows a leader only after finding in its own store a record that a leader wrote at its request, and only in the epoch that its own log has reached. It does not stand if the last place on record for the store is another. `init`, `restore`, each leader and each takeover record theirs. It does not start until it knows its own store's place. |
| O6 | A miss proves absence only in a directory and on Amazon's S3. Elsewhere it causes no acknowledgement, fresh read, delete, exit or `CORRUPT`: the process reads a latch, or waits. A store that looks empty there is claimed only if MinIO reports no drive away. |

| Log | |
| --- | --- |
| L1 | Only the confirmed prefix is acknowledged, applied, pushed or checkpointed. Only its writer confirms a record. Others learn that from a push or a later record. A start confirms nothing. |
| L2 | Each record and start has one writer, which only ever sends the same bytes. |
| L3 | A writer confirms a record or a start once it is durable, and the gate has been found open after that. |
| L4 | Roots are written in order of number. One in 256 is a milestone, which is never deleted. Any other is deleted only once the next milestone is durable. A root whose manifest is gone is not trusted to be the newest until the later ones have been listed. |
| L5 | A collected slot looks unwritten. So after finding a slot missing, a node checks that the newest root's cut is below it. |
| L6 | A candidate closes the gate first, and then finds the end of the log. It takes absence only from `Exists`, and lets a listing or a mark veto it. All that it builds on is durable: it has the same stamp before and after a sync. |
| L7 | A search for the newest root ends by finding the next milestone missing, after all else, because a deleted root looks unwritten and a late create can bring one back. |
| L8 | A candidate sends its claim once, finds the door absent, writes the door, and reads its own claim back. At most one does so for each number, even if creates replace objects. |
| L9 | A node notes on its own disk its cluster, and how far the log was confirmed. Without latches, a leader notes that in the store too. A node refuses a store that is behind either note, or that holds another cluster which was not restored from the noted one. |
| L10 | Once its start is confirmed, a leader finds the newest root, makes it durable, looks at its gate, and writes the next. A root is settled if its writer's last create made the one before. Only a settled root allows deletes. |
| L11 | A starting node closes an old log by the old protocol, after writing a record beyond it that old nodes refuse. An old root is never settled, and old fences are never deleted. |
| L12 | With latches, each record names the next slot's mark. Its writer raises that mark once the next record is durable, and then finds the gate's latch down. A candidate raises the gate's latch, and then finds the mark below the end. A record that cannot be read is awaited only if it may be marked. A latch whose write was sent twice is not used again. |
| L13 | With latches, a start is written only once a round of the epoch before has chosen it. A round has at most one winner, who pledges what the latest earlier round pledged, if any did. |
| L14 | Where absence is only reported, a root is first written as an anchor, named by its checkpoint. A search takes the latest checkpoint of any root or anchor. An anchor is deleted only below a settled root. |

| Freshness | |
| --- | --- |
| F1 | A record's lease runs from the first attempt at the record that it confirms. It counts once it is confirmed itself, and then replaces the lease before it. A handover ends it first. |
| F2 | A candidate writes its start only when each lease that may still be held has run out, counted from when it read that earlier record, plus 5%. |
| F3 | A read is served once a proof from after its arrival has its slot applied. A lease is a proof that is dated in the future. |
| F4 | Lag runs from the sending of the newest probe or question whose answer is applied. While the log grows, finding its end counts as a probe. After 5 s of lag, reads stop waiting for a proof. |
| F5 | Nodes that see the log grow but get no reply leave complaints in the store, with the peers that they can dial, and withdraw them after 1 s of replies. A leader that does not serve most nodes yields to one that most reach. One that is only presumed to be is tried once a minute at most. |
| F6 | Every batch closes a timestamp. A node serves a timestamp only after applying a batch that closes it. |
| F7 | The cluster's clock continues from the log. It slews by at most 0.5% toward most wall clocks, and steps only forward, no further than two have come. What it gains ages no pin, token, ticket or history. Nor does time in which nobody wrote the log. |
| F8 | A leader's View shows a record before anyone can learn that it is confirmed. So a proof takes its slot from the View, on any thread. |
| F9 | Timestamps only order. While no clock disputes the leader's, a date shows each batch from a moment between its close and its acknowledgement, or is refused. Any other date is served only if the store's clock and most nodes' put the same commits before it. An age reads the newest timestamp that the logged timeline shows to be that old, less any batch that took effect over 0.5 s later. It waits while that is in doubt, and is refused if it may be too old. If a leader never logged a batch's confirmation, dates are refused until the batch is known to have taken effect, and ages leave it out until the next leader's start. |
| F10 | A leader's stamp or the host's clock that is ahead of the monotonic clock proves a freeze. Before it acts on that stamp, the node ages its freshness, drops its lease, and applies W6. |
| F11 | Only a node whose clock is known to count a freeze takes a lease, or serves `RECENT` by a proof up to 5 s old. |
| F12 | A node claims a number only on a second opinion that the last one's holder has failed: that of most nodes, or after a lease the store's. No promise but availability rests on this. |
| F13 | While a write with a deadline is judged, unapplied and overdue, its leader dates no proof or reply after it arrived. No lease outlasts its deadline. The end of the log serves `RECENT` only while its last batch is young. Unless the clock counts freezes, only a look at the store proves a read from the arrival of a write with `NOTAFTER` until it is applied, and any other proof covers the writes with deadlines that were applied before it began. |
| F14 | A record is previewed only once it and all before it have passed the gate, so ingest never holds a row that a later leader could leave out. No View shows it until the leader's does (F8). |

| Deputies | |
| --- | --- |
| D1 | Each record names a panel, or none. A leader asks only the panel of the last record that it has sent, and only once a look at the gate has confirmed a record that names it. |
| D2 | If every process on that panel vouches after some moment, that counts, for reads only, as a look that began then and found the gate open. It brings no date, so for an age a node asks the store itself, or has its leader do so. |
| D3 | A candidate has one member promise never again to vouch for the last record's panel, and only then finds the end of the log. |
| D4 | A process speaks for an earlier one only if it holds the lock on the very file that the other had locked and entered itself in, on the same device and since the same boot. If only the files are the same, and every member's has spoken, a candidate outwaits the panel (D5). |
| D5 | A panel vouches only for 30 s after a look that found its gate open, by each member's clock. A takeover closes the gate and waits that long, plus 5%, in the place of a dismissal. |

| Durable panels | |
| --- | --- |
| H1 | A record may hold several batches. A batch's slot is fixed when it is closed, and a cut ends its record. Proofs name the batches beyond the last record by timestamp. |
| H2 | A batch is confirmed once every seat of a durable panel has synced it and all before it. A seat that has been dismissed refuses. This is the one exception to L1 and L3. |
| H3 | It is also confirmed when its record is. Seats drop only batches of confirmed records. Checkpoints, roots, deletes and L9's notes wait for the record. |
| H4 | A panel is given batches only while it sits (D1). No record names another panel, or none, until it or an earlier one holds all that this panel was given. |
| H5 | While the last record names a durable panel, the end of the log in the store proves nothing. A slot that was missing counts only once a batch is applied that was closed after that slot was confirmed. |
| H6 | A candidate that finds such a panel in the last record seals one seat's own process, and takes its batches. It does not go on if a seat has seen a later record confirmed. |
| H7 | Failing that, it needs every seat's disk, and joins their tails. No disk may show a batch beyond a gap. One must be undamaged, and have all that the last record or any disk says every seat had synced. An empty disk is no answer. One disk must still show the last confirmed batch. A restarted process has no seat until a record names it. |
| H8 | It rebuilds the missing records, stores them under a name of its own, and only then writes its start, which names them. They replace any that the old leader sent for those slots. |
| H9 | A panel commits only while it may vouch (D5), and only timestamps within 30 s of the last confirmed record's. Without H6 or H7, only a takeover that accepts the loss goes on. Its start names the lost timestamps, which are refused and never used again. A node that has applied more exits, unless it jumps to a later checkpoint. |

| Views | |
| --- | --- |
| V1 | A reader takes a View in one step, and only then tests its timestamp against it. |
| V2 | A pickup loads and warms the checkpoint before publishing it, unless a read waits for it (V6), or the node cannot follow the log until it is done. Ingest starts exactly at its cut. A failed pickup changes nothing. |
| V3 | Nothing that a View reaches changes or is freed. Idle threads and slow clients hold no View. |
| V4 | Each page of a scan takes a fresh View, and seeks past the last key. All that it may take over from the page before is stored bytes, named by object and place. |
| V5 | Only records change pins and the horizon, and checkpoints carry them. |
| V6 | A missing or damaged object is an error, never an absent key. A node that misses one adopts the newest checkpoint at once, unwarmed, and tries the read again, keeping the keys that it has found at that timestamp. If no root names a newer one, the object is lost, which is `CORRUPT`, or `UNAVAILABLE` where absence is only reported (O6). |
| V7 | A feed goes on from nothing but a timestamp. What a node keeps for it is which keys changed when, in a span that every View of the pass held in full. Values come from the View of the page. |

| Writes | |
| --- | --- |
| W1 | Conditions are judged against everything sequenced earlier. The log holds only results. |
| W2 | A refusal is logged, and sent only once confirmed. |
| W3 | A cold lookup delays only its own connection. |
| W4 | A forwarded write names an id, one epoch and a deadline. The deadline leaves out what the cluster's clock gains by steps and slewing. The write goes to another epoch only after a later start is confirmed. |
| W5 | A connection's commands take effect in order. Its reads get their timestamps in order, one that is tried again takes the later ones with it, and one that a write has overtaken keeps its timestamp. |
| W6 | A token is checked first, then the deadline, then the conditions. A token lives for 210 s past its commit, and 410 s past its deadline. After a long pause, a node refuses the writes that were waiting in its buffers. |
| W7 | Ingest and every queue are bounded in bytes. As ingest fills, the leader cuts early, then slows writes, then holds them, then answers `OVERLOADED`. A node holds, in order, the commits that its windows have no room for, and sheds only ones that it has never sent. The leader withholds pushes from a slow follower or drops it, and a relay drops it. |
| W8 | A deadline counts as earlier by the lead of the store's clock over the cluster's, or by what that lead has risen in the last minute if that is more. A leader whose clock may miss a freeze reads the store's date between the write's arrival and its verdict. |
| M1 | For a write with `MAXTS`, a vouch by a sitting panel takes the place of that reading, and may prove reads meanwhile. A vouch does not count if a deputy's clock has gained 0.4 s on the leader's since the last look at the store. |
| M2 | A write is settled once any node has applied its deadline's timestamp. |
| M3 | The Python client reports an unknown outcome once the deadline has passed, and says whether it has seen M2. If not, its later fresh reads and its changes wait for that. |

| Expiry | |
| --- | --- |
| E1 | A row's expiry is a timestamp that the leader fixes as it commits the row. The row counts as a delete at every timestamp from then on. Evidence carries it, and is judged at the commit's timestamp. |
| E2 | The commit that gives a row an expiry also writes its timer. A timer is dropped only once the log shows its row deleted or overwritten. |
| E3 | A timer proposes a delete that applies only if the row has expired. Until then compaction keeps the row as any other. That delete counts, for conditions and `HISTORY`, as made at the expiry. |

| Indexes | |
| --- | --- |
| I1 | A lookup tries every key that has a live entry for its term, and every row of ingest that has no entry yet. It then applies the whole filter to the row, so an entry too many changes no answer. |
| I2 | A flush writes and ends the entries of the keys that its base has built. A step of a build adds the next keys as of its base's cut. The two never overlap, and an index serves only reads from its last step's cut on. |

| Checkpoints, blobs and collection | |
| --- | --- |
| C1 | Compaction keeps all versions above the horizon, and the newest at or below it. A delete goes only when nothing can lie beneath it. |
| C2 | A long run of versions, of rows that are too new, or of deletes in a known gap costs a seek. Any other costs bounded pages. A gap is a range in which no key is present between two timestamps, so a scan there needs only later rows. It begins no earlier than the horizon of the View that showed it. |
| C3 | A chain of deltas has one writer, and holds only committed checkpoints and the next. So a later checkpoint needs no earlier delta that this one does not. A delta is durable before its manifest. |
| C4 | An owner writes its part under the job's ticket, which stays open until the job is committed. It replies on that order's own link, once all is durable. The leader commits only tables that it finds in its own store, and a failure is no result. |
| C5 | `PURGE` succeeds only after its range has been merged into the last run, its timers and index entries have been rewritten, every ticket from before then has closed, the blobs that may have its values have been drained, the whole store has been swept, and each live node has banned from its caches what that checkpoint condemns, and has cleared its `--log-dir`. The timers and entries that its rows no longer need are gone too, and each live node has zeroed the groups of its `--log-dir` that the checkpoint holds, but for the named panel's last. |
| B1 | A blob is durable before a pointer to it is submitted. |
| B2 | The leader refuses a pointer whose ticket is closed. Only objects with closed tickets are swept. |
| B3 | Rewriting a blob changes where a version's bytes are, and never makes a version. |
| G1 | Data is deleted only when a committed checkpoint has condemned it, and has a settled root, so a deposed leader does no harm. |
| G2 | The leader waits a bounded time for nodes that hold old checkpoints. V6 keeps a slower node correct. |
| G3 | A backup holds a pin. A restore makes a new cluster id, records its origin, and writes its root last. It refuses the timestamps between its backup and its own start, which is the latest date that any witness gives. A backup store takes only the cluster that made its newest backup, or, on the operator's word, one restored from that. Saved changes apply only to a backup that had the same leader at its timestamp. The migration refuses the time that an earlier release's restore may have lost. |
| G4 | Commits wait until the reserve could flush them. Nobody reads the reserve, so any node may delete from it. A candidate that finds no room also does what G1 allows. |
| G5 | A clone writes a hold before it reads a root, and a collection lists the holds after its root is written. No answer rests on a hold: a clone writes its own root last, once it has every object. It has no row later than its instant, and is otherwise as a restored cluster. |

## Words

| Word | Meaning |
| --- | --- |
| Record, slot | One object of the log, and its number. A record holds a batch of verdicts, or several. |
| Epoch, claim, start | One leader's reign, the object by which a candidate asks for its number, and the one that says where the epoch before ended |
| Gate, look | An epoch's gate is open until the next number is claimed. A look asks the store whether it is. |
| Latch, mark, round | A small object that is overwritten before something happens, the one that says how far the log may be confirmed, and a pair that choose the next start |
| Anchor | A copy of a root that is named by its checkpoint |
| Proof | Evidence that every write acknowledged before some moment is at or below some slot |
| Deputy, panel, ledger | A follower that vouches in a look's place; the leader with its deputies; and the file that shows which of them have died |
| Durable panel, seat, held batch | A panel whose members sync the log's tail; one member's place on it; and a batch that it has confirmed ahead of its record |
| Timeline | The logged bounds on when each span of timestamps was made. It answers ages and retention, and bounds the dates of commits at which the clocks disagreed. |
| Calendar | The logged date at which each commit took effect, by its leader's clock |
| Standstill | Time in which nobody wrote the log |
| Ingest, generation, cut | Recent rows in memory. The leader marks cuts in the log, and each starts a new generation on every node. |
| Checkpoint, manifest | All rows up to a cut, as an LSM tree of tables, and the object that lists them |
| Delta, chain | What one checkpoint changes in those lists, and the deltas that together give the lists of a large one |
| Pickup, prune | A node adopts a newer checkpoint, and drops the generations that it covers |
| View | A checkpoint, the generations after it, the horizon, the applied timestamp, and how fresh they are |
| Horizon, pin | The oldest readable timestamp, and a client's hold on it |
| Root | A small object that names the checkpoint to start from |
| Milestone | One root in 256, which is never deleted |
| Purge | A merge of one range of keys from all runs, to free dead rows. The command `PURGE` forces one, and follows their bytes to the end. |
| Probe | A follower's report to the leader, ten times a second. The reply brings the cluster's clock. |
| Relay | A follower that passes the leader's records on to others |
| Table, blob | An object of sorted rows, and one of large values |
| Gap | A range of keys that a node knows to be all absent between two timestamps |
| Unit, home | 1 MiB of a table in a disk cache, and the node that fetches it from the store for all |
| Range, owner | Where the tables outgrow a disk cache: about a hundredth of the keys, and the node of each zone that is the home of its tables |
| Window, shedding | The bytes of commits that a node may have under way, and its early refusal of writes that would only wait |
| Reserve | Filler in the store, which the leader deletes to keep going when the store is [full](full-store.md#a-full-store) |
| Entry, term | A row that says which values another has in an index's fields, and the hash of those values |
| Timer | A row that says when another expires. Timers sort by that time. |
| Ticket | A timestamp in the name of a table or blob. Once it is closed, the object can gain no references. |
