"""The Python client in a parent and a forked child at once."""

import contextlib
import socket
import ssl
import threading
import time

import pytest
import varve
from forks import FORK, child
from harness import PATIENCE, wait_until
from varve import ops
from varve._sharers import Sharers


@pytest.fixture
def db(shared_cluster):
    with varve.connect(shared_cluster.nodes[0].address) as client:
        yield client


def pinned(db):
    return [pin.ts for pin in db.pins()]


def test_both_finish_a_scan_that_had_begun(db, key):
    keys = [key + b"%04d" % number for number in range(2000)]
    db.commit(ops.put(name, "") for name in keys)
    with db.snapshot() as snapshot:
        rows = snapshot.scan(key, page_rows=20)
        assert next(rows).key == keys[0]

        def finish():
            assert [row.key for row in rows] == keys[1:]

        with child(finish):
            finish()


def test_a_child_that_closes_a_snapshot_leaves_its_parents_pin(db, key):
    with db.snapshot() as snapshot:

        def use_and_close():
            with snapshot:
                snapshot.get(key)

        with child(use_and_close):
            pass
        assert pinned(db).count(snapshot.ts) == 1


def test_a_child_keeps_a_snapshot_that_its_parent_has_closed(db, key):
    snapshot = db.snapshot(pin_seconds=3600)
    closed = FORK.Event()

    def seconds_left():
        [seconds] = [pin.seconds_left for pin in db.pins() if pin.ts == snapshot.ts]
        return seconds

    def go_on():
        closed.wait()
        assert seconds_left() <= 60, "with no child to renew it, the pin must soon expire"
        snapshot.get(key)
        wait_until(lambda: seconds_left() > 60, "the child's renewal", PATIENCE / 2)

    with child(go_on):
        snapshot.close()
        closed.set()


def test_a_pin_goes_with_its_snapshot_if_the_children_have_ended(db):
    with db.snapshot() as snapshot, child(lambda: None):
        pass
    assert snapshot.ts not in pinned(db)


def test_a_pin_goes_when_the_last_child_ends(db):
    closed = FORK.Event()
    snapshot = db.snapshot()
    with child(closed.wait):
        snapshot.close()
        assert snapshot.ts in pinned(db)
        closed.set()
    wait_until(lambda: snapshot.ts not in pinned(db), "the pin to go", PATIENCE / 2)


def test_a_pin_goes_with_the_last_child_though_the_parent_has_closed_its_client(db, shared_cluster):
    closed = FORK.Event()
    client = varve.connect(shared_cluster.nodes[0].address)
    snapshot = client.snapshot()
    with child(closed.wait):
        snapshot.close()
        client.close()
        closed.set()
    wait_until(lambda: snapshot.ts not in pinned(db), "the pin to go", PATIENCE / 2)


def test_a_child_that_comes_after_the_pin_has_gone_takes_its_own(db, key):
    gone = FORK.Event()

    def come_late():
        gone.wait()
        with snapshot:
            snapshot.get(key)
            wait_until(lambda: snapshot.ts in pinned(db), "the child's pin", PATIENCE / 2)
        wait_until(lambda: snapshot.ts not in pinned(db), "its end", PATIENCE / 2)

    snapshot = db.snapshot(pin_seconds=3600)
    [pin] = [pin for pin in db.pins() if pin.ts == snapshot.ts]
    with child(come_late):
        snapshot.close()
        db.unpin(pin.id)  # As if its minute had passed.
        gone.set()


def test_a_child_renews_the_pin_within_a_page_of_a_scan(db, key):
    db.commit(ops.put(key + b"%04d" % number, "") for number in range(2000))
    snapshot = db.snapshot(pin_seconds=3600)
    rows = snapshot.scan(key)
    next(rows)
    closed = FORK.Event()

    def renewed():
        return any(pin.ts == snapshot.ts and pin.seconds_left > 60 for pin in db.pins())

    def take_a_row():
        closed.wait()
        next(rows)
        wait_until(renewed, "the child's renewal", PATIENCE / 2)

    with child(take_a_row):
        snapshot.close()
        closed.set()


