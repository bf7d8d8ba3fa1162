"""The Python client in a parent and a forked child at once."""

import contextlib
import multiprocessing

import pytest
import varve
from harness import PATIENCE, wait_until
from varve import ops

FORK = multiprocessing.get_context("fork")


@pytest.fixture
def db(shared_cluster):
    with varve.connect(shared_cluster.nodes[0].address) as client:
        yield client


@contextlib.contextmanager
def child(work):
    """Runs `work` in a forked process, which must end well."""
    process = FORK.Process(target=work)
    process.start()
    try:
        yield
        process.join(PATIENCE)
        assert process.exitcode == 0
    finally:
        process.kill()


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


def test_a_child_needs_no_lock_that_was_held_at_the_fork(db):
    with db._router._lock, child(db.close):
        pass
