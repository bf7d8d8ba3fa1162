"""Plain Redis commands: compared with redis-server, and where Varve's design could show through."""

import concurrent.futures
import contextlib
import itertools
import os
import random

import pytest
import redis
from harness import wait_until
from rig.ports import Ports
from rig.processes import spawn

VALUES = ["", "0", "7", "-7", "07", " 1", "text", "a\r\nb", 2**63 - 1, -(2**63), "9" * 5000]
OFFSETS = [0, 1, 3, -1, -2, -9, 4999, 2**63 - 1, -(2**63), "x"]
PATTERNS = ["*", "?", "[ab]", "[^a]", "[b-a]", "a*", "\\a", "[a", "*c"]
TEMPLATES = """
    GET K, GET K, MGET K K K, EXISTS K K, STRLEN K, TYPE K, GETRANGE K N N, GETRANGE K N N,
    SET K V, SET K V, SET K V O, SET K V O O, SETNX K V, MSET K V K V, MSETNX K V K V, MSET K V K,
    DEL K K, UNLINK K, GETDEL K, INCR K, DECR K, INCRBY K V, DECRBY K V,
    MULTI, MULTI, MULTI, EXEC, EXEC, EXEC, DISCARD, WATCH K, WATCH K K, UNWATCH,
    PING, PING V, ECHO V, SELECT 0, GET
"""


# Each time is absolute and far off, or else past, so that no reply depends on a clock.
SECONDS = [4_000_000_000, 4_000_000_001, 5_000_000_000]
MILLIS = [4_000_000_000_000, 4_000_000_000_499, 4_000_000_000_500]
BAD_TIMES = [0, -5, "x", 2**63 - 1]
EXPIRY_TEMPLATES = """
    GET K, EXISTS K K, PEXPIRETIME K, PEXPIRETIME K, PEXPIRETIME K, EXPIRETIME K, PERSIST K,
    SET K V, SET K V O, SET K V EXAT F, SET K V EXAT F O, SET K V O PXAT M, SET K V EXAT F PXAT M,
    SET K V EX B, SETEX K B V, PSETEX K B V, SET K V EXAT, MSET K V K V, SETNX K V, INCR K, INCR K,
    EXPIREAT K T, EXPIREAT K T C, EXPIREAT K T C, PEXPIREAT K M C C, EXPIRE K B, PEXPIRE K B C,
    GETEX K, GETEX K PERSIST, GETEX K EXAT T, GETEX K PXAT M, GETEX K EX B, GETEX K KEEPTTL,
    DEL K, GETDEL K, MULTI, MULTI, MULTI, EXEC, EXEC, WATCH K
"""


@pytest.fixture(scope="module")
def redis_port(tmp_path_factory):
    directory = tmp_path_factory.mktemp("redis")
    with contextlib.closing(Ports()) as ports:
        port = ports.take()
        command = ["redis-server", "--bind", "127.0.0.1", "--port", port, "--save", ""]
        with spawn(command, directory / "redis.log", cwd=directory) as server:
            try:
                with redis.Redis("127.0.0.1", port) as client:
                    wait_until(client.ping, "redis-server")
                yield port
            finally:
                server.kill()


def random_command(draw, key, templates):
    blanks = {
        "K": [key + name for name in (b"a", b"b", b"c")],
        "V": VALUES,
        "N": OFFSETS,
        "O": ["NX", "XX", "GET", "get", "KEEPTTL", "NONSENSE"],
        "T": [*SECONDS, 1, 0, "x"],
        "F": SECONDS,
        "M": MILLIS,
        "B": BAD_TIMES,
        "C": ["NX", "XX", "GT", "lt"],
    }
    template = draw.choice(templates.split(",")).split()
    return [draw.choice(blanks.get(word, [word])) for word in template]


def without_watch_inside_multi(commands, wire, in_multi):
    """Redis lets such a transaction go on. `in_multi` is the set of the wires that are in one."""
    for command in commands:
        if command[0] == "MULTI":
            in_multi.add(wire)
        elif command[0] in ("EXEC", "DISCARD"):
            in_multi.discard(wire)
        yield ["UNWATCH"] if command[0] == "WATCH" and wire in in_multi else command


def scan(db, *options):
    cursor, keys = 0, []
    while cursor != b"0":
        cursor, page = db("SCAN", cursor, *options)
        keys += page
    return keys


