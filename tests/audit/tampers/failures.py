"""Broken promises about failures and the tools."""

from operator import attrgetter
from typing import Any

from audit import keys
from audit.checker.reads import Read
from audit.record import CLOSED, Request
from audit.tampers.forgery import Forgery, breaks, middle


@breaks("no-crash")
def crash(f: Forgery) -> None:
    f.add_event(kind="exit", at=0, node="n0", code=-11, signal=None, signalled=0)


def delay_a_reply(f: Forgery, seconds: float = 4.5) -> Request:
    """Makes it take that long, on a quiet machine."""
    f.drop_events("stall")
    timeline = f.real.timeline

    def unpaused(read: Read) -> bool:
        request = read.request
        return not timeline.faults(
            ["pause"], request.node, request.sent, request.received + seconds
        )

    request = f.read("GET", "LATEST", unpaused).request
    f.change(request, received=timeline.turn[request] + seconds)
    return request


@breaks("answers-in-time")
def late_reply(f: Forgery) -> None:
    delay_a_reply(f)


@breaks("connections-stay-open")
def connection_dropped(f: Forgery) -> None:
    f.fail(f.real.connections[0][-1], CLOSED)
    f.drop_events("exit")


@breaks("error-words")
def corrupt_from_a_sound_store(f: Forgery) -> None:
    f.fail(f.read("GETAT", "LATEST").request, "CORRUPT")


@breaks("never-trips")
def read_of_a_swept_table(f: Forgery) -> None:
    def calm(request: Request) -> bool:
        faults = f.real.timeline.faults(
            ["outage", "store-lost"], request.node, request.sent - 5, request.received
        )
        return not faults and request.received - request.sent < 1

    read = f.read("RANGE", "at", lambda r: "scan" in r.request.connection and calm(r.request))
    f.fail(read.request, "UNAVAILABLE")


@breaks("past-reads-go-on")
def cut_off_follower_refuses_the_past(f: Forgery) -> None:
    for request in f.during("follower-cut", 0, "GETAT"):
        f.fail(request, "LAGGING")


@breaks("paused-writes-refused")
def woken_node_applies_a_write(f: Forgery) -> None:
    for request in f.real.requests:
        if request.args[0] == "PUT" and request.received - request.sent > 5:
            f.change(request, reply=1)


@breaks("drains")
def drain_drops_requests(f: Forgery) -> None:
    signals = [x.signalled for x in f.real.timeline.events("exit") if x.signal == "SIGTERM"]
    for request in f.real.answered("PUT"):
        if any(request.written < signalled < request.received for signalled in signals):
            f.fail(request, CLOSED)


@breaks("never-leads")
def barred_node_leads(f: Forgery) -> None:
    (barred,) = f.real.timeline.events("never-lead")
    f.change_info(middle(f.real.timeline.infos)[0], leader=barred.node)


@breaks("one-leader-an-epoch")
def two_leaders(f: Forgery) -> None:
    request, info = middle(pair for pair in f.real.timeline.infos if pair[1]["role"] == "leader")
    other = middle(r for r, _ in f.real.timeline.infos if r.node != request.node)
    f.change_info(other, role="leader", epoch=info["epoch"])


@breaks("failover")
def slow_failover(f: Forgery) -> None:
    f.drop_events("stall")
    start = f.real.timeline.events("leader-lost")[0].start
    for request in f.real.requests:
        if start < request.sent and request.received < start + 3:
            f.change(request, received=start + 3)


@breaks("held-through-failover")
def refused_during_failover(f: Forgery) -> None:
    f.drop_events("stall")
    lost = f.real.timeline.events("leader-lost")[0]
    puts = (r for r in f.real.answered("PUT") if r.node != lost.node)
    f.fail(middle(put for put in puts if lost.start < put.sent < lost.end), "NOLEADER")


@breaks("unreachable-leader-replaced")
def unreachable_leader_stays(f: Forgery) -> None:
    f.drop_events("stall")
    f.change_events(
        "leader-unreachable", start=f.real.timeline.events("leader-unreachable")[0].start - 11
    )


