"""Broken promises about overload."""

from itertools import pairwise

from audit.record import BACKLOG, Request
from audit.tampers.forgery import Forgery, breaks, middle


def _accepted(f: Forgery, kind: str, after: float, name: str, client: str) -> list[Request]:
    return [r for r in f.during(kind, after, name) if client in r.connection and not r.error]


@breaks("shed-not-applied", "refused-not-applied")
def shed_write_applied(f: Forgery) -> None:
    f.fail(middle(_accepted(f, "flood", 0, "COMMIT", "open-writer")), "OVERLOADED")


@breaks("durable")
def write_acknowledged_and_shed(f: Forgery) -> None:
    shed = middle(
        r
        for r in f.during("flood", 0, "COMMIT")
        if r.error == "OVERLOADED" and "open" in r.connection
    )
    f.change(shed, reply=f.real.order.acknowledged.before(shed.received) + 1)


@breaks("shed-keeps-order", "connection-order")
def write_overtakes_across_a_shed_one(f: Forgery) -> None:
    def around_shed(requests: list[Request]) -> list[tuple[Request, Request]]:
        kept = [(n, r) for n, r in enumerate(requests) if r.args[0] == "COMMIT" and not r.error]
        return [
            (before, after)
            for (first, before), (last, after) in pairwise(kept)
            if any(r.error == "OVERLOADED" for r in requests[first:last])
        ]

    before, after = middle(pair for c in f.real.connections for pair in around_shed(c))
    f.change(before, reply=after.reply)
    f.change(after, reply=before.reply)


@breaks("slowed-before-shed")
def waiting_writer_shed(f: Forgery) -> None:
    put = middle(_accepted(f, "flood", 0, "PUT", "-write."))
    f.change(put, reply={"error": "OVERLOADED"}, received=put.sent + 0.5)


@breaks("slowed-before-shed")
def shed_without_a_wait(f: Forgery) -> None:
    commit = middle(_accepted(f, "flood", 0, "COMMIT", "open-writer"))
    f.change(commit, reply={"error": "OVERLOADED"}, received=commit.sent + 0.01)


@breaks("overload-commits")
def one_node_starves(f: Forgery) -> None:
    f.drop_events("stall")
    spell = max(f.real.timeline.events("overload"), key=lambda spell: spell.end - spell.start)
    for copy in (copy for write in f.real.writes for copy in write.copies):
        if copy.node == "n2" and spell.start < copy.received < spell.end:
            f.fail(copy, "UNKNOWN")


@breaks("overload-serves-reads")
def read_shed_with_the_writes(f: Forgery) -> None:
    f.drop_events("stall")
    f.fail(middle(_accepted(f, "overload", 0, "GETAT", "-latest.")), "OVERLOADED")


@breaks("narrow-heir-leaves-none-behind")
def follower_lags_behind_a_narrow_heir(f: Forgery) -> None:
    f.drop_events("stall")
    f.fail(middle(_accepted(f, "narrow-heir", 0, "GETAT", "-latest.")), "LAGGING")


@breaks("overload-reads-promptly")
def read_waits_behind_writes(f: Forgery) -> None:
    f.drop_events("stall")
    for read in _accepted(f, "overload", 0, "GETAT", "-latest."):
        f.change(read, received=read.sent + 2.9)


@breaks("shed-writes-counted")
def shedding_is_not_counted(f: Forgery) -> None:
    for commit in f.during("flood", 0, "COMMIT"):
        if commit.error == "OVERLOADED":
            f.change(commit, received=commit.sent + 0.2)
    for request, info in f.real.timeline.infos:
        if "shed_writes" in info:
            f.change_info(request, shed_writes=0)


@breaks("failover-is-no-overload")
def backlog_of_a_failover_shed(f: Forgery) -> None:
    f.drop_events("stall")
    for lost in f.real.timeline.events("leader-lost"):
        for put in f.real.answered("PUT"):
            if lost.start < put.sent < lost.end:
                f.fail(put, "OVERLOADED")


@breaks("failover-is-no-overload")
def reads_among_a_failovers_writes_shed(f: Forgery) -> None:
    f.drop_events("stall")
    error = "LAGGING this node cannot read between the writes before and after this read"
    for lost in f.real.timeline.events("leader-lost"):
        for read in f.real.answered("GETAT"):
            if lost.start < read.sent < lost.end:
                f.fail(read, f"{error} (OVERLOADED); send it again")


@breaks("overload-renews-pins")
def renewal_shed(f: Forgery) -> None:
    renewal = _accepted(f, "overload", 0, "REPIN", "pin-keeper")[0]
    f.change(renewal, reply={"error": "OVERLOADED"}, received=renewal.sent + 0.1)


@breaks("overload-renews-pins")
def renewal_waits_behind_writes(f: Forgery) -> None:
    f.drop_events("stall")
    renewal = _accepted(f, "overload", 0, "REPIN", "pin-keeper")[0]
    f.change(renewal, received=renewal.sent + 2.9)


@breaks("overload-ends")
def shedding_goes_on(f: Forgery) -> None:
    f.drop_events("stall")
    relief = f.real.timeline.events("relief")[0]
    for commit in f.real.answered("COMMIT"):
        if relief.start < commit.sent < relief.end:
            f.fail(commit, "OVERLOADED")


@breaks("reads-fail-together")
def each_read_waits_in_turn(f: Forgery) -> None:
    f.drop_events("stall")
    backlogs = (c[1:] for c in f.real.connections if "operator" in c[0].connection)
    for number, read in enumerate(middle(b for b in backlogs if len(b) == BACKLOG), 1):
        f.change(read, reply={"error": "LAGGING"}, received=read.written + 0.15 * number)
