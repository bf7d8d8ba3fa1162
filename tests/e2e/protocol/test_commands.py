"""Varve's own commands, sent to a leader and to a follower."""

import datetime

import pytest
from harness import STEADY_LEASE, varve, wait_until
from rig.resp import frame

MIB = 1 << 20


def test_a_write_is_read_back_with_its_version(db, key):
    written = db("PUT", key, b"\x00\xff\r\n")
    assert db("NOW") >= written
    for when in ("LATEST", "RECENT", written):
        ts, entries = db("GETAT", when, key, key + b"absent")
        assert ts >= written
        assert entries == [[b"\x00\xff\r\n", written], [None, 0]]
    assert db("GETAT", written - 1, key) == [written - 1, [[None, 0]]]


def test_a_time_may_be_an_instant_or_an_age(db, key):
    written = db("PUT", key, "v")
    epoch = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
    instant = (epoch + datetime.timedelta(seconds=1, microseconds=written)).isoformat()
    ts, entries = db("GETAT", instant, key)
    assert written <= ts <= written + 1_100_000
    assert entries == [[b"v", written]]
    ts, entries = db("GETAT", "-5m", key)
    assert ts < written
    assert entries == [[None, 0]]


def test_each_write_has_its_condition(db, key):
    assert db("UPDATE", key, "a").word == "CONFLICT"
    assert db("DELETE", key).word == "CONFLICT"
    inserted = db("INSERT", key, "a")
    refusal = db("INSERT", key, "b")
    assert refusal.word == "CONFLICT"
    assert key.decode() in refusal.text
    assert str(inserted) in refusal.text
    assert db("UPDATE", key, "b", "IFVERSION", inserted - 1).word == "CONFLICT"
    updated = db("UPDATE", key, "", "IFVERSION", inserted)
    assert db("PUT", key, "c", "READAT", inserted).word == "CONFLICT"
    deleted = db("DELETE", key, "READAT", updated)
    assert db("PUT", key, "c", "READAT", updated).word == "CONFLICT"
    assert db("HISTORY", key) == [[deleted, None], [updated, b""], [inserted, b"a"]]
    assert db("HISTORY", key, "LIMIT", 1) == [[deleted, None]]


def test_a_token_applies_a_write_once_on_any_node(db, key, shared_cluster, connect):
    token = key[-64:]
    first = db("INSERT", key, "v", "TOKEN", token)
    for other in shared_cluster.nodes:
        assert connect(other)("INSERT", key, "v", "TOKEN", token) == first
    assert db("INSERT", key, "different", "TOKEN", token).word == "ERR"


def test_a_commit_applies_all_of_its_ops_or_none(db, key):
    a, b, c = key + b"a", key + b"b", key + b"c"
    first = db("COMMIT", "INSERT", a, 1, "PUT", b, 2, "DEL", c)
    assert db("COMMIT", "PUT", c, 3, "CHECK", a, 0).word == "CONFLICT"
    assert db("COMMIT", "PUT", c, 3, "DEL", c).word == "ERR"
    second = db("COMMIT", "READAT", first, "CHECK", a, first, "UPDATE", a, 4, "DELETE", b)
    assert db("GETAT", "LATEST", a, b, c)[1] == [[b"4", second], [None, 0], [None, 0]]
    assert db("HISTORY", c) == []


def test_limits_are_reached_but_not_passed(db, key):
    def puts(count):
        return [word for i in range(count) for word in ("PUT", b"%b%d" % (key, i), i)]

    assert db("COMMIT", *puts(10_001)).word == "ERR"
    assert db("COMMIT", *puts(10_000)) > 0
    assert db("PUT", key.ljust(4097), "v").word == "ERR"
    assert db("COMMIT", "PUT", key.ljust(4097), "v").word == "ERR"
    assert db("PUT", key.ljust(4096), "v") > 0
    assert db("GETAT", "LATEST", "").word == "ERR"
    assert db("RANGE", "LATEST", "LIMIT", 100_001).word == "ERR"
    assert len(db("RANGE", "LATEST", "PREFIX", key)[2]) <= 1000