def test_threads_that_fork_at_once_agree_on_who_shares_a_pin(monkeypatch):
    sharers, children = Sharers(), []

    def fork_meanwhile():
        monkeypatch.undo()
        children.append(FORK.Process(target=FORK.Event().wait))
        children[0].start()
        return socket.socketpair()

    monkeypatch.setattr("varve._sharers._unshared", {sharers})
    monkeypatch.setattr(socket, "socketpair", fork_meanwhile)
    Sharers.prepare_for_fork()
    sharers.leave()
    left = sharers.all_left(0)
    children[0].kill()
    assert not left
    assert sharers.all_left(PATIENCE)


def pin_of(db, snapshot):
    return next((pin for pin in db.pins() if pin.ts == snapshot.ts), None)


def test_a_pin_goes_with_a_child_that_outlasts_its_lingering(db, key, monkeypatch):
    waits, all_left = [], Sharers.all_left

    def briefly(sharers, seconds):
        left = all_left(sharers, min(seconds, 0.1))
        waits.append(seconds)
        return left

    monkeypatch.setattr(Sharers, "all_left", briefly)
    done = FORK.Event()
    snapshot = db.snapshot(db.put(key, ""), pin_seconds=3600)
    with child(done.wait):
        snapshot.close()
        db.repin(pin_of(db, snapshot).id, 3600)  # As a child that reads it does.
        wait_until(lambda: any(waits))
        done.set()
    wait_until(lambda: not pin_of(db, snapshot), "the pin to go")


def test_a_pin_that_has_been_replaced_is_shared_too(db, key, monkeypatch):
    done = FORK.Event()
    snapshot = db.snapshot(db.put(key, ""))
    [renewal] = snapshot._renewals
    monkeypatch.setattr(renewal._surely_alive, "over", lambda: True)
    db.unpin(renewal.pin.id)  # As if it had lapsed.
    renewal._renew()
    with child(done.wait):
        snapshot.close()
        assert pin_of(db, snapshot)
        done.set()


def test_a_child_does_not_undo_an_operators_unpin(db, key, caplog):
    seen = FORK.Event()

    def come_late():
        seen.wait()
        snapshot.get(key)
        wait_until(lambda: "lost its pin" in caplog.text or pin_of(db, snapshot))
        assert not pin_of(db, snapshot)

    with db.snapshot(db.put(key, "")) as snapshot, child(come_late):
        db.unpin(pin_of(db, snapshot).id)
        wait_until(lambda: f"{snapshot.ts} has lost its pin" in caplog.text)
        seen.set()


def test_a_fork_waits_for_a_thread_that_is_inside_openssl(node, monkeypatch):
    entered, left = threading.Event(), threading.Event()

    def load_slowly(**_):
        entered.set()
        time.sleep(1)
        left.set()
        raise ssl.SSLError("enough")

    def connect():
        with contextlib.suppress(varve.UnreachableError):
            varve.connect(node.address, tls=True)

    def check():
        assert left.is_set()

    monkeypatch.setattr(ssl, "create_default_context", load_slowly)
    threading.Thread(target=connect).start()
    assert entered.wait(PATIENCE)
    with child(check):
        pass


def test_a_pin_that_a_child_has_shortened_is_replaced_if_it_lapses(db, key, monkeypatch):
    with db.snapshot(db.put(key, ""), pin_seconds=3600) as snapshot:
        with child(lambda: (snapshot.get(key), snapshot.close())):
            pass
        [renewal], wall = snapshot._renewals, time.time
        renew = renewal._renew
        monkeypatch.setattr(renewal, "_renew", lambda: None)  # Its process is paused,
        db.unpin(renewal.pin.id)  # until the pin lapses.
        monkeypatch.setattr(time, "time", lambda: wall() + 65)
        renew()
        assert pin_of(db, snapshot)
