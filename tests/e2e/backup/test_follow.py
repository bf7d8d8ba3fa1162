"""`varve backup --follow`, and `varve restore` at the instants that it covers."""

import contextlib
import datetime
import itertools
import os
import random
import re
import shutil
import subprocess
import threading
import time

import pytest
import redis
from backup.test_backup_garbage import leave_free
from backups import back_up, cluster_id, contents, forget_history
from harness import FATAL_LINE, PATIENCE, STEADY_LEASE, varve, wait_until
from rig.nodes import BINARY
from space.test_full_store import small_disk  # noqa: F401


class Following:
    """A `varve backup --follow`, which can be ended and started again."""

    def __init__(self, nodes, store, options, log):
        addresses = [f"--node={node.address}" for node in nodes]
        self._command = [BINARY, "backup", "--follow", *addresses, "--to", store, *options]
        self._log = log
        self.store = store
        self.process = None

    def log(self):
        return self._log.read_text()

    def start(self):
        with self._log.open("a") as log:
            starts = self.log().count("following the cluster")
            self.process = subprocess.Popen(list(map(str, self._command)), stdout=log, stderr=log)
        self._wait(lambda: self.log().count("following the cluster") > starts)

    def wait_for(self, ts):
        self._wait(lambda: any(until >= ts for _, until in spans(self.store)))

    def kill(self):
        self.process.kill()
        self.process.wait()

    def stop(self):
        self.process.terminate()
        assert self.process.wait(PATIENCE) == 0, self.log()

    def _wait(self, condition):
        wait_until(lambda: self.process.poll() is not None or condition(), "the follower")
        assert self.process.poll() is None, self.log()


@pytest.fixture
def follow(tmp_path):
    started = []

    def start(nodes, store, *options):
        started.append(Following(nodes, store, options, tmp_path / f"follow{len(started)}.log"))
        started[-1].start()
        return started[-1]

    yield start
    for following in started:
        following.kill()
        assert not FATAL_LINE.search(following.log()), following.log()


@pytest.fixture
def restored(start_cluster, new_store):
    """Call it for the node of a cluster that is restored at `when`."""

    def restore(backups, when):
        store = new_store()
        varve("restore", "--from", backups, "--store", store, "--at", when)
        varve("verify", "--store", store)
        return start_cluster(nodes=1, store=store, lease=STEADY_LEASE).nodes[0]

    return restore


def listed(store):
    lines = varve("restore", "--from", store, "--list").stdout.splitlines()
    return [line.split() for line in lines]


def spans(store):
    return [(int(words[0]), int(words[3])) for words in listed(store) if len(words) > 2]


def state(node, ts):
    """The digest, and each key's expiry."""
    rows = node.call("RANGE", ts, "KEYSONLY", "WITHEXPIRES", "LIMIT", 100_000)
    assert rows[1] is None
    return node.call("DIGEST", ts)[1:], rows[2]


def expect_no_restore(backups, store, when, words, code=2):
    done = varve("restore", "--from", backups, "--store", store, "--at", when, check=False)
    assert (done.returncode, words in done.stderr) == (code, True), done.stderr


@contextlib.contextmanager
def writes_to(cluster):
    """Values of all sizes, deletes, and expiries that pass, last, or are all that changes."""
    clients, stop = [node.client() for node in cluster.nodes], threading.Event()
    choices = random.Random(3)

    def write():
        while not stop.is_set():
            pipeline = choices.choice(clients).pipeline(transaction=False)
            for _ in range(10):
                key = f"row/{choices.randrange(500)}"
                value = choices.randbytes(choices.choice([0, 100, 100, 100, 100, 9000]))
                rest = [("SET", value), ("SET", value, "PX", 300), ("SET", value, "EX", 9999)]
                command, *words = choices.choice([*rest, ("DEL",), ("EXPIRE", 5000), ("PERSIST",)])
                pipeline.execute_command(command, key, *words)
            with contextlib.suppress(redis.RedisError):
                pipeline.execute()
            time.sleep(0.005)

    writer = threading.Thread(target=write)
    writer.start()
    try:
        yield
        assert writer.is_alive()
    finally:
        stop.set()
        writer.join()


