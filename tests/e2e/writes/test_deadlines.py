"""NOTAFTER, and how Varve's own clients use it: no proxy makes their writes land twice or late."""

import contextlib
import signal
import socket
import subprocess
import threading
import time

import pytest
import varve
from harness import PATIENCE, wait_until
from rig.clocks import Clock
from rig.delay import delayed
from rig.nodes import BINARY
from rig.ports import LOOPBACK
from rig.resp import frame
from stand_in import stand_in

SECOND = 1_000_000
HOUR = 3600 * SECOND
TOKEN_LIFE = 210 * SECOND
DEADLINE_SPREAD = 200 * SECOND


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.follower()


@pytest.mark.parametrize("verb", ["PUT", "INSERT", "UPDATE", "DELETE", "COMMIT PUT"])
def test_a_write_commits_by_its_deadline_or_is_late(node, connect, key, verb):
    wire = connect(node)
    if verb != "INSERT":
        wire("PUT", key, "old")
    before, now = wire("GET", key), wire("NOW")
    write = [*verb.split(), key, *["new"] * (verb != "DELETE")]
    assert wire(*write, "NOTAFTER", now).word == "LATE"
    assert wire("GET", key) == before
    assert now < wire(*write, "notafter", now + HOUR) <= now + HOUR
    assert wire("GET", key) != before


def test_the_token_comes_before_the_deadline_and_that_before_conditions(node, connect, key):
    wire = connect(node)
    write = ["INSERT", key, "v", "TOKEN", "deadlines"]
    assert wire(*write, "NOTAFTER", 0).word == "LATE"
    first = wire(*write, "NOTAFTER", 2**63 - 1)
    assert wire(*write, "NOTAFTER", 0) == wire(*write) == first
    assert wire("INSERT", key, "other", "TOKEN", "deadlines", "NOTAFTER", 0).word == "ERR"
    assert wire("COMMIT", "NOTAFTER", 0, "INSERT", key, "v").word == "LATE"


@pytest.mark.parametrize("rest", [[], [-1], ["soon"], [2**63], [1, "NOTAFTER", 2]])
def test_a_deadline_is_one_timestamp(node, connect, key, rest):
    assert connect(node)("PUT", key, "v", "NOTAFTER", *rest).word == "ERR"


@contextlib.contextmanager
def proxy_that_holds(node, text, copies):
    """Keeps back that many requests with `text`. Gives its address, and a way to deliver them."""
    held, ended = [], threading.Event()

    def hold(piece):
        if text not in piece or len(held) == copies:
            return piece
        held.append(piece)
        ended.wait()
        return b""

    def deliver():
        with socket.create_connection((LOOPBACK, node.port), PATIENCE) as peer:
            peer.sendall(b"".join(held))
            with peer.makefile("rb") as replies:
                return {replies.readline().split()[0] for _ in held}

    with delayed((LOOPBACK, 0), (LOOPBACK, node.port), lambda: 0, edit=hold) as address:
        try:
            yield address, deliver
        finally:
            ended.set()


def test_a_copy_that_a_proxy_holds_past_its_tokens_life_is_not_applied_again(
    start_cluster, tmp_path
):
    [node] = start_cluster(1).nodes
    rows = tmp_path / "rows.jsonl"
    rows.write_text('{"key":"tool","value":"loaded"}\n')
    with proxy_that_holds(node, b"loaded", copies=2) as (address, deliver):
        subprocess.run([BINARY, "import", f"--node={address}", rows], check=True)
        with varve.connect(address) as db:
            db.put("python", "loaded")
        last = node.call("COMMIT", "PUT", "tool", "delivered", "PUT", "python", "delivered")
        forgotten = last + DEADLINE_SPREAD + TOKEN_LIFE + 10 * SECOND
        while wait_until(lambda: node.call("PUT", "other", 1)) < forgotten:
            time.sleep(1)
        node.call("CHECKPOINT")
        assert deliver() == {b"-LATE"}
    assert node.call("MGET", "tool", "python") == [b"delivered"] * 2


