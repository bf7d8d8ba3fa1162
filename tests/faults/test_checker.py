"""Each check can fail: a small true history passes, and each lie added to it is caught."""

import pytest

from .findings import PROMISES
from .history import (
    LOST,
    MIB,
    RECEIPTS,
    SECOND,
    TIMEOUT,
    Audit,
    Balances,
    Call,
    Checkpoint,
    Count,
    Digest,
    Fault,
    Info,
    Listing,
    Mishap,
    Outage,
    Page,
    Pin,
    Read,
    Recorder,
    Recovered,
    Repin,
    Setup,
    SlowDisk,
    Space,
    Stall,
    Step,
    Stepdown,
    Unpin,
    Values,
    Versions,
    Write,
)
from .judge import judge, main

EPOCH = 1_800_000_000 * SECOND
OLD, NEW = 111, 222


def ts(seconds):
    return EPOCH + int(seconds * SECOND)


def call(sent, error="", *, takes=0.01, node="a", connection=None, message="", moved=0):
    start = int(sent * SECOND)
    done = start + int(takes * SECOND)
    return Call(node, connection or start, start, start, start, done, moved, error, message)


def too_old(sent, asked, oldest):
    return call(sent, "TOOOLD", message=f"{ts(asked)} is below {ts(oldest)}")


def write(request, token, ops, at=None, read_at=0):
    ops = [*ops, ("PUT", RECEIPTS + token, 0)]
    return Write(request, token, read_at, ops, 0 if at is None else ts(at))


def timed(event, deadline):
    return event._replace(deadline=ts(deadline), passed=(deadline + 3) * SECOND)


def get(request, when, at, value=None, version=None):
    rows = [("k", value, 0 if version is None else ts(version))]
    return Read(request, when, ts(at), rows)


def page(rows, next_key=None, *, reverse=False, limit=10):
    return Page(call(25), ts(25), ts(25), "a", "n", reverse, False, limit, next_key, rows)


def info(sent, horizon, *, node="a", leads=False, pin=0):
    return Info(call(sent, node=node), leads, 1, ts(sent), ts(horizon), 0, pin and ts(pin), 0, 0)


def infos(first, last, horizon, pin=0):
    """Ten a second, so that the clock cannot have stepped."""
    return [info(tenth / 10, horizon, pin=pin) for tenth in range(first * 10, last * 10 + 1)]


def count(sent, verb, value, error="", takes=0.01):
    return Count(call(sent, error, takes=takes), verb, "n", value)


def listing(sent, keys):
    return Listing(call(50), call(sent).sent, call(sent).done, "k", 0, keys)


def versions(sent, *found, limit=9):
    return Versions(call(sent), "k", limit, [(ts(at), value) for at, value in found])


def space(at, mebibytes):
    return Space(at * SECOND, ts(90), mebibytes * MIB)


def fault(kind, start, end, nodes=("a",)):
    start, end = int(start * SECOND), int(end * SECOND)
    return Fault(kind, list(nodes), start, start, end, end)


def leads(node, sent, epoch=1):
    return info(sent, 1, node=node, leads=True)._replace(epoch=epoch)


def failed_read(sent, error, when="LATEST", *, takes=3.5, **details):
    return Read(call(sent, error, takes=takes, **details), when, 0, [("k", None, 0)])


def failed_write(sent, error, *, takes=3.5, **details):
    return write(call(sent, error, takes=takes, **details), "w", [])


def step(verb, value, at, version=None, error=""):
    request = call(60, error, connection=7)
    return Step(request, verb, "own", value, ts(at), 0 if version is None else ts(version))


# k is OLD from 10 s, NEW from 20 s, and deleted at 30 s. j and m are written with it.
TRUTH = [
    write(call(10), "first", [("INSERT", k, OLD) for k in "jkm"], 10),
    write(call(20), "second", [("UPDATE", "k", NEW), ("CHECK", "k", ts(10))], 20),
    write(call(30), "third", [("DELETE", "k", None), ("DEL", "absent", None)], 30),
    write(call(90), "last", [], 90),
]
COMMITTED = {"first": 10, "second": 20, "third": 30, "last": 90}
J, K, M = ("j", OLD, ts(10)), ("k", NEW, ts(20)), ("m", OLD, ts(10))
PIN = Pin(call(21), ts(15), 20, 1, ts(15))
# The cause of the errors in cases that are about something else.
STALL = fault("stall-store", 35, 65, nodes=())
# k is 8 MiB from 40 s, and small again from 50 s.
LARGE = 8 * MIB << 32
GROWS_AND_SHRINKS = [
    write(call(40), "grow", [("PUT", "k", LARGE)], 40),
    write(call(50), "shrink", [("PUT", "k", 1)], 50),
]
MISSING = "tables/7 is missing"
NO_SUCCESSOR = Stepdown(call(41, "ERR", message="no live node named 'b' may lead"))