def test_the_largest_value_comes_back_whole(db, key):
    value = bytes(range(256)) * (64 * MIB // 256)
    assert db("COMMIT", "PUT", key, value, "PUT", key + b"2", "x").word == "ERR"
    written = db("PUT", key, value)
    [[found, version]] = db("GETAT", "LATEST", key)[1]
    assert (found == value, version) == (True, written)
    assert db("GETRANGE", key, -2, -1) == b"\xfe\xff"


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("", "abcd"),
        ("REV", "dcba"),
        ("FROM b TO c", "bc"),
        ("AFTER a BEFORE d REV", "cb"),
        ("FROM c TO b", ""),
    ],
)
def test_range_keeps_to_its_bounds(db, key, options, expected):
    written = db("COMMIT", *[word for c in b"abcd" for word in ("PUT", key + bytes([c]), c)])
    words = [key + word.encode() if word.islower() else word for word in options.split()]
    rows = [[key + bytes([c]), b"%d" % c, written] for c in expected.encode()]
    assert db("RANGE", written, "PREFIX", key, *words) == [written, None, rows]


@pytest.mark.parametrize(("order", "resume"), [([], "AFTER"), (["REV"], "BEFORE")])
def test_pages_continue_on_any_node(shared_cluster, connect, key, order, resume):
    wires = [connect(node) for node in shared_cluster.nodes]
    keys = [b"%b%02d" % (key, i) for i in range(20)]
    ts = wires[0]("COMMIT", *[word for k in keys for word in ("PUT", k, "v")])
    assert wires[0]("DEL", *keys) == len(keys)
    rows, bound = [], []
    while bound is not None:
        wires.append(wires.pop(0))
        options = ["PREFIX", key, "LIMIT", 3, "KEYSONLY", *order, *bound]
        _, position, page = wires[0]("RANGE", ts, *options)
        rows += page
        bound = position and [resume, position]
    assert rows == [[k, None, ts] for k in sorted(keys, reverse=bool(order))]


def test_a_page_of_keys_has_the_nil_of_its_protocol(shared_cluster, connect, key):
    db = connect(shared_cluster.nodes[0])
    ts = db("PUT", key, "v")
    for protocol, nil in ((2, b"$-1"), (3, b"_")):
        db("HELLO", protocol)
        db.send(frame("RANGE", ts, "PREFIX", key, "KEYSONLY"))
        row = b"*3\r\n$%d\r\n%b\r\n%b\r\n:%d\r\n" % (len(key), key, nil, ts)
        page = b"*3\r\n:%d\r\n%b\r\n*1\r\n%b" % (ts, nil, row)
        assert db.socket.recv(len(page)) == page


def test_digests_agree_on_all_nodes_and_follow_the_rows(shared_cluster, connect, key):
    wires = [connect(node) for node in shared_cluster.nodes]
    ts = wires[0]("COMMIT", "PUT", key + b"a", 1, "PUT", key + b"b", 2)
    digests = [wire("DIGEST", ts, "PREFIX", key) for wire in wires]
    assert digests == [[ts, 2, digests[0][2]]] * 3
    wires[0]("PUT", key + b"b", 3)
    assert wires[1]("DIGEST", "LATEST", "PREFIX", key)[2] != digests[0][2]


def test_pipelined_reads_of_every_kind_are_answered_as_if_sent_alone(db, key):
    keys = [key + b"%d" % number for number in range(60)]
    for number, name in enumerate(keys[:50]):
        written = db("PUT", name, name * (1 if number % 7 else 5000))
        if number == 30:
            db("CHECKPOINT")
    forms = [["GET"], ["GETAT", written], ["GETAT", written - 1], ["GETAT", "never"], ["STRLEN"]]
    reads = [(*form, name) for form in forms for name in keys]
    reads += [(*form, name) for name in keys for form in forms]
    assert db.pipeline(*reads) == [db(*read) for read in reads]


def test_a_pipeline_takes_effect_and_is_answered_in_order(db, key):
    round_ = [("INSERT", key, 1), ("INSERT", key, 2), ("PUT", key), ("INCR", key), ("DELETE", key)]
    replies = db.pipeline(*round_ * 100, ("SET", key, "a"), ("GET", key), ("SET", key, "b"))
    assert [reply.word for reply in replies[1:-3:5]] == ["CONFLICT"] * 100
    assert [reply.word for reply in replies[2:-3:5]] == ["ERR"] * 100
    assert replies[3:-3:5] == [2] * 100
    assert replies[:-3:5] == sorted(set(replies[:-3:5]))
    assert replies[-3:] == ["OK", b"a", "OK"]


