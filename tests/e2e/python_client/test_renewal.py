"""The thread that keeps a snapshot's pin."""

import threading
import time

import pytest
import varve
from harness import wait_until
from stand_in import stand_in


def test_a_renewal_leaves_a_silent_node_however_long_the_timeout_is():
    ended = threading.Event()

    def hold_renewals(words):
        if words[0] == b"PIN":
            return b"*2\r\n:7\r\n:1"
        ended.wait()
        return b"+OK"

    with stand_in("a") as silent, stand_in("b") as other:
        silent.script, other.script = hold_renewals, lambda _: b"+OK"
        nodes = [silent.address, other.address]
        with varve.connect(nodes, timeout=3600) as db, db.snapshot(pin_seconds=6):
            try:
                wait_until(lambda: other.copies, "a renewal at the other node")
            finally:
                ended.set()


def test_a_pin_that_lapsed_before_its_reply_came_is_replaced():
    def answer(words):
        if len(node.copies) == 1:
            time.sleep(1)
        return b"*2\r\n:7\r\n:1" if words[0] == b"PIN" else b"-NOPIN it has lapsed"

    with stand_in() as node:
        node.script = answer
        with varve.connect(node.address) as db, db.snapshot(pin_seconds=1):
            wait_until(lambda: sum(copy[0] == b"PIN" for copy in node.copies) > 1, "another pin")


def test_a_repin_that_was_applied_is_not_refused_with_its_renewal():
    replies = [None, b"+OK", b"-CORRUPT it is"]
    with stand_in() as node:
        node.script = lambda _: replies.pop(0)
        with varve.connect(node.address) as db, pytest.raises(varve.UnknownOutcomeError):
            db.repin(7, 1)