@pytest.mark.parametrize("wall_error", [-3600, 0, 3600])
def test_a_write_that_the_python_client_gave_up_never_lands(node, key, monkeypatch, wall_error):
    wall = time.time
    monkeypatch.setattr(time, "time", lambda: wall() + wall_error)
    with (
        proxy_that_holds(node, b"abandoned", copies=1) as (address, deliver),
        varve.connect(address, patience=0) as db,
    ):
        with pytest.raises(varve.UnknownOutcomeError):
            db.put(key, "abandoned")
        assert deliver() == {b"-LATE"}
        db.insert(key, "newer")


@pytest.mark.parametrize(
    "command",
    [
        "PIN LATEST 60",
        "PIN LATEST 60 TOKEN t",
        "REPIN {pin} 1",
        "UNPIN {pin}",
        "CONFIG SET retention 20s lease 3s",
        "CONFIG SET slowlog-log-slower-than 5",
        "STEPDOWN",
        "STEPDOWN {leader}",
        "UPGRADE 4",
    ],
)
def test_other_changes_take_a_deadline_too(start_cluster, connect, command):
    cluster = start_cluster(2)
    wire = connect(cluster.follower())
    pin, now = wait_until(lambda: cluster.follower().call("PIN", "LATEST", 600))
    words = command.format(pin=pin, leader=cluster.leader().name).split()

    def state():
        settings = [wire("CONFIG", "GET", name) for name in ("*", "slowlog-log-slower-than")]
        return settings, [(pin, left > 60) for pin, _, left in wire("PINS")]

    before = state()
    assert wire(*words, "NOTAFTER", now - SECOND).word == "LATE"
    for rest in [], ["soon"], [now, "NOTAFTER", now + HOUR], [now + HOUR, "more"]:
        assert wire(*words, "NOTAFTER", *rest).word == "ERR"
    assert state() == before
    wait_until(lambda: cluster.follower().call(*words, "notafter", now + HOUR))


@pytest.mark.parametrize(
    ("text", "call"),
    [
        (b"retention", lambda db, _: db.config_set("retention", "20s")),
        (b"STEPDOWN", lambda db, _: db.step_down()),
        (b"LATEST", lambda db, _: db.pin("LATEST", 3600)),
        (b"REPIN", lambda db, pin: db.repin(pin, 1)),
        (b"UNPIN", lambda db, pin: db.unpin(pin)),
    ],
)
def test_another_change_that_the_python_client_gave_up_never_lands(start_cluster, text, call):
    [node] = start_cluster(1).nodes
    pin, _ = wait_until(lambda: node.call("PIN", "LATEST", 600))
    with (
        proxy_that_holds(node, text, copies=1) as (address, deliver),
        varve.connect(address, patience=0) as db,
    ):
        with pytest.raises(varve.UnknownOutcomeError):
            call(db, pin)
        assert deliver() == {b"-LATE"}


def test_a_pin_is_renewed_while_repin_outwaits_a_copy():
    with stand_in() as relay:
        relay.script = lambda _: None if len(relay.copies) == 1 else b"+OK"
        with varve.connect(relay.address) as db:
            db.repin(7, 2)
        assert int(relay.copies[0][-1]) < relay.clock()
    assert len(relay.copies) > 4


@pytest.mark.parametrize(("ahead", "held"), [(2, 0), (95, 75)])
def test_a_leader_that_was_frozen_with_its_clocks_refuses_a_write_from_before(
    start_cluster, connect, tmp_path, ahead, held
):
    clock = Clock(tmp_path / "clock")
    node = start_cluster(0).add_node(prefix=clock.prefix)
    deadline = wait_until(lambda: node.call("PUT", "k", "old")) + ahead * SECOND
    wire = connect(node)
    node.pause()
    began = time.monotonic()
    write = frame("PUT", "k", "late", "NOTAFTER", deadline)
    if not held:
        wire.send(write)
    time.sleep(ahead + 3)
    length = time.monotonic() - began
    clock.miss(length)
    clock.set_wall_error(-length)
    node.resume()
    if held:
        time.sleep(held)
        wire = connect(node)
        wire.send(write)
    wire.read()
    assert wait_until(lambda: node.call("GET", "k")) == b"old"