def record(directory, extra, committed):
    receipts = {**COMMITTED, **committed}
    rows = sorted((RECEIPTS + token, 0, ts(at)) for token, at in receipts.items() if at)
    audit = Page(call(99), ts(99), ts(99), RECEIPTS, "s", False, False, 99, None, rows)
    of_harness = (Fault, Recovered, SlowDisk, Outage, Mishap, Info, Space)
    files = {
        "harness": [Setup(["a", "b"], 2 * SECOND, SECOND // 2), audit, Audit(ts(99))],
        "writers": list(TRUTH),
    }
    for event in extra:
        in_audit = isinstance(event, Digest) and event.call.sent >= 99 * SECOND
        files["harness" if in_audit or isinstance(event, of_harness) else "writers"].append(event)
    for name, history in files.items():
        recorder = Recorder(directory, name)
        for event in history:
            recorder.add(event)
        recorder.close()


def case(name, promise, *extra, **committed):
    return pytest.param(promise, extra, committed, id=name)


# fmt: off
LIES = [
    case("acknowledged write is lost", "durability", last=None),
    case("nodes differ", "durability", Digest(call(99), 1, 3, "aa"), Digest(call(99), 1, 3, "bb")),
    case("stale value", "exact-reads", get(call(25), ts(25), 25, OLD, 10)),
    case("deleted key returns", "exact-reads", get(call(35), ts(35), 35, NEW, 20)),
    case("damaged bytes", "exact-reads", get(call(25), ts(25), 25, NEW + 1, 20)),
    case("wrong version", "exact-reads", get(call(25), ts(25), 25, NEW, 21)),
    case("another timestamp", "exact-reads", get(call(25), ts(15), 25, NEW, 20)),
    case("receipt from nowhere", "scans", ghost=50),
    case("key skipped", "scans", page([J, M])),
    case("key repeated", "scans", page([J, K, K, M])),
    case("next skips a key", "scans", page([J], "k")),
    case("next skips a key in reverse", "scans", page([M], "k", reverse=True)),
    case("row past next", "scans", page([J, K], "j")),
    case("ends early", "scans", page([J, K])),
    case("next stands still", "scans", page([], "a")),
    case("wrong direction", "scans", page([J, K, M], reverse=True)),
    case("over the limit", "scans", page([J, K, M], limit=2)),
    case("commit in the past", "timestamps", write(call(40), "w", [], 25), w=25),
    case("shared timestamp", "timestamps", write(call(29, takes=2), "w", [], 30), w=30),
    case("commit below a served read", "timestamps", get(call(15), ts(25), 25, NEW, 20)),
    case("stale LATEST", "latest", get(call(21), "LATEST", 19, OLD, 10)),
    case("LATEST goes back", "latest", STALL,
         write(call(40, "UNKNOWN"), "w", [], None),
         get(call(42), "LATEST", 42), get(call(43), "LATEST", 40), w=41),
    case("RECENT too stale", "recent", get(call(25.1), "RECENT", 19, OLD, 10)),
    case("RECENT goes back", "recent", get(call(22, connection=7), "RECENT", 22, NEW, 20),
         get(call(23, connection=7), "RECENT", 21, NEW, 20)),
    case("RECENT misses own write", "recent", write(call(40, connection=7), "w", [], 40),
         get(call(41, connection=7), "RECENT", 39), w=40),
    case("update of a deleted key", "conditions",
         write(call(40), "w", [("UPDATE", "k", 1)], 40), w=40),
    case("insert of a present key", "conditions",
         write(call(40), "w", [("INSERT", "j", 1)], 40), w=40),
    case("old version", "conditions", write(call(25), "w", [("CHECK", "k", ts(10))], 25), w=25),
    case("READAT misses a delete", "conditions",
         write(call(40), "w", [("PUT", "k", 1)], 40, read_at=ts(25)), w=40),
    case("refusal on an old state", "refusals",
         write(call(40, "CONFLICT"), "w", [("INSERT", "k", 1)])),
    case("refusal on a later state", "refusals",
         write(call(25, "CONFLICT"), "w", [("UPDATE", "k", 1)])),
    case("refusal on a discarded write", "refusals", STALL,
         write(call(39, "UNKNOWN", takes=2), "v", [("PUT", "k", 1)]),
         write(call(40, "CONFLICT"), "w", [("INSERT", "k", 1)])),
    case("NOLEADER but applied", "not-applied", STALL,
         write(call(40, "NOLEADER"), "w", []), w=41),
    case("applied twice", "tokens", write(call(40), "w", [], 40), write(call(45), "w", [], 45),
         w=45),
    case("copy is judged", "tokens", TRUTH[0]._replace(call=call(50, "CONFLICT"), ts=0)),
    case("commit past its deadline", "deadlines", timed(write(call(40), "w", [], 40), 39), w=40),
    case("LATE too soon", "deadlines", timed(write(call(25, "LATE"), "w", []), 35)),
    case("LATEST misses an overdue write", "deadlines", STALL,
         timed(write(call(40, "UNKNOWN"), "w", []), 41), get(call(45), "LATEST", 40), w=41),
    case("writes swap", "order", write(call(40, takes=2, connection=7), "v", [], 41),
         write(call(40, takes=2, connection=7), "w", [], 40), v=41, w=40),
    case("read overtakes a write", "order", step("PUT", 1, 60), step("GETAT", None, 60)),
    case("delete overtakes an insert", "order", step("INSERT", 1, 60),
         step("DELETE", None, 0, error="CONFLICT")),
    case("failed step applies", "order", STALL,
         step("PUT", 1, 0, error="OVERLOADED"),
         step("GETAT", 1, 60, 60)),
    case("served below the horizon", "too-old", info(24, 21), get(call(25), ts(20), 20, NEW, 20)),
    case("READAT below the horizon", "too-old", info(24, 21),
         write(call(25), "w", [], 25, read_at=ts(20)), w=25),
    case("refused at the horizon", "too-old", info(31, 20),
         Read(too_old(25, 20, 21), ts(20), 0, [])),
    case("LATEST too old", "too-old", Read(too_old(25, 20, 21), "LATEST", 0, [])),
    case("STEPDOWN finds damage", "errors", Stepdown(call(25, "CORRUPT"))),
    case("stale pin refused", "latest", info(31, 21), Pin(too_old(25, 5, 21), "LATEST", 9, 0, 0)),
    case("TOOOLD names nothing", "too-old", Read(call(25, "TOOOLD"), ts(20), 0, [])),
    case("horizon moves back", "horizon", info(24, 21), info(25, 20, node="b")),
    case("horizon within the retention", "horizon", info(24, 23)),
    case("pinned read refused", "pins", PIN, Read(too_old(25, 15, 21), ts(15), 0, [])),
    case("horizon passes a pin", "pins", PIN, info(24, 16)),
    case("one process's horizon moves back", "horizon",
         info(24, 21)._replace(call=call(24, connection=7)),
         info(23, 20)._replace(call=call(25, connection=7))),
    case("pin below an earlier horizon", "horizon", info(20, 16, node="b"), PIN),
    case("a step of the clock ages history", "horizon",
         info(31, 35)._replace(applied_ts=ts(40))),
    case("horizon stands still", "trailing", *infos(40, 44, 38)),
    case("horizon stays behind a newer pin", "trailing", *infos(40, 44, 38, pin=39)),
    case("horizon passes a renewed pin", "pins", PIN, Repin(call(30), 1, 20), info(45, 16)),
    case("live pin not renewed", "pins", PIN, Repin(call(30, "NOPIN"), 1, 20)),
    case("released pin renewed", "pins", PIN, Unpin(call(22), 1), Repin(call(23), 1, 20)),
    case("expired pin renewed", "pins", PIN, *infos(30, 60, 15, pin=15), Repin(call(91), 1, 20)),
    case("space never comes back", "space", info(93, 90), space(94, 60)),
    case("space comes back late", "space", info(93, 90), space(99, 60), space(100, 1)),
    case("HISTORY skips a version", "history", versions(35, (30, None), (10, OLD))),
    case("HISTORY is stale", "history", versions(35, (20, NEW), (10, OLD))),
    case("HISTORY has a wrong value", "history", versions(25, (20, OLD), (10, OLD))),
    case("HISTORY stops short", "history", info(31, 15), versions(25, (20, NEW))),
    case("HISTORY omits a recent delete", "history", info(91, 25), versions(35)),
    case("HISTORY passes the horizon", "history", info(24, 21), versions(25, (20, NEW), (10, OLD))),
    case("HISTORY is over its limit", "history", versions(25, (20, NEW), (10, OLD), limit=1)),
    case("checkpoint misses a write", "checkpoints", Checkpoint(call(25), 7),
         info(26, 1)._replace(checkpoint_id=8, checkpoint_ts=ts(19))),
    case("digests differ under load", "exact-reads", Digest(call(25), ts(25), 0, "aa"),
         Digest(call(26), ts(25), 0, "bb")),
    case("digest counts a row too many", "exact-reads", Digest(call(25), ts(25), 1, "aa")),
    case("stale MGET", "plain-reads", Values(call(25), ["j", "k"], [OLD, OLD])),
    case("torn MGET", "plain-reads", Values(call(9, takes=2), ["j", "k"], [None, OLD])),
    case("SCAN sees a later delete", "plain-reads", listing(25, [])),
    case("SCAN repeats a key", "plain-reads", listing(25, ["k", "k"])),
    case("increment lost", "counters", count(40, "INCR", 1), count(41, "GET", 0)),
    case("increments give one value", "counters", count(40, "INCR", 1, takes=2),
         count(41, "INCR", 1)),
    case("increment applied twice", "counters", STALL,
         count(40, "INCR", 0, "UNKNOWN"),
         count(41, "GET", 2)),
    case("refused increment applies", "counters", STALL,
         count(40, "INCR", 0, "NOLEADER"),
         count(41, "GET", 1)),
    case("nil EXEC applies", "counters", count(40, "EXEC", 0), count(41, "GET", 1)),
    case("half a transfer", "transactions", Balances(call(40), True, [-5, 0])),
    case("slow plain command", "answers", count(40, "GET", 0, takes=4.1)),
    case("cut-off follower serves", "cut-off", fault("cut-off-follower", 40, 48),
         get(call(46), "LATEST", 46)),
    case("stranded leader serves", "cut-off", fault("strand-leader", 40, 48),
         info(41, 1, leads=True), get(call(46), "LATEST", 46)),
    case("cut-off follower refuses slowly", "cut-off", fault("cut-off-follower", 40, 50),
         Read(call(46, "LAGGING", takes=3), "LATEST", 0, [])),
    case("leader not replaced", "failover",
         fault("cut-off-leader", 40, 53)._replace(effective=52 * SECOND),
         info(52, 1, node="b", leads=True)),
    case("slow answer", "answers", get(call(40, takes=4.1), "LATEST", 40)),
    case("no answer", "answers", Read(call(40, TIMEOUT, takes=15), "LATEST", 0, [])),
    case("connection dropped", "answers", Read(call(40, LOST), "LATEST", 0, [])),
    case("FUTURE of a past commit", "errors", Read(call(40, "FUTURE"), ts(30), 0, [])),
    case("CORRUPT", "errors", Read(call(40, "CORRUPT"), "LATEST", 0, [])),
    case("slow for its size", "answers", write(call(40, takes=8.1, moved=8 * MIB), "w", [], 40),
         w=40),
    case("slow to fail on a value that is small by now", "answers", *GROWS_AND_SHRINKS, STALL,
         failed_read(51, "UNAVAILABLE", takes=4.1), grow=40, shrink=50),
    case("slow to fail for its size", "answers", *GROWS_AND_SHRINKS, STALL,
         failed_read(51, "UNAVAILABLE", ts(45), takes=8.1), grow=40, shrink=50),
    case("slow on both sides of a short pause", "answers",
         Outage("a", 43 * SECOND, 44 * SECOND, False), get(call(40, takes=7), "LATEST", 40)),
    case("a pause and a stall at once", "answers", Outage("a", 40 * SECOND, 43 * SECOND, False),
         Stall(40 * SECOND, 43 * SECOND), get(call(40, takes=8), "LATEST", 40)),
    case("slow NOPIN", "answers", Repin(call(40, "NOPIN", takes=4.1), 1, 20)),
    case("slow STEPDOWN", "answers", fault("kill", 40, 41, "b"),
         Stepdown(call(41, "UNKNOWN", takes=31, message="'b' did not take over"))),
    case("CHECKPOINT hangs", "answers", Checkpoint(call(40, TIMEOUT, takes=20), 0)),
    *(case(f"{word} with no fault", "errors", failed_write(40, word, moved=MIB))
      for word in ("UNAVAILABLE", "LAGGING", "NOLEADER", "OVERLOADED", "UNKNOWN", "FULL")),
    *(case(f"{word} for a read", "errors", fault("fill-store", 40, 50), failed_read(41, word))
      for word in ("UNAVAILABLE", "NOLEADER", "OVERLOADED", "UNKNOWN", "FULL", "CONFLICT")),
    case("a filling node waits for a paused peer", "errors", fault("pause", 40, 45, "b"),
         Outage("a", 38 * SECOND, 39 * SECOND, True), failed_read(41, "UNAVAILABLE")),
    case("read trips over collection in a stall", "errors", STALL,
         failed_read(40, "UNAVAILABLE", message=MISSING)),
    case("an upload's file is swept in a stall", "errors", STALL,
         failed_write(40, "UNAVAILABLE", moved=MIB, message="cannot open .tmp/7: No such file")),
    case("read fails at once in a stall", "errors", STALL,
         failed_read(40, "UNAVAILABLE", takes=0.01)),
    case("read trips as its node wakes", "errors", fault("pause-follower-long", 40, 51),
         Outage("a", 40 * SECOND, 51 * SECOND, False), failed_read(41, "UNAVAILABLE", takes=10)),
    case("a read's table goes while it waits for the store", "errors", fault("lose-store", 40, 43),
         failed_read(40, "UNAVAILABLE", message=MISSING)),
    case("read trips at once as the store comes back", "errors", fault("lose-store", 40, 45),
         failed_read(45, "UNAVAILABLE", takes=0.01, message=MISSING)),
    case("write trips over collection in a partition", "errors", fault("split", 40, 45),
         failed_write(41, "UNKNOWN", message=MISSING)),
    case("read lags for a collected object", "errors", STALL,
         failed_read(41, "LAGGING", message=MISSING)),
    case("read trips as a new node wakes", "errors", fault("pause", 40, 45),
         Outage("a", 38 * SECOND, 39 * SECOND, True), failed_read(42, "UNAVAILABLE")),
    case("UNAVAILABLE in a partition", "errors", fault("split", 40, 45),
         failed_read(41, "UNAVAILABLE")),
    case("another node lost the store", "errors", fault("lose-store", 40, 45, "b"),
         failed_read(41, "UNAVAILABLE")),
    case("a paused peer fails a read", "errors", fault("pause", 40, 45, "b"),
         failed_read(41, "UNAVAILABLE")),
    case("a small write needs no room of its own", "errors", fault("fill-store", 40, 45),
         failed_write(41, "UNAVAILABLE")),
    case("error before the fault", "errors", STALL, failed_write(31, "UNKNOWN")),
    case("request is not held", "errors", STALL, failed_write(35.5, "NOLEADER", takes=0.5)),
    case("error long after the fault", "errors", STALL, failed_write(66, "UNKNOWN")),
    case("error after recovery", "errors", STALL, Recovered(65 * SECOND),
         failed_write(63, "UNKNOWN")),
    case("another follower was paused", "errors", leads("a", 39), fault("pause", 40, 50, "b"),
         failed_write(41, "UNKNOWN")),
    case("another follower was cut off", "errors", leads("a", 39), fault("split", 40, 50, "b"),
         failed_read(41, "LAGGING")),
    case("the paused leader had been replaced", "errors", leads("b", 39), leads("a", 41, epoch=2),
         fault("pause-leader-long", 40, 48, "b"), failed_write(40, "UNKNOWN")),
    case("RECENT fails in a partition", "errors", fault("split", 40, 50),
         failed_read(46, "LAGGING", "RECENT")),
    case("the past fails without a leader", "errors", STALL, info(34, 1),
         failed_read(46, "LAGGING", ts(33))),
    case("INFO fails", "errors", STALL, info(46, 1)._replace(call=call(46, "LAGGING"))),
    case("a full store fails a read", "errors", fault("fill-once", 40, 48),
         failed_read(41, "LAGGING")),
    *(case(f"{word} where FULL is due", "errors", fault("fill-once", 40, 48),
           failed_write(41, word, moved=MIB)) for word in ("UNKNOWN", "UNAVAILABLE")),
    case("a full store refuses UNPIN", "errors", fault("fill-once", 40, 48),
         Unpin(call(41, "FULL"), 1)),
    case("a full store refuses a delete", "errors", fault("fill-once", 59, 65),
         step("DELETE", None, 0, error="FULL")),
    case("FULL in a stall", "errors", STALL, failed_write(40, "FULL")),
    case("FULL once there is room", "errors", fault("fill-store", 40, 45), Recovered(45 * SECOND),
         failed_write(46.5, "FULL", takes=0.01)),
    case("STEPDOWN refused for no reason", "errors", fault("stepdown", 41, 42), NO_SUCCESSOR),
    case("MGET too old", "errors", Values(too_old(25, 20, 21), ["k"], [])),
    case("DIGEST refused at the horizon", "too-old", info(31, 20),
         Digest(too_old(25, 20, 21), 0, 0, "")),
    case("FULL but applied", "not-applied", fault("fill-store", 40, 45), failed_write(41, "FULL"),
         w=42),
    case("stuck", "recovery", Mishap("recovery", 1, "a does not serve")),
    case("crash", "alive", Mishap("alive", 1, "a exited")),
]
TRUTHS = [
    case("nothing more", None),
    case("LATE after its deadline", None, timed(write(call(25, "LATE"), "w", []), 24)),
    case("LATEST misses a write that is not yet overdue", None, STALL,
         timed(write(call(40, "UNKNOWN"), "w", []), 41), get(call(43), "LATEST", 40), w=41),
    case("reads at a commit", None, get(call(25), ts(20), 20, NEW, 20),
         get(call(26), ts(19), 19, OLD, 10), get(call(35), "LATEST", 35)),
    case("pages", None, page([J, K, M]), page([J], "jz"), page([], "b"),
         page([M, K], "k", reverse=True)),
    case("RECENT a little stale", None, get(call(24), "RECENT", 19, OLD, 10)),
    case("write in doubt commits late", None, STALL,
         write(call(40, "UNKNOWN"), "w", [("PUT", "k", 1)]),
         get(call(45), "LATEST", 45), get(call(55), "LATEST", 55, 1, 50), w=50),
    case("refusal races a delete", None,
         write(call(29, "CONFLICT", takes=2), "w", [("UPDATE", "k", 1)])),
    case("copy gets the first timestamp", None, TRUTH[0]._replace(call=call(50))),
    case("pipeline", None, STALL,
         step("DELETE", None, 0, error="CONFLICT"), step("INSERT", 1, 60),
         step("GETAT", 1, 61, 60), step("PUT", 2, 0, error="UNKNOWN"), step("GETAT", 2, 63, 62)),
    case("refused once unpinned", None, PIN, Unpin(call(22), 1), info(31, 21),
         Read(too_old(25, 15, 21), ts(15), 0, [])),
    case("pin loses a race with the horizon", None, Pin(too_old(25, 20, 21), "RECENT", 9, 0, 0)),
    case("horizon held by a pin", None, *infos(40, 44, 38, pin=38)),
    case("horizon held after a step", None, *infos(40, 40, 38), *infos(50, 52, 38)),
    case("pin renewed, and then expired", None, PIN, Repin(call(30), 1, 20),
         Repin(call(49, "NOPIN"), 1, 20)),
    case("pin outlasts a stopped clock", None, PIN, Repin(call(91), 1, 20)),
    case("space comes back", None, info(93, 90), space(91, 60), space(95, 60), space(96, 1)),
    case("histories", None, info(31, 21), info(91, 40), versions(25, (20, NEW)), versions(50),
         versions(15, (10, OLD)), versions(30.5, (30, None), limit=1)),
    case("checkpoint and digests", None, Checkpoint(call(25, takes=9), 7),
         info(26, 1)._replace(checkpoint_id=6, checkpoint_ts=ts(19)),
         info(35, 1)._replace(checkpoint_id=7, checkpoint_ts=ts(20)),
         Digest(call(25), ts(25), 0, "aa"), Digest(call(26), ts(25), 0, "aa")),
    case("plain reads", None, Values(call(9, takes=2), ["j", "k"], [OLD, OLD]),
         listing(25, ["k"]), listing(35, []), Balances(call(40), True, [-5, 5])),
    case("increments", None, STALL,
         count(40, "INCR", 3, takes=3), count(41, "EXEC", 1),
         count(41.5, "EXEC", 0), count(42, "INCR", 0, "UNKNOWN"), count(44, "GET", 3)),
    case("slow while paused", None, Outage("a", 40 * SECOND, 47 * SECOND, False),
         get(call(40, takes=8), "LATEST", 40)),
    case("slow while the client stalled", None, get(call(40, takes=4.5), "LATEST", 40),
         Stall(43 * SECOND, 44 * SECOND)),
    case("dead connection to a cut-off follower", None, fault("cut-off-follower", 40, 48),
         Outage("a", 38 * SECOND, 39 * SECOND, True),
         Read(call(46, LOST)._replace(opened=37 * SECOND), "LATEST", 0, [])),
    case("slow with a large value", None, write(call(40, takes=7.9, moved=8 * MIB), "w", [], 40),
         w=40),
    case("slow to fail on a large value", None, *GROWS_AND_SHRINKS, STALL,
         failed_read(41, "UNAVAILABLE", takes=7.9),
         failed_read(51, "UNAVAILABLE", ts(45), takes=7.9), grow=40, shrink=50),
    case("errors of a stall", None, STALL, failed_read(40, "UNAVAILABLE"),
         failed_read(41, "LAGGING", takes=0.01), failed_read(42, "LAGGING", "RECENT"),
         failed_write(43, "UNKNOWN"), failed_write(65, "NOLEADER")),
    case("errors of a full store", None, fault("fill-store", 40, 45),
         failed_write(40, "FULL", takes=0.01), failed_write(41, "UNAVAILABLE", moved=4096)),
    case("FULL", None, fault("fill-once", 40, 48), failed_write(41, "FULL", takes=0.01)),
    case("errors of a slow disk", None, SlowDisk(40 * SECOND, 44 * SECOND),
         failed_write(40, "UNKNOWN")),
    case("paused in the middle of a fetch", None, fault("pause-follower-long", 40, 51),
         Outage("a", 40 * SECOND, 51 * SECOND, False),
         failed_read(39.9, "UNAVAILABLE", takes=11.2)),
    case("the leader is cut off", None, leads("b", 39), fault("split", 40, 43, "b"),
         failed_write(40, "UNKNOWN")),
    case("TCP is slow to notice the end of a cut", None, fault("lose-store", 40, 44),
         Recovered(45 * SECOND), failed_read(46, "UNAVAILABLE")),
    case("error that the client was slow to read", None, STALL, Recovered(65 * SECOND),
         Stall(65 * SECOND, 67 * SECOND), failed_write(62, "UNKNOWN", takes=5)),
    case("STEPDOWN to a node that is down", None, fault("kill", 40, 42, "b"), NO_SUCCESSOR),
    case("dropped by a kill", None, Outage("a", 40 * SECOND, 41 * SECOND, True),
         Read(call(40, LOST), "LATEST", 0, [])),
]
# fmt: on


@pytest.mark.parametrize(("promise", "extra", "committed"), LIES + TRUTHS)
def test_only_the_broken_promise_is_reported(tmp_path, promise, extra, committed):
    record(tmp_path, extra, committed)
    findings = judge(tmp_path)
    assert set(findings.broken) == {promise} - {None}, findings.examples


def test_every_promise_has_a_lie():
    assert {lie.values[0] for lie in LIES} == set(PROMISES)


def test_a_history_that_shows_too_little_is_void(tmp_path, capsys):
    record(tmp_path, [], {})
    assert main(tmp_path) == 2
    assert "only 0 pickups" in capsys.readouterr().out
