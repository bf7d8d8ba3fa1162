"""The Python client, while nodes die and requests go astray."""

import contextlib
import itertools
import multiprocessing
import select
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import varve
from harness import PATIENCE, wait_until
from rig.delay import delayed
from rig.ports import LOOPBACK
from rig.resp import frame
from stand_in import Relay, stand_in
from varve import ops


def connect_to(cluster, node):
    """A client that is given only `node`, and has to find the others."""
    wait_until(lambda: len(node.call("NODES")) == len(cluster.nodes), "every node to join")
    return varve.connect(node.address, patience=PATIENCE)


@contextlib.contextmanager
def load(*steps):
    """Repeats each step on a thread. Gives a function that waits until all have gone on."""
    stop = threading.Event()
    done = [0] * len(steps)

    def repeat(index):
        while not stop.is_set():
            steps[index]()
            done[index] += 1

    def wait_for_progress():
        for index, before in enumerate(list(done)):
            wait_until(lambda i=index, n=before: done[i] >= n + 10 or runs[i].done(), "progress")

    with ThreadPoolExecutor(len(steps)) as threads:
        runs = [threads.submit(repeat, index) for index in range(len(steps))]
        try:
            yield wait_for_progress
        finally:
            stop.set()
    for run in runs:
        run.result()


@pytest.mark.parametrize("role", ["leader", "follower"])
def test_a_scan_goes_on_when_its_node_is_killed(cluster, role):
    victim = getattr(cluster, role)()
    keys = [b"row/%05d" % number for number in range(5000)]
    with connect_to(cluster, victim) as db:
        db.commit(ops.put(key, "old") for key in keys)
        with db.snapshot() as snapshot:
            rows = snapshot.scan(prefix="row/", page_rows=100)
            seen = list(itertools.islice(rows, 1250))
            db.commit(ops.delete(key) for key in keys[::2])
            cluster.checkpoint()
            victim.kill()
            seen += rows
        assert [row[:2] for row in seen] == [(key, b"old") for key in keys]


def test_a_scan_asks_for_its_next_page_before_its_rows_are_taken(steady_cluster):
    node, requests = steady_cluster.follower(), []
    node.call("MSET", "a", 1, "b", 2, "c", 3)
    with (
        delayed((LOOPBACK, 0), (LOOPBACK, node.port), lambda: requests.append(1) or 0) as address,
        varve.connect(address) as db,
        db.snapshot(pin_seconds=3600) as snapshot,
    ):
        before = len(requests)
        rows = snapshot.scan(page_rows=1)
        assert next(rows).key == b"a"
        wait_until(lambda: len(requests) >= before + 2, "the request for the second page")
        rows.close()  # Its unread reply must not answer a later request.
        assert snapshot.get("c").value == b"3"


def test_writes_apply_once_when_the_leader_is_killed(cluster):
    acknowledged = {f"key/{number}": [] for number in range(8)}
    with connect_to(cluster, cluster.leader()) as db:

        def writer(key):
            return lambda: acknowledged[key].append(db.put(key, "v"))

        with load(*map(writer, acknowledged)) as wait_for_progress:
            for _ in range(3):
                wait_for_progress()
                cluster.leader().restart()
            wait_for_progress()
        for key, versions in acknowledged.items():
            assert [change.version for change in db.history(key)] == versions[::-1]


def test_a_rolling_restart_fails_no_request(cluster):
    increments = []
    with connect_to(cluster, cluster.nodes[0]) as db:
        db.commit([ops.put("count", "0"), ops.put("copy", "0")])

        def increment():
            row = db.get("count")
            value = str(int(row.value) + 1)
            with contextlib.suppress(varve.ConflictError):
                step = [ops.check("count", row.version), *(ops.put(k, value) for k in both)]
                increments.append(db.commit(step))

        def scan():
            with db.snapshot() as snapshot:
                first, second = snapshot.scan(page_rows=1)
                assert first.value == second.value

        both = ("count", "copy")
        with load(increment, increment, increment, increment, scan, scan) as wait_for_progress:
            for node in cluster.nodes * 2:
                wait_for_progress()
                node.stop()
                node.start()
            wait_for_progress()
        assert int(db.get("count").value) == len(increments)


@pytest.fixture
def relay():
    with stand_in() as server:
        yield server