def test_an_import_that_fails_outwaits_the_commits_that_it_drops(tmp_path):
    rows = tmp_path / "rows.jsonl"
    rows.write_text("".join(f'{{"key":"row/{i}","value":"v"}}\n' for i in range(30_000)))
    held, ended = threading.Event(), threading.Event()

    def refuse_the_first_and_hold_the_next(words):
        if b"row/0" in words:
            held.wait(PATIENCE)
            return b"-CORRUPT refused"
        held.set()
        ended.wait()
        return None

    with stand_in("a") as first, stand_in("b") as second:
        for relay in first, second:
            relay.script = refuse_the_first_and_hold_the_next
            relay.nodes = [("a", first.address, "leader"), ("b", second.address, "follower")]
        status = subprocess.run([BINARY, "import", f"--node={first.address}", rows], check=False)
        exited = second.clock()
        ended.set()
    [dropped] = [words for words in first.copies + second.copies if b"row/0" not in words]
    assert status.returncode == 1
    assert int(dropped[-1]) < exited


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM])
def test_an_import_that_is_stopped_outwaits_its_commits(stop):
    ended = threading.Event()
    with stand_in() as relay:
        relay.script = lambda _: ended.wait() and None
        # A test that runs in the background has SIGINT ignored.
        command = ["env", "--default-signal", BINARY, "import", f"--node={relay.address}"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as tool:
            tool.stdin.write(b'{"key":"k","value":"v"}\n')
            wait_until(lambda: relay.copies, "the commit")
            tool.send_signal(stop)
            tool.wait()
        exited = relay.clock()
        ended.set()
    assert tool.returncode == -stop
    assert max(int(copy[-1]) for copy in relay.copies) < exited


def test_signals_that_come_together_do_not_end_that_wait():
    ended = threading.Event()
    with stand_in() as relay:
        relay.script = lambda _: ended.wait() and None
        command = ["env", "--default-signal", BINARY, "import", f"--node={relay.address}"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as tool:
            tool.stdin.write(b'{"key":"k","value":"v"}\n')
            wait_until(lambda: relay.copies, "the commit")
            # Two of one kind would merge. The import reads SIGHUP first.
            for each in signal.SIGSTOP, signal.SIGHUP, signal.SIGINT, signal.SIGCONT:
                tool.send_signal(each)
            tool.wait()
        exited = relay.clock()
        ended.set()
    assert max(int(copy[-1]) for copy in relay.copies) < exited


@pytest.mark.parametrize("wall_error", [-3600, 3600])
def test_a_tools_deadlines_are_on_the_clusters_clock(node, key, tmp_path, wall_error):
    clock, sent = Clock(tmp_path / "clock"), bytearray()
    clock.set_wall_error(wall_error)
    with delayed(
        (LOOPBACK, 0), (LOOPBACK, node.port), lambda: 0, edit=lambda p: sent.extend(p) or p
    ) as address:
        rows = tmp_path / "rows.jsonl"
        rows.write_text(f'{{"key":"{key.decode()}","value":"v"}}\n')
        subprocess.run([*clock.prefix, BINARY, "import", f"--node={address}", rows], check=True)
    deadline = int(sent.rpartition(b"MAXTS")[2].split()[1])
    [[_, version]] = node.call("GETAT", "LATEST", key)[1]
    assert version <= deadline < version + 60 * SECOND


def test_the_python_client_reads_the_clock_again_after_late():
    with stand_in() as relay:
        relay.clock = lambda: HOUR * (1 + len(relay.copies))
        relay.script = lambda _: b"-LATE by far" if len(relay.copies) == 1 else b":1"
        with varve.connect(relay.address) as db:
            db.put("k", "v")
    assert [int(copy[-1]) // HOUR for copy in relay.copies] == [1, 2]


def test_no_deadline_outlasts_the_token_of_a_copy_that_may_have_committed():
    with stand_in() as relay:
        relay.clock = lambda: HOUR * (1 + len(relay.copies))
        relay.script = lambda _: None if len(relay.copies) == 1 else b":1"
        with varve.connect(relay.address) as db:
            db.put("k", "v")
    first, second = (int(copy[-1]) for copy in relay.copies)
    assert first <= second < first + TOKEN_LIFE


def test_an_unknown_outcome_is_raised_only_once_the_deadline_has_passed():
    with stand_in() as relay:
        relay.script = lambda _: None
        with (
            varve.connect(relay.address, patience=0) as db,
            pytest.raises(varve.UnknownOutcomeError),
        ):
            db.put("k", "v")
        assert int(relay.copies[0][-1]) < relay.clock()
