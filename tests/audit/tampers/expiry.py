"""Broken promises about keys that expire."""

from audit.checker.checks.expiry import answers
from audit.tampers.forgery import Forgery, breaks, middle


@breaks("expires-exactly")
def key_outlives_its_end(f: Forgery) -> None:
    read, terms = middle(pair for pair in answers(f.real, "GETAT") if not pair[0].reply[1][0][1])
    f.change(read, reply=[terms[-1].end, [["stale", terms[-1].version]]])


@breaks("expires-exactly")
def scan_drops_a_key_early(f: Forgery) -> None:
    read, _ = middle(pair for pair in answers(f.real, "RANGE") if pair[0].reply[2])
    f.change(read, reply=[read.reply[0], None, []])


@breaks("expired-is-absent")
def expired_key_is_updated(f: Forgery) -> None:
    write, _ = middle(answers(f.real, "INSERT"))
    f.change(write, args=["UPDATE", *write.args[1:]])