@pytest.fixture
def forward(shared_cluster):
    """Sends a request to a real node, and gives its one-line reply."""
    node = shared_cluster.follower()

    def send(words):
        with socket.create_connection(("127.0.0.1", node.port)) as peer:
            peer.sendall(frame(*words))
            return peer.makefile("rb").readline().rstrip()

    return send


def test_a_lost_reply_gives_the_first_commits_timestamp(relay, forward, key):
    replies = []

    def lose_the_first_reply(words):
        replies.append(forward(words))
        return replies[-1] if len(replies) > 1 else None

    relay.script = lose_the_first_reply
    with varve.connect(relay.address) as db:
        assert db.insert(key, "v") == int(replies[0][1:])
    assert len(relay.copies) == 2


def test_a_conflict_is_raised_only_once_a_lost_copy_can_never_commit(relay, forward, key):
    forward(["PUT", key, "in the way"])
    relay.script = lambda words: forward(words) if len(relay.copies) > 1 else None
    with varve.connect(relay.address) as db, pytest.raises(varve.ConflictError):
        db.insert(key, "v")
    forward(["DELETE", key])
    assert b"different write" in forward(relay.copies[0])


def test_a_lost_copy_that_commits_after_a_conflict_is_a_success(relay, forward, key):
    forward(["PUT", key, "in the way"])
    late = []

    def deliver_the_first_copy_third(words):
        if len(relay.copies) == 1:
            return b"-UNKNOWN no verdict"
        if len(relay.copies) == 3:
            forward(["DELETE", key])
            late.append(forward(relay.copies[0]))
        return forward(words)

    relay.script = deliver_the_first_copy_third
    with varve.connect(relay.address) as db:
        assert db.insert(key, "v") == int(late[0][1:])


@pytest.mark.parametrize("refusal", [b"-NOLEADER no", b"-CONFLICT no", b"-CORRUPT no"])
def test_a_refusal_after_an_unknown_is_not_proof(relay, refusal):
    relay.script = lambda _: refusal if len(relay.copies) > 1 else b"-UNKNOWN no verdict"
    with varve.connect(relay.address, patience=1) as db:
        with pytest.raises(varve.UnknownOutcomeError) as caught:
            db.put("k", "v")
        assert caught.value.token.encode() in relay.copies[0]


@pytest.mark.parametrize("kind", [k for k in varve.VarveError.__subclasses__() if k.word])
def test_each_error_word_is_its_own_exception(relay, kind):
    relay.script = lambda _: f"-{kind.word} the reason".encode()
    password = "sesame" if kind is varve.WrongPasswordError else None
    with varve.connect(relay.address, password=password, patience=0) as db:
        with pytest.raises(kind, match="the reason"):
            db.put("k", "v")
        assert len(relay.copies) == 1


def test_no_copy_is_sent_once_the_token_may_be_forgotten(relay, monkeypatch):
    def sleep_through_the_tokens_life(_):
        woken = time.time() + 60
        monkeypatch.setattr(time, "time", lambda: woken)

    relay.script = sleep_through_the_tokens_life
    with varve.connect(relay.address, patience=3600) as db:
        with pytest.raises(varve.UnknownOutcomeError):
            db.put("k", "v")
        assert len(relay.copies) == 1


def test_a_repeated_call_stops_within_the_life_of_the_first_calls_token(relay, monkeypatch):
    def take_46_seconds(_):
        later = time.time() + 46
        monkeypatch.setattr(time, "time", lambda: later)

    relay.script = take_46_seconds
    with varve.connect(relay.address, patience=60) as db:
        with pytest.raises(varve.UnknownOutcomeError):
            db.put("k", "v", token="first used 59 s ago")
        assert len(relay.copies) == 1


def test_a_copy_that_may_be_late_is_reset_whatever_the_timeout(relay, monkeypatch):
    ended = threading.Event()
    monkeypatch.setattr(varve._writer, "_DELIVERY_SECONDS", 1, raising=False)
    relay.script = lambda _: b":1" if ended.wait(PATIENCE / 2) else b":2"
    with varve.connect(relay.address, timeout=3600) as db, pytest.raises(varve.UnknownOutcomeError):
        db.put("k", "v", token="first used 59 s ago")
    ended.set()