def test_any_instant_restores_through_failovers_and_kills(
    start_cluster, new_store, follow, restored
):
    cluster, backups, instants = start_cluster(checkpoint_interval="500ms"), new_store(), []

    def note_instant():
        instants.append(wait_until(lambda: cluster.leader().call("PUT", "mark", len(instants))))

    with writes_to(cluster):
        following = follow(cluster.nodes, backups, "--every", "5s", "--keep", 1000)
        for kills_follower in (False, True):
            note_instant()
            leader = cluster.leader()
            leader.kill()
            if kills_follower:
                following.kill()
            note_instant()
            leader.start()
            if kills_follower:
                following.start()
            following.wait_for(instants[-1])
        wait_until(lambda: len(listed(backups)) > 2, "a second backup")
        [(first, newest)] = spans(backups)
        # The newest that it lists, while it goes on.
        for ts in (newest, first, instants[0] - 1, *instants[1:]):
            assert state(restored(backups, ts), ts) == state(cluster.leader(), ts)
    last = wait_until(lambda: cluster.leader().call("PUT", "mark", "last"))
    following.stop()
    assert "cannot be restored" not in following.log()
    assert "saved changes" in varve("verify", "--store", backups).stdout
    assert restored(backups, "LATEST").call("GETAT", "LATEST", "mark")[1] == [[b"last", last]]


def test_a_cursor_holds_the_changes_and_a_miss_is_named(start_cluster, new_store, follow, restored):
    node = start_cluster(nodes=1, lease=STEADY_LEASE, retention="1s").nodes[0]
    backups = new_store()
    following = follow([node], backups)
    following.kill()
    held = node.call("PUT", "k", "held")
    [[cursor, _]] = node.call("CURSOR", "LIST")
    wait_until(lambda: node.call("NOW") > held + 2_000_000)
    node.call("CHECKPOINT")
    node.call("CURSOR", "SET", "consumer", held)
    back_up(node, backups)
    following.start()
    following.stop()
    [(_, end)] = spans(backups)
    copy = restored(backups, held)
    assert copy.call("GET", "k") == b"held"
    assert copy.call("CURSOR", "LIST") == [[b"consumer", held]]

    missed = node.call("PUT", "k", "missed")
    for name in (cursor, "consumer"):
        node.call("CURSOR", "DEL", name)
    forget_history(node, missed)
    following.start()
    following.stop()
    [_, (start, _)] = spans(backups)
    assert end < missed < start
    assert re.search(f"{end}.* {start} cannot be restored", following.log())
    listing = varve("restore", "--from", backups, "--list")
    assert f"between {end} and {start} cannot be restored" in listing.stderr
    store = new_store()
    expect_no_restore(backups, store, missed, f"to {end}, and from {start}")
    varve("restore", "--from", backups, "--store", store, "--at", start)


def test_a_span_with_no_saved_date_lists_none(lone, tmp_path, follow):
    backups = tmp_path / "backups"
    following = follow([lone], backups)
    following.wait_for(lone.call("PUT", "k", 1))
    following.kill()
    # A segment's name ends with its last date.
    [(start, _)] = spans(backups)
    for segment in list((backups / "changes").iterdir()):
        segment.rename(segment.with_name(f"{segment.name[:-16]}{start:016x}"))
    [_, (_, first, _, _, last)] = listed(backups)
    assert (first, last) == ("-", "-")


def test_a_full_store_drops_the_backups_beyond_keep(lone, small_disk, follow, restored):  # noqa: F811
    backups = small_disk / "backups"
    following = follow([lone], backups)
    for _ in range(4):
        following.wait_for(lone.call("PUT", "k", os.urandom(1 << 20)))
    following.stop()
    back_up(lone, backups)
    following = follow([lone], backups, "--keep", 1)
    leave_free(small_disk, 500_000)

    written = lone.call("PUT", "k", os.urandom(1 << 20))
    wait_until(lambda: "all but the newest 1 of 2 backups" in following.log(), "room")
    wait_until(lambda: following.log().count("following the cluster") > 1, "the follower")
    following.stop()
    assert state(restored(backups, written), written) == state(lone, written)