def test_a_pin_is_listed_renewed_and_released(db):
    ts = db("NOW")
    pin, pinned = db("PIN", ts, 3600)
    assert pinned == ts
    assert db("REPIN", pin, 600) == "OK"
    [(listed, left)] = [row[1:] for row in db("PINS") if row[0] == pin]
    assert listed == ts
    assert 0 < left <= 600
    assert db.pipeline(("UNPIN", pin), ("UNPIN", pin)) == ["OK", "OK"]
    assert db("REPIN", pin, 600).word == "NOPIN"
    for seconds in (0, -1, 86_401, 2**63 - 1, "soon"):
        assert db("PIN", "LATEST", seconds).word == "ERR"


def test_a_timestamp_far_ahead_is_future(db, key):
    for ts in (db("NOW") + 3600 * 10**6, 2**63 - 1):
        assert db("GETAT", ts, key).word == "FUTURE"
        assert db("PIN", ts, 10).word == "FUTURE"


def test_a_checkpoint_covers_earlier_writes_and_shows_in_info(db, node, key):
    written = db("PUT", key, "v")
    published = db("CHECKPOINT")
    wait_until(lambda: node.info()["varve_checkpoint_id"] >= published)
    info = node.info()
    assert info["varve_name"] == node.name
    assert info["process_id"] == node.process.pid
    assert info["varve_horizon_ts"] < written <= info["varve_checkpoint_ts"]
    assert info["varve_checkpoint_ts"] <= info["varve_applied_ts"]
    assert min(info["varve_epoch"], info["varve_checkpoints_adopted"], info["varve_commands"]) > 0
    assert min(info["varve_lag_ms"], info["varve_ingest_bytes"]) >= 0
    assert db("INFO", "cpu").startswith(b"# CPU\r\nused_cpu_sys:")


def test_only_the_leader_has_a_budget(shared_cluster):
    leader = shared_cluster.leader()
    wait_until(lambda: leader.info()["varve_budget_set_by"] == "flushes")
    for node in shared_cluster.nodes:
        info = node.info()
        assert (info["varve_budget_bytes_per_second"] != 0) == (node is leader)
        assert min(info[f"varve_{c}_backlog_bytes"] for c in ("merges", "purges", "drains")) >= 0


def test_nodes_lists_every_member(db, shared_cluster):
    leader = shared_cluster.leader()
    expected = [
        [node.name.encode(), node.address.encode(), b"leader" if node is leader else b"follower"]
        for node in shared_cluster.nodes
    ]
    assert wait_until(lambda: sorted(db("NODES")) == expected)


def test_settings_change_for_the_whole_cluster(cluster, connect):
    db, other = connect(cluster.follower()), connect(cluster.leader())
    assert db("CONFIG", "SET", "retention", "90s", "Checkpoint-Interval", "250ms") == "OK"
    for change in (["lease", "1ms"], ["lease", "soon"], ["save", ""], ["lease"]):
        assert db("CONFIG", "SET", "retention", "1h", *change).word == "ERR"
    assert other("CONFIG", "GET", "retention") == [b"retention", b"90s"]
    assert other("CONFIG", "GET", "save") == []
    other("HELLO", 3)
    expected = {b"retention": b"90s", b"checkpoint-interval": b"250ms", b"lease": b"1s"}
    expected[b"deputies"] = b"2" if cluster.store.startswith("s3://") else b"0"
    expected[b"cursor-retention"] = b"24h"
    expected[b"durability"] = b"store"
    assert other("CONFIG", "GET", "*") == expected


def test_stepdown_hands_over_to_the_named_node(steady_cluster, connect):
    successor, bystander = steady_cluster.followers()
    db = connect(bystander)
    assert db("STEPDOWN", "no such name").word == "ERR"
    assert db("STEPDOWN", successor.name) == "OK"
    assert steady_cluster.leader() is successor
    assert db("STEPDOWN") == "OK"
    assert steady_cluster.leader() is not successor


