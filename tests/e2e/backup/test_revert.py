"""`varve revert`."""

import contextlib
import itertools
import json
import random
import subprocess
import threading

import redis
from harness import STEADY_LEASE, varve, wait_until
from rig.nodes import BINARY


def revert(node, *options, **more):
    return varve("revert", "--node", node.address, *options, **more)


def rows(node, when="LATEST"):
    """Each key's value and expiry."""
    found, after = {}, ()
    while True:
        when, last, page = node.call("RANGE", when, "WITHEXPIRES", "LIMIT", 100_000, *after)
        found |= {key: (value, expiry) for key, value, _, expiry in page}
        if last is None:
            return found
        after = ("AFTER", last)


def left(done):
    return {line["key"]: line for line in map(json.loads, done.stdout.splitlines())}


def test_it_undoes_the_span_and_lists_what_it_leaves(lone):
    names = ["changed", "deleted", "again", "ended", "lasting", "same", "outside"]
    lone.client().mset({f"a/{name}": "old" for name in names} | {"b": "old", "c": "old"})
    for number in range(3):
        lone.call("PUT", f"a/huge{number}", random.Random(number).randbytes(25 << 20))
    lone.call("SET", "a/persisted", "old", "EX", 9999)
    lone.call("SET", "a/expiring", "old", "EX", 9999)
    to = lone.call("PUT", "a/empty", "")
    before = rows(lone)

    lone.call("MSET", "a/changed", "bad", "a/again", "bad", "a/new", "bad", "b", "bad", "c", "bad")
    lone.call("MSET", "a/same", "old", "a/expiring", "bad", "a/fleeting", "bad")
    lone.call("DEL", "a/deleted", "a/empty", "a/fleeting", "a/huge0", "a/huge1", "a/huge2")
    lone.call("PERSIST", "a/persisted")
    lone.call("EXPIRE", "a/lasting", 9999)
    # It expires after the span, which is nobody's write.
    until = lone.call("COMMIT", "PEXPIRE", "a/ended", 50)
    wait_until(lambda: lone.call("CHANGES", until)[1], "the key's delete")
    again = lone.call("PUT", "a/again", "good")
    lone.call("PUT", "a/outside", "good")
    span = ("--to", to, "--until", until, "--prefix", "a/", "--prefix", "b", "--prefix", "a/e")
    expected = before | {b"a/again": (b"good", 0), b"a/outside": (b"good", 0), b"c": (b"bad", 0)}

    digest = lone.digest()
    dry = revert(lone, *span, "--dry-run")
    assert "15 keys were written in that span: 11 to put back, 1 to delete, 2 already" in dry.stderr
    listing = {"a/again": {"key": "a/again", "value": "good", "version": again, "old": "old"}}
    assert left(dry) == listing
    for answer in ("", "no\n"):
        assert revert(lone, *span, input=answer, check=False).returncode == 2
    assert (lone.digest(), lone.call("PINS"), lone.call("CURSOR", "LIST")) == (digest, [], [])

    assert left(revert(lone, *span, input="y\n")) == listing
    assert rows(lone) == expected
    digest = lone.digest()
    assert left(revert(lone, *span, "--yes")) == listing
    assert (lone.digest(), lone.call("PINS"), lone.call("CURSOR", "LIST")) == (digest, [], [])


def test_a_refusal_names_its_cause(start_cluster):
    node = start_cluster(nodes=1, lease=STEADY_LEASE).nodes[0]
    to = node.call("PUT", "k", 1)
    node.call("PUT", "k", 2)
    for words, *options in [
        ("TOOOLD", "--to", 1),
        ("is not a time", "--to", "yesterday"),
        ("before --to", "--to", "LATEST", "--until", to),
        ("FUTURE", "--to", to, "--until", to + 10**12),
        ("--prefix", "--to", to, "--prefix", ""),
    ]:
        done = revert(node, *options, "--yes", check=False)
        assert (done.returncode > 0, words in done.stderr) == (True, True), done.stderr
    assert (node.call("GET", "k"), node.call("PINS")) == (b"2", [])


def test_no_write_is_lost_though_it_and_the_leader_are_killed(start_cluster):
    cluster, keys = start_cluster(), [b"row/%05d" % number for number in range(30_000)]

    def write_all(value):
        for first in range(0, len(keys), 5000):
            rows = dict.fromkeys(keys[first : first + 5000], value)
            wait_until(lambda rows=rows: cluster.leader().client().mset(rows))
        return wait_until(lambda: cluster.leader().call("NOW"))

    to, until = write_all("good"), write_all("bad")
    clients, stop = [node.client() for node in cluster.nodes], threading.Event()
    sent, acknowledged = {}, set()

    def write():
        for number, key in enumerate(random.Random(4).sample(keys, len(keys) // 2)):
            if stop.is_set():
                return
            sent[key] = b"later %d" % number
            with contextlib.suppress(redis.RedisError):
                clients[number % len(clients)].set(key, sent[key])
                acknowledged.add(key)

    nodes = [f"--node={node.address}" for node in cluster.nodes]
    command = ["revert", *nodes, "--to", str(to), "--until", str(until), "--yes"]
    writer = threading.Thread(target=write)
    writer.start()
    try:
        wait_until(lambda: acknowledged)
        for victim, place in zip(("revert", "leader"), itertools.count(200, 8000)):
            with subprocess.Popen([BINARY, *command], stdout=subprocess.DEVNULL) as process:
                near = keys[place : place + 100]
                wait_until(lambda near=near: b"good" in cluster.leader().call("MGET", *near))
                if victim == "revert":
                    process.kill()
                else:
                    cluster.leader().restart()
        assert process.returncode == 0
    finally:
        stop.set()
        writer.join()

    found = {key: value for key, (value, _) in wait_until(lambda: rows(cluster.leader())).items()}
    assert len(found) == len(keys)
    for key, value in found.items():
        assert value == sent.get(key) or (value == b"good" and key not in acknowledged)
    assert left(varve(*command)).keys() == {k.decode() for k in keys if found[k] != b"good"}
    assert cluster.leader().call("CURSOR", "LIST") == []


def test_a_value_that_expired_in_the_span_does_not_come_back(lone):
    to = lone.call("PUT", "lock", "old", "PX", 50)
    wait_until(lambda: lone.call("CHANGES", to)[1], "the key's delete")
    lone.call("PUT", "lock", "bad")
    revert(lone, "--to", to, "--yes")
    assert rows(lone) == {}