@breaks("minority-keeps-leader")
def cut_off_follower_takes_the_lead(f: Forgery) -> None:
    f.drop_events("stall")
    info = middle(request for request in f.during("follower-cut", 0, "INFO") if not request.error)
    f.change_info(info, role="leader", leader=info.node, epoch=10**6)


@breaks("cut-off-refuses-latest")
def cut_off_follower_answers_latest(f: Forgery) -> None:
    f.change(f.during("follower-cut", 5, "GETAT", "LATEST")[-1], reply=[1, []])


@breaks("cut-off-refuses-latest")
def late_refusal(f: Forgery) -> None:
    f.drop_events("stall")
    request = min(f.during("follower-cut", 5, "GETAT", "LATEST"), key=lambda r: r.received)
    f.change(request, received=request.received + 1)


@breaks("cut-off-refuses-writes")
def cut_off_follower_judges_a_write(f: Forgery) -> None:
    for request in f.during("follower-cut", 0, "PUT"):
        f.fail(request, "CONFLICT")


@breaks("cut-off-serves-recent")
def cut_off_follower_refuses_recent(f: Forgery) -> None:
    f.drop_events("stall")
    f.fail(f.during("follower-cut", 5, "GETAT", "RECENT")[-1], "LAGGING")


@breaks("marooned-refuses")
def marooned_follower_answers_recent(f: Forgery) -> None:
    f.change(f.during("follower-marooned", 5, "GETAT", "RECENT")[-1], reply=[1, []])


@breaks("leaderless-refuses")
def recent_with_no_leader(f: Forgery) -> None:
    f.change(f.during("store-stopped", 6, "GETAT", "RECENT")[-1], reply=[1, []])


@breaks("stopped-store-refuses-writes")
def write_acknowledged_with_no_store(f: Forgery) -> None:
    for request in f.during("store-stopped", 0, "PUT"):
        f.change(request, reply=1)


@breaks("cut-off-refuses-writes", "stopped-store-refuses-writes")
def plain_put_gets_lagging(f: Forgery) -> None:
    for request in f.during("follower-cut", 0, "PUT") + f.during("store-stopped", 0, "PUT"):
        f.fail(request, "LAGGING")


@breaks("stopped-store-refuses-writes")
def small_blind_put_gets_unavailable(f: Forgery) -> None:
    for request in f.during("store-stopped", 0, "PUT"):
        if len(request.args) == 3:
            f.fail(request, "UNAVAILABLE")


@breaks("stopped-store-refuses-writes")
def getdel_deletes_with_no_store(f: Forgery) -> None:
    first = min(f.during("store-stopped", 0, "GETAT", "LATEST"), key=attrgetter("sent"))
    f.change(first, args=["GETDEL", first.args[2]], reply="a value")


@breaks("stopped-store-refuses-writes")
def getdel_finds_nothing_after_the_lease(f: Forgery) -> None:
    late = f.during("store-stopped", f.real.settings.lease, "GETAT", "LATEST")[-1]
    f.change(late, args=["GETDEL", late.args[2]], reply=None)


def _changed_events(name: str, check: str, kind: str, /, **fields: Any) -> None:
    def tamper(f: Forgery) -> None:
        f.drop_events("stall")
        f.change_events(kind, **fields)

    tamper.__name__ = name
    breaks(check)(tamper)


_changed_events("always_ready", "readiness", "readyz", status=200)
_changed_events("node_stays_down", "recovers", "recovery", stuck=["n0"])
_changed_events("early_ok", "steps-down", "stepdown", infos=[{"role": "leader", "epoch": 0}])
_changed_events("limit_ignored", "limits", "example", got="accepted")
_changed_events("pin_lives_on", "pins-expire", "example", got="accepted")
_changed_events("damage_missed", "verify", "example", got=0)
_changed_events("bad_watch_ignored", "bad-watch", "example", got=["ERR", ["OK"], "v"])
_changed_events("any_cluster_taken", "backup-owners", "example", got=0)
_changed_events("export_of_one_row", "exports", "export", rows=[[keys.row(0), "", 1]])
_changed_events("import_lost", "imports", "import", found=[])
_changed_events("restore_differs", "backups", "restore", digest=[0, ""])
_changed_events("recorder_died", "recording-finished", "finished", kind="")