def test_what_is_below_the_horizon_is_tooold(start_cluster, connect):
    cluster = start_cluster(
        nodes=2, lease=STEADY_LEASE, retention="1s", checkpoint_interval="100ms"
    )
    db = connect(cluster.follower())
    db("MSET", "a", 1, "b", 2)
    cursor, _ = db("SCAN", 0, "COUNT", 1)
    assert db("WATCH", "a") == "OK"
    old = db("NOW")
    wait_until(lambda: all(node.info()["varve_horizon_ts"] > old for node in cluster.nodes))
    for words in (("GETAT", old, "a"), ("RANGE", old), ("DIGEST", old), ("PIN", old, 10)):
        refusal = db(*words)
        assert refusal.word == "TOOOLD"
        assert str(old) in refusal.text
    assert db("PUT", "a", 3, "READAT", old).word == "TOOOLD"
    assert db("SCAN", cursor).word == "TOOOLD"
    assert db.pipeline(["MULTI"], ("SET", "a", 3), ["EXEC"]) == ["OK", "QUEUED", None]


def test_a_node_with_no_leader_refuses_fresh_reads_but_serves_old_ones(start_cluster, connect):
    cluster = start_cluster(nodes=1)
    db = connect(cluster.add_node(never_lead=True))
    written = db("PUT", "k", "v")
    cluster.nodes[0].kill()
    assert db("PUT", "k", "w").word in ("NOLEADER", "UNKNOWN")
    wait_until(lambda: cluster.nodes[1].info()["varve_lag_ms"] > 5000)
    assert db("GETAT", "RECENT", "k").word == "LAGGING"
    assert db("GET", "k").word == "LAGGING"
    assert db("PUT", "k", "w").word == "NOLEADER"
    assert db("GETAT", written, "k") == [written, [[b"v", written]]]


def test_a_write_with_no_verdict_is_unknown_and_its_token_settles_it(start_cluster, connect):
    # After a lease, the follower may seal the epoch, and so learn that the write was not applied.
    cluster = start_cluster(nodes=1, lease="30s")
    db = connect(cluster.add_node(never_lead=True))
    db("PUT", "k", "v")
    cluster.nodes[0].pause()
    assert db("PUT", "k", "w", "TOKEN", "t").word == "UNKNOWN"
    cluster.nodes[0].resume()
    written = wait_until(lambda: cluster.nodes[1].call("PUT", "k", "w", "TOKEN", "t"))
    assert [row for row in db("HISTORY", "k") if row[1] == b"w"] == [[written, b"w"]]


def test_a_write_to_a_leader_paused_past_its_lease_gets_a_true_error(start_cluster, connect):
    cluster = start_cluster(nodes=1, lease="1s")
    leader, follower = cluster.nodes[0], cluster.add_node(never_lead=True)
    db = connect(follower)
    wait_until(lambda: follower.call("PUT", "k", "v"))
    leader.pause()
    error = db("PUT", "k", "w").word
    leader.resume()
    # No write commits after a later one of its connection.
    wait_until(lambda: isinstance(db("PUT", "later", "v"), int))
    outcomes = {("NOLEADER", b"v"), ("UNKNOWN", b"v"), ("UNKNOWN", b"w")}
    assert (error, wait_until(lambda: follower.call("GET", "k"))) in outcomes


@pytest.mark.parametrize("lost", [False, True])
def test_a_damaged_or_missing_value_is_never_absent(start_cluster, connect, tmp_path, lost):
    store = tmp_path / "store"
    varve("init", "--store", store)
    node = start_cluster(nodes=1, store=store, cache_disk=0).nodes[0]
    node.call("PUT", "k", bytes(range(256)) * 400)
    node.interrupt()
    [blob] = [path for path in (store / "blobs").rglob("*") if path.is_file()]
    size = blob.stat().st_size
    blob.unlink()
    if not lost:
        blob.write_bytes(bytes(size))
    node.start()
    db = connect(node)
    assert db("GET", "k").word == "CORRUPT"
    before, damaged, after = db.pipeline(("GET", "a"), ("GET", "k"), ("GET", "z"))
    assert (before, damaged.word, after) == (None, "CORRUPT", None)
    assert db.pipeline(["MULTI"], ("SET", "other", 1), ("GET", "k"), ["EXEC"])[-1].word == "CORRUPT"
    assert db("EXISTS", "other") == 0