def test_a_resent_copy_that_trickles_is_given_up_within_its_tokens_life(relay, monkeypatch):
    class Narrow(Relay):
        def read_word(self):
            time.sleep(0.01)
            return super().read_word()

        def handle(self):
            with contextlib.suppress(ConnectionError, ValueError):
                super().handle()

    monkeypatch.setattr(varve._writer, "_DELIVERY_SECONDS", 1, raising=False)
    relay.RequestHandlerClass = Narrow
    relay.script = lambda _: b":1"
    with varve.connect(relay.address) as db, pytest.raises(varve.UnknownOutcomeError):
        db.commit((ops.put(str(key), bytes(100_000)) for key in range(200)), token="resent")


def test_a_setting_that_may_have_changed_is_not_reported_as_refused(relay):
    relay.script = lambda _: None if len(relay.copies) == 1 else b"-NOLEADER no"
    with varve.connect(relay.address, patience=1) as db, pytest.raises(varve.UnknownOutcomeError):
        db.config_set("retention", "20s")


def test_a_read_outlasts_the_timeout_while_its_node_runs(relay):
    relay.script = lambda _: time.sleep(7) or b"*2\r\n:1\r\n*1\r\n*2\r\n$1\r\nv\r\n:1"
    with varve.connect(relay.address, patience=0) as db:
        assert db.get("k").value == b"v"


def test_a_digest_moves_on_from_a_paused_node(start_cluster):
    cluster = start_cluster(2)
    paused = cluster.follower()
    with connect_to(cluster, paused) as db, ThreadPoolExecutor(1) as thread:
        paused.pause()
        try:
            assert thread.submit(db.digest).result(PATIENCE / 2).rows == 0
        finally:
            paused.kill()


def test_a_command_with_no_token_is_never_sent_twice(relay):
    relay.script = lambda _: None
    with varve.connect(relay.address) as db, pytest.raises(varve.UnknownOutcomeError):
        db.execute("INCR", "k")
    assert len(relay.copies) == 1


@pytest.mark.parametrize("workers", [0, 1])
def test_a_write_that_was_given_up_is_not_left_for_the_kernel_to_deliver(relay, workers):
    peers = []
    given_up = threading.Event()

    class Stalled(Relay):
        def read_word(self):
            word = super().read_word()
            if word == b"PUT":
                peers.append(self.connection)
                given_up.wait(PATIENCE)
            return word

        def handle(self):
            with contextlib.suppress(ConnectionError, ValueError):
                super().handle()

    relay.RequestHandlerClass = Stalled
    with (
        varve.connect(relay.address, timeout=1, patience=0) as db,
        contextlib.ExitStack() as pool,
    ):
        for _ in range(workers):  # Each inherits the client's idle connection, and never uses it.
            pool.enter_context(multiprocessing.get_context("fork").Pool(1)).apply(int)
        with pytest.raises(varve.UnknownOutcomeError):
            db.put("k", bytes(1_000_000))  # More than the receiver's kernel takes unread.
        resets = select.poll()
        resets.register(peers[0], select.POLLERR)
        was_reset = resets.poll(10_000)
        given_up.set()
    assert was_reset


def test_a_held_copy_of_a_repin_does_not_undo_a_later_one(relay, forward, shared_cluster):
    node = shared_cluster.nodes[0]
    pin_id, _ = node.call("PIN", "LATEST", 600)
    relay.script = lambda words: forward(words) if len(relay.copies) > 1 else None
    with varve.connect(relay.address) as db:
        db.repin(pin_id, 300)
        db.repin(pin_id, 3600)
    forward(relay.copies[0])
    assert {pin: seconds for pin, _, seconds in node.call("PINS")}[pin_id] > 600


def test_a_setting_in_doubt_is_not_sent_again(relay):
    relay.script = lambda _: None if len(relay.copies) == 1 else b"+OK"
    with varve.connect(relay.address) as db, pytest.raises(varve.UnknownOutcomeError):
        db.config_set("retention", "20s")
    assert len(relay.copies) == 1


def test_a_write_in_doubt_is_waited_out_though_another_thread_closes_the_client(relay):
    db = varve.connect(relay.address, timeout=3)
    relay.script = lambda _: db.close()
    with pytest.raises(varve.UnknownOutcomeError):
        db.put("k", "v")
    assert relay.clock() > int(relay.copies[0][-1])