@pytest.mark.parametrize("templates", [TEMPLATES, EXPIRY_TEMPLATES], ids=["plain", "expiry"])
@pytest.mark.parametrize("protocol", [2, 3])
@pytest.mark.parametrize("seed", range(3))
def test_random_commands_get_the_same_bytes_as_from_redis(
    shared_cluster, redis_port, connect, key, protocol, seed, templates
):
    draw = random.Random(f"{seed}/{protocol}")
    pairs = [(connect(node), connect(redis_port)) for node in shared_cluster.nodes]
    for wire in itertools.chain(*pairs):
        wire("HELLO", protocol)
    in_multi = set()
    for _ in range(400):
        ours, theirs = draw.choice(pairs)
        commands = [random_command(draw, key, templates) for _ in range(draw.randint(1, 6))]
        commands = list(without_watch_inside_multi(commands, ours, in_multi))
        ours.transcript, theirs.transcript = bytearray(), bytearray()
        assert ours.pipeline(*commands) == theirs.pipeline(*commands), commands
        assert ours.transcript == theirs.transcript, commands


def test_transactions_that_write_before_they_read_change_expiries_as_redis_does(
    db, redis_port, connect, key
):
    """A transaction with a large value does so at once, and any other after a conflict."""
    draw, theirs = random.Random(1), connect(redis_port)
    templates = EXPIRY_TEMPLATES[: EXPIRY_TEMPLATES.index(", MULTI")]
    ends = [(read, key + name) for name in (b"a", b"b", b"c") for read in ("GET", "PEXPIRETIME")]
    for _ in range(40):
        steps = [random_command(draw, key, templates) for _ in range(draw.randint(1, 8))]
        commands = [["MULTI"], ("SET", key, bytes(2**20)), *steps, ["EXEC"], *ends]
        assert db.pipeline(*commands) == theirs.pipeline(*commands), steps


def test_scan_matches_the_same_keys_as_redis(db, redis_port, connect):
    theirs = connect(redis_port)
    for wire in (db, theirs):
        wire("MSET", *[word for name in ("a", "b", "c", "ac", "[a") for word in (f"s:{name}", 1)])
    for pattern in PATTERNS:
        options = ["MATCH", f"s:{pattern}", "COUNT", 2]
        assert scan(db, *options) == sorted(scan(theirs, *options)), pattern
    assert scan(db, "TYPE", "hash") == []
    for words in (["x"], [0, "COUNT", 0], [0, "COUNT", "x"], [0, "MATCH"]):
        assert db("SCAN", *words) == theirs("SCAN", *words)


def test_one_scan_sees_one_timestamp_at_any_node(db, shared_cluster, connect, key):
    nodes = shared_cluster.nodes
    wait_until(lambda: all(len(node.call("NODES")) == len(nodes) for node in nodes))
    turns = itertools.cycle([nodes[0], *nodes])
    keys = [b"%b%02d" % (key, i) for i in range(30)]
    db("MSET", *[word for k in keys for word in (k, 1)])
    options = ["MATCH", key.replace(b"[", b"\\[") + b"*", "COUNT", 7]
    cursor, found = db("SCAN", 0, *options)
    db.pipeline(("DEL", *keys), ("SET", key + b"99", 1))
    while cursor != b"0":
        assert int(cursor) < 2**53
        cursor, page = connect(next(turns))("SCAN", cursor, *options)
        found += page
    assert found == keys
    assert "invalid cursor" in db("SCAN", 12345).text


def test_ifeq_and_delifeq_compare_the_whole_value(db, key):
    assert db("SET", key, "a", "IFEQ", "") is None
    assert db("DELIFEQ", key, "") == 0
    db("SET", key, "ab")
    assert db("SET", key, "c", "IFEQ", "a") is None
    assert db("SET", key, "c", "IFEQ", "a", "GET") == b"ab"
    assert db("SET", key, "c", "IFEQ", "ab") == "OK"
    assert db("SET", key, "d", "IFEQ", "c", "NX").word == "ERR"
    assert db.pipeline(("DELIFEQ", key, "d"), ("DELIFEQ", key, "c"), ("GET", key)) == [0, 1, None]


def test_exec_writes_at_one_timestamp(db, key):
    a, b = key + b"a", key + b"b"
    replies = db.pipeline(["MULTI"], ("SET", a, 1), ("INCR", a), ("INCR", b), ("GET", a), ["EXEC"])
    assert replies[-1] == ["OK", 2, 1, b"2"]
    [[version, value]] = db("HISTORY", a)
    assert (value, db("HISTORY", b)) == (b"2", [[version, b"1"]])