def test_a_restored_cluster_leaves_the_old_history_behind(lone, new_store, follow, restored):
    backups = new_store()
    old = follow([lone], backups)
    good = lone.call("PUT", "k", "good")
    bad = lone.call("COMMIT", "PUT", "k", "bad", "PUT", "abandoned", 1)
    old.wait_for(bad)
    heir = restored(backups, good)
    before_it_took_over = heir.call("PUT", "new", 1)
    old.wait_for(before_it_took_over)

    refused = back_up(heir, backups, "--follow", check=False)
    assert (refused.returncode, "--take-over" in refused.stderr) == (2, True), refused.stderr
    assert heir.call("CURSOR", "LIST") == []
    new = follow([heir], backups, "--take-over", cluster_id(heir))
    assert old.process.wait(PATIENCE) == 2
    assert "has taken over" in old.log()
    later = heir.call("PUT", "new", 2)
    new.stop()

    assert state(restored(backups, later), later) == state(heir, later)
    assert state(restored(backups, bad), bad) == state(lone, bad)
    expect_no_restore(backups, new_store(), before_it_took_over, "no backup at")


def test_a_copy_from_before_the_last_change_is_refused(start_cluster, tmp_path, follow):
    store, copy, backups = tmp_path / "store", tmp_path / "copy", tmp_path / "backups"
    varve("init", "--store", store)
    node = start_cluster(nodes=1, store=store).nodes[0]
    following = follow([node], backups)
    following.stop()
    node.stop()
    varve("takeover", "--store-has-moved", "--store", shutil.copytree(store, copy))
    node.start()
    following.start()
    node.call("PUT", "k", "the original's")
    following.stop()
    node.stop()

    node = start_cluster(nodes=1, store=copy).nodes[0]
    before = contents(backups)
    for options in ([], ["--follow"]):
        refused = back_up(node, backups, *options, check=False)
        assert (refused.returncode, "a copy" in refused.stderr) == (2, True), refused.stderr
    assert contents(backups) == before


def test_a_date_shows_no_later_write_though_the_clock_is_ahead(
    lone, start_cluster, new_store, follow, restored, clock
):
    first, ahead, backups = new_store(), new_store(), new_store()
    back_up(lone, first)
    clock.set_wall_error(20)
    restore = [BINARY, "restore", "--from", first, "--store", ahead]
    subprocess.run([*clock.prefix, *restore], check=True, capture_output=True)
    node = start_cluster(nodes=1, store=ahead, lease=STEADY_LEASE).nodes[0]
    following = follow([node], backups)

    # A busy machine can make the cluster refuse a date.
    for turn in itertools.count():
        node.call("PUT", "k", f"before {turn}")
        second = int(time.time()) + 1
        wait_until(lambda then=second: time.time() > then + 0.02)
        node.call("PUT", "k", "after")
        date = datetime.datetime.fromtimestamp(second, datetime.UTC).isoformat()
        with contextlib.suppress(redis.ResponseError):
            ts = node.call("GETAT", date, "k")[0]
            break
    assert ts > (second + 10) * 1_000_000
    following.stop()
    assert restored(backups, date).call("GET", "k") == b"before %d" % turn
    expect_no_restore(backups, new_store(), "2001-01-01T00:00:00Z", "no backup at")
    expect_no_restore(backups, new_store(), "-1d", "no backup at")


def test_later_backups_use_the_saved_changes_and_get_past_damage(
    start_cluster, tmp_path, new_store, follow, restored
):
    node = start_cluster(nodes=1, lease=STEADY_LEASE).nodes[0]
    backups = tmp_path / "backups"
    node.call("MSET", "a", 1, "b", 1, "c", 1)

    def follow_writes(keys):
        following = follow([node], backups)
        for key in keys:
            following.wait_for(written := node.call("PUT", key, keys, "EX", 9999))
        following.stop()
        return written, sorted((backups / "changes").iterdir())

    written, segments = follow_writes("a")
    forget_history(node, spans(backups)[0][0] + 1)
    assert "Backed up the rows" in back_up(node, backups, "--keep", 1).stdout
    assert not any(segment.exists() for segment in segments)
    assert restored(backups, "LATEST").digest() == node.digest()

    written, segments = follow_writes("bc")
    holder = next(path for path in segments if int(path.name[:16], 16) >= written)
    lost = segments[segments.index(holder) - 1]
    sound = lost.read_bytes()
    lost.unlink()
    assert "has lost the changes" in varve("verify", "--store", backups, check=False).stdout
    expect_no_restore(backups, new_store(), "LATEST", "has lost the changes", code=1)
    lost.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    assert lost.name in varve("verify", "--store", backups, check=False).stdout
    expect_no_restore(backups, new_store(), written, lost.name, code=1)
    assert "Backed up 3 rows" in back_up(node, backups).stdout
    assert restored(backups, "LATEST").digest() == node.digest()