def test_a_connection_is_not_used_again_after_a_protocol_error(relay):
    handlers = []

    def refuse_the_first(_):
        handlers.append(threading.current_thread())
        return b"-ERR Protocol error: too big" if len(handlers) == 1 else b":1"

    relay.script = refuse_the_first
    with varve.connect(relay.address) as db:
        with pytest.raises(varve.InvalidRequestError):
            db.put("k", "v")
        db.put("k", "v")
    assert handlers[0] is not handlers[1]


def test_a_snapshot_pins_again_after_its_pin_has_lapsed(start_cluster, monkeypatch):
    def cut_off(*_):
        raise varve.UnreachableError

    [node] = start_cluster(1).nodes
    with varve.connect(node.address) as db, db.snapshot(pin_seconds=3) as snapshot:
        for _ in range(2):
            with monkeypatch.context() as outage:
                outage.setattr(db._session, "repin", cut_off)
                wait_until(lambda: not db.pins(), "the pin to lapse")
            assert wait_until(db.pins, "a new pin")[0].ts == snapshot.ts


def test_an_operators_unpin_is_final_and_logged(start_cluster, caplog):
    [node] = start_cluster(1).nodes
    with varve.connect(node.address) as db, db.snapshot():
        db.unpin(db.pins()[0].id)
        wait_until(lambda: "has lost its pin" in caplog.text, "a warning")
        assert not db.pins()


def test_an_unpin_of_a_long_pin_is_final_after_failed_renewals(start_cluster, caplog, monkeypatch):
    tries = []

    def cut_off(*_):
        tries.append(1)
        raise varve.UnreachableError

    monkeypatch.setattr("varve._renewal._LINGER_SECONDS", 1)
    [node] = start_cluster(1, retention="1h").nodes
    with varve.connect(node.address) as db, db.snapshot(pin_seconds=3600):
        with monkeypatch.context() as outage:
            outage.setattr(db._session, "repin", cut_off)
            wait_until(lambda: len(tries) > 6)
            db.unpin(db.pins()[0].id)
        wait_until(lambda: "has lost its pin" in caplog.text or db.pins())
        assert not db.pins()


def test_an_unexpected_error_is_logged_and_does_not_end_a_renewal(start_cluster, caplog):
    [node] = start_cluster(1).nodes
    tries = []

    def fail(*_):
        tries.append(1)
        raise ValueError("a garbled reply")

    with varve.connect(node.address) as db:
        db._session.repin = fail
        with db.snapshot(pin_seconds=1):
            wait_until(lambda: len(tries) > 1, "a second renewal")
    assert "a garbled reply" in caplog.text


class Forgettable(Relay):
    """Falls silent once `server.is_forgotten` says so of the time at which it was opened."""

    def setup(self):
        self.opened = time.monotonic()
        super().setup()

    def read_word(self):
        if self.server.is_forgotten(self.opened):
            self.rfile.read()
        return super().read_word()

    def handle(self):
        with contextlib.suppress(ConnectionError, ValueError):
            super().handle()


def test_one_dead_idle_connection_is_reason_to_drop_the_others(relay):
    everyone = threading.Barrier(12)
    relay.RequestHandlerClass = Forgettable
    relay.is_forgotten = lambda _: False
    relay.script = lambda _: b":%d" % everyone.wait(PATIENCE)
    with varve.connect(relay.address, timeout=3, patience=20) as db:
        with ThreadPoolExecutor(everyone.parties) as threads:
            list(threads.map(lambda key: db.execute("INCR", key), range(everyone.parties)))
        forgotten_at = time.monotonic()
        relay.is_forgotten = lambda opened: opened < forgotten_at
        relay.script = lambda _: b":2"
        assert db.put("k", "v") == 2


@pytest.mark.parametrize("due", ["a connection", "the clock", "the nodes"])
def test_a_call_with_a_token_waits_for_nothing_past_its_limit(relay, monkeypatch, due):
    monkeypatch.setattr(varve._writer, "_DELIVERY_SECONDS", 1)
    relay.RequestHandlerClass = Forgettable
    relay.is_forgotten = lambda _: False
    with varve.connect(relay.address, timeout=PATIENCE) as db:
        router = db._session._router
        {
            "a connection": router._current.drop_idle,
            "the clock": router._current.clock.expire,
            "the nodes": lambda: router._leave(router._current),
        }[due]()
        relay.is_forgotten = lambda _: True
        began = time.monotonic()
        with pytest.raises(varve.UnreachableError):
            db.put("k", "v", token="mine")
        assert time.monotonic() - began < PATIENCE / 2