def test_watch_sees_a_key_that_came_and_went(db, key, shared_cluster, connect):
    other = connect(shared_cluster.followers()[1])
    db("WATCH", key)
    other.pipeline(("SET", key, 1), ("DEL", key))
    assert db.pipeline(["MULTI"], ("SET", key + b"x", 1), ["EXEC"])[-1] is None
    assert db("EXISTS", key + b"x") == 0


def test_each_key_is_watched_from_its_own_time(db, node, key, connect):
    early, late, unwatched = key + b"early", key + b"late", key + b"unwatched"
    db("WATCH", early)
    connect(node)("MSET", late, 1, unwatched, 1)
    db("WATCH", late)
    assert db.pipeline(["MULTI"], ("INCR", late), ("INCR", unwatched), ["EXEC"])[-1] == [2, 2]


def race(cluster, connect, client):
    """Runs `client` on several connections to each node at once, and joins their lists."""
    wires = [connect(node) for node in cluster.nodes * 4]
    with concurrent.futures.ThreadPoolExecutor(len(wires)) as pool:
        return list(itertools.chain(*pool.map(client, wires)))


def test_racing_transactions_on_hot_counters_all_commit_in_some_order(shared_cluster, connect, key):
    a, b = key + b"a", key + b"b"
    steps = [("INCR", a), ("GET", b), ("DECRBY", b, 2), ("INCR", a), ("DEL", key), ("SET", key, 1)]

    def client(db):
        return [db.pipeline(["MULTI"], *steps, ["EXEC"])[-1] for _ in range(20)]

    assert sorted(race(shared_cluster, connect, client)) == [
        [n + 1, b"%d" % -n if n else None, -n - 2, n + 2, min(n, 1), "OK"] for n in range(0, 480, 2)
    ]


def test_racing_rate_limiters_each_count_and_only_the_first_sets_the_expiry(
    shared_cluster, connect, key
):
    steps = [("INCR", key), ("EXPIRE", key, 1000, "NX")]

    def client(db):
        return [db.pipeline(["MULTI"], *steps, ["EXEC"])[-1] for _ in range(10)]

    assert sorted(race(shared_cluster, connect, client)) == [[n + 1, n == 0] for n in range(120)]
    assert 900 < connect(shared_cluster.leader())("TTL", key) <= 1000


def test_racing_swaps_pass_each_value_on_once(shared_cluster, connect, key):
    def client(db):
        return [(db("SET", key, new, "GET"), new) for new in (os.urandom(8) for _ in range(10))]

    swaps = race(shared_cluster, connect, client)
    successors, value = dict(swaps), None
    for _ in swaps:
        value = successors.pop(value)
    assert value == connect(shared_cluster.leader())("GET", key) is not None


def test_readonly_still_reads_its_own_writes(db, key):
    replies = db.pipeline(["READONLY"], ("SET", key, 1), ("GET", key), ["READWRITE"], ("GET", key))
    assert replies == ["OK", "OK", b"1", "OK", b"1"]


def test_what_is_left_out_is_refused_by_name(db, key):
    assert "data types" in db("LPUSH", key, 1).text
    assert (db("SELECT", 1).word, db("SELECT", 0)) == ("ERR", "OK")
    replies = db.pipeline(["MULTI"], ("SET", key, 1), ("PUT", key, 1), ["EXEC"], ("GET", key))
    assert "not allowed inside MULTI" in replies[2].text
    assert (replies[3].word, replies[4]) == ("EXECABORT", None)


def test_hello_switches_protocol_and_reset_undoes_everything(db):
    assert db("HELLO", 4).word == "NOPROTO"
    hello = db("HELLO", 3, "SETNAME", "dispatcher")
    assert list(hello) == [b"server", b"version", b"proto", b"id", b"mode", b"role", b"modules"]
    assert (hello[b"proto"], hello[b"id"]) == (3, db("CLIENT", "ID"))
    assert db("CLIENT", "GETNAME") == b"dispatcher"
    assert db.pipeline(["MULTI"], ["RESET"], ("CLIENT", "GETNAME")) == ["OK", "RESET", None]
    assert db("HELLO")[4:6] == [b"proto", 2]


def test_command_describes_the_commands(db):
    assert len(db("COMMAND")) == db("COMMAND", "COUNT")
    assert db("COMMAND", "INFO", "mset", "nonsense") == [
        [b"mset", -3, ["write"], 1, -1, 2, []],
        None,
    ]
