"""Broken promises about reads and the horizon."""

from collections.abc import Callable
from itertools import pairwise
from typing import Any

from audit.checker.reads import cursor_of
from audit.record import Request
from audit.tampers.forgery import Forgery, breaks, middle


@breaks("exact-points")
def stale_value(f: Forgery) -> None:
    read = f.read("GETAT", "at", lambda read: read.request.reply[1][0][1])
    ts, (row, *rest) = read.request.reply
    older = f.real.ledger.get(read.request.args[2], row[1] - 1)
    f.change(read.request, reply=[ts, [list(older), *rest]])


@breaks("exact-timestamp")
def read_moved_up_to_the_horizon(f: Forgery) -> None:
    read = f.read("GETAT", "at", lambda read: not read.dated)
    f.rewind(read, read.request.reply[0] + 1)


def _edit_page(f: Forgery, edit: Callable[[list[Any]], list[Any]]) -> None:
    page = f.read("RANGE", "at", lambda read: 1 < len(read.request.reply[2]) < 50).request
    f.change(page, reply=[*page.reply[:2], edit(page.reply[2])])


@breaks("exact-pages")
def skipped_key(f: Forgery) -> None:
    _edit_page(f, lambda rows: rows[:-1])


@breaks("exact-pages")
def repeated_key(f: Forgery) -> None:
    _edit_page(f, lambda rows: [rows[0], *rows])


@breaks("exact-pages")
def scan_that_ends_early(f: Forgery) -> None:
    pages = (pair for scan in f.real.scans for pair in pairwise(read.request for read, _ in scan))
    page = middle(
        page
        for page, following in pages
        if page.reply[1] == cursor_of(following.args)
        and following.reply[2]
        and "-scan." in page.connection
    )
    f.change(page, reply=[page.reply[0], None, page.reply[2]])


@breaks("scans-across-pickups", "scans-across-nodes")
def key_skipped_on_resuming(f: Forgery) -> None:
    for read, ts in (page for scan in f.real.scans for page in scan[1:]):
        f.change(read.request, reply=[ts, read.request.reply[1], read.request.reply[2][1:]])


@breaks("cursor-scans")
def key_repeated_by_scan(f: Forgery) -> None:
    page = middle(r for r in f.real.answered("SCAN") if r.reply[0] == "0" and r.reply[1])
    f.change(page, reply=["0", [*page.reply[1], page.reply[1][-1]]])


@breaks("digests")
def node_with_its_own_digest(f: Forgery) -> None:
    for request in f.real.answered("DIGEST"):
        f.change(request, reply=[*request.reply[:2], request.reply[2] + request.node])


@breaks("history")
def gap_in_history(f: Forgery) -> None:
    request = middle(r for r in f.real.answered("HISTORY") if len(r.reply) > 3 and r.reply[1][1])
    f.change(request, reply=[request.reply[0], *request.reply[2:]])


@breaks("latest")
def latest_misses_one_write(f: Forgery) -> None:
    read = f.read("GETAT", "LATEST")
    f.rewind(read, f.real.order.acknowledged.before(read.request.sent) - 1)


@breaks("recent")
def recent_six_seconds_stale(f: Forgery) -> None:
    acknowledged = f.real.order.acknowledged
    read = f.read("GETAT", "RECENT", lambda read: acknowledged.before(read.request.sent - 6))
    f.rewind(read, acknowledged.before(read.request.sent - 6) - 1)


@breaks("returning-node")
def answers_from_an_old_cache(f: Forgery) -> None:
    for read, _ in f.real.served("GETAT"):
        if read.fresh and read.request.sent < f.real.timeline.life(read.request)[1] + 3:
            f.rewind(read, f.real.ledger.timestamps[0])


@breaks("connection-order")
def recent_misses_own_write(f: Forgery) -> None:
    read = f.read("GETAT", "RECENT", lambda read: f.real.order.earlier[read.request])
    f.rewind(read, f.real.order.earlier[read.request] - 1)


@breaks("connection-order")
def read_sees_a_later_write(f: Forgery) -> None:
    later = f.real.order.later
    read = f.read("GETAT", "LATEST", lambda read: later[read.request] in f.real.ledger.commits)
    f.rewind(read, later[read.request])


@breaks("plain-reads")
def stale_get(f: Forgery) -> None:
    def superseded(request: Request) -> str | None:
        ledger, key = f.real.ledger, request.args[1]
        return ledger.get(key, ledger.get(key, f.real.order.first(request))[1] - 1)[0]

    request = f.read("GET", "LATEST", lambda read: superseded(read.request)).request
    f.change(request, reply=superseded(request))


@breaks("checkpoint-covers")
def old_checkpoint(f: Forgery) -> None:
    f.change(f.real.answered("CHECKPOINT")[-1], reply=f.real.timeline.infos[0][1]["checkpoint_id"])


@breaks("damaged-store")
def damage_reported_as_something_else(f: Forgery) -> None:
    (damage,) = f.real.timeline.events("damage")
    f.fail(middle(r.request for r in f.real.reads if r.request.sent > damage.at), "TOOOLD")


@breaks("too-old")
def guess_below_the_horizon(f: Forgery) -> None:
    for read in f.real.reads:
        if read.name == "GETAT" and read.when == "at" and read.request.error == "TOOOLD":
            f.rewind(read, read.asked or 0)


@breaks("horizon-rises")
def horizon_moves_back(f: Forgery) -> None:
    pairs = (
        pair for c in f.real.connections if "health" in c[0].connection for pair in pairwise(c)
    )
    first, second = middle(
        pair for pair in pairs if all(r.args[0] == "INFO" and not r.error for r in pair)
    )
    f.change_info(second, horizon_ts=dict(first.reply)["horizon_ts"] - 1)


@breaks("retention")
def young_timestamp_refused(f: Forgery) -> None:
    read = f.read(
        "GETAT", "at", lambda r: not r.dated and f.real.young(r.ts or 0, r.request.received + 0.5)
    )
    f.fail(read.request, "TOOOLD")


@breaks("pins-hold")
def pinned_scan_refused(f: Forgery) -> None:
    read = f.read("RANGE", "at", lambda read: "long-scan" in read.request.connection)
    f.fail(read.request, "TOOOLD")


@breaks("pins-last")
def pins_forgotten(f: Forgery) -> None:
    for request in f.real.answered("PINS"):
        f.change(request, reply=[])


@breaks("horizon-keeps-up")
def horizon_stuck(f: Forgery) -> None:
    f.drop_events("stall")
    f.change_events("idle", info={"pins": 0, "applied_ts": 10**7, "horizon_ts": 5 * 10**6})


@breaks("future")
def answer_from_years_ahead(f: Forgery) -> None:
    read = middle(read for read in f.real.reads if read.request.error == "FUTURE")
    f.rewind(read, read.asked or 0)


@breaks("lag-is-honest")
def node_is_further_behind_than_it_says(f: Forgery) -> None:
    for request, info in f.real.timeline.infos:
        f.change_info(request, applied_ts=info["applied_ts"] - 10**6)
