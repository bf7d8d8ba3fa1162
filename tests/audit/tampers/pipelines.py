"""Broken promises about pipelines."""

from itertools import pairwise

from audit.checker.checks.pipelines import first_row, overtaken, unread
from audit.record import Request
from audit.tampers.forgery import Forgery, breaks, middle


@breaks("overtaken-reads", "plain-reads")
def read_shows_the_write_that_overtook_it(f: Forgery) -> None:
    pairs = overtaken(f.real)
    read, write = middle((r, w) for r, w in pairs if r.args[0] == "MGET" and len(w.args) > 2)
    f.change(read, reply=[write.args[2], *read.reply[1:]])


@breaks("replies-in-order")
def reply_passes_a_slow_read(f: Forgery) -> None:
    pairs = (pair for requests in f.real.connections for pair in pairwise(requests))
    read, echo = middle(
        (a, b)
        for a, b in pairs
        if (a.args[0], b.args[0]) == ("SCAN", "ECHO") and not a.error and not b.error
    )
    f.change(read, reply=echo.reply)
    f.change(echo, reply=read.reply)


def _unread_get(f: Forgery) -> Request:
    requests = (request for requests in unread(f.real) for request in requests)
    return middle(r for r in requests if r.args[0] == "GET" and first_row(r) and r.reply)


@breaks("unread-replies")
def held_read_starts_again_at_the_present(f: Forgery) -> None:
    read = _unread_get(f)
    f.change(read, reply=str(int(read.reply) + 1))


@breaks("unread-replies")
def held_read_is_too_old(f: Forgery) -> None:
    f.fail(_unread_get(f), "TOOOLD")
