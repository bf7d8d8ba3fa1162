"""MAXTS, and what the Python client makes of a write that it gives up."""

import subprocess
import threading

import pytest
import varve
from harness import wait_until
from previous_release import needs_previous, restart, start_previous
from rig.nodes import BINARY
from stand_in import stand_in

NEVER = 2**63 - 1


@pytest.fixture
def wire(shared_cluster, connect):
    return connect(shared_cluster.follower())


@pytest.mark.parametrize(
    "command",
    [
        *(f"{verb} {{key}} v" for verb in ("PUT", "UPDATE", "COMMIT PUT", "WITHDEADLINE SET")),
        "INSERT {key}-new v",
        "DELETE {key}",
        "WITHDEADLINE GETDEL {key}",
        "PIN LATEST 1",
        "REPIN {pin} 60",
        "UNPIN {pin}",
        "CONFIG SET slowlog-log-slower-than 10000",
        "CONFIG SET deputies 0",
        "STEPDOWN {leader}",
    ],
)
def test_a_change_takes_effect_by_its_maxts_or_is_late(shared_cluster, wire, key, command):
    wire("PUT", key, "old")
    pin, now = wire("PIN", "LATEST", 60)
    names = {"key": key.decode(), "pin": pin, "leader": shared_cluster.leader().name}
    words = [word.format(**names) for word in command.split()]
    late = wire(*words, "MAXTS", now - 1_000_000)
    assert (late.word, "MAXTS" in late.text, wire("GET", key)) == ("LATE", True, b"old")
    assert not hasattr(wire(*words, "maxts", NEVER), "word")


@pytest.mark.parametrize("rest", [[], ["soon"], [1, "MAXTS", 2], [1, "NOTAFTER", 2]])
def test_a_write_has_one_deadline(wire, key, rest):
    assert wire("PUT", key, "v", "MAXTS", *rest).word == "ERR"


def test_copies_with_either_deadline_are_one_write(wire, key):
    write = "INSERT", key, "v", "TOKEN", key[-60:]
    first = wire(*write, "MAXTS", NEVER)
    assert wire(*write, "NOTAFTER", 0) == wire(*write, "MAXTS", 0) == wire(*write) == first


@pytest.mark.parametrize(("own", "wrapped"), [(0, NEVER), (NEVER, 0)])
@pytest.mark.parametrize("token", [[], ["TOKEN", "wrapped"]])
def test_the_earlier_of_a_wrapped_pair_counts(wire, key, own, wrapped, token):
    write = "PUT", key, "v", *token, "NOTAFTER", own
    assert wire("WITHDEADLINE", *write, "MAXTS", wrapped).word == "LATE"


def test_fresh_reads_go_on_while_the_python_clients_write_waits_for_the_store(
    start_cluster, proxy, proxied_store
):
    cluster = start_cluster(3, store=proxied_store)
    wait_until(lambda: cluster.leader().call("CONFIG", "SET", "deputies", 2, "lease", "10s"))
    wait_until(lambda: "," in cluster.leader().info()["varve_deputies"], "two deputies")
    leader, store_is_back = cluster.leader(), threading.Event()
    with varve.connect(cluster.follower().address, timeout=45) as db:
        db.put("k", "old")
        commits = leader.info()["varve_commits"]
        writer = threading.Thread(target=db.put, args=("k", "new"))
        proxy.intercept = lambda *_: store_is_back.wait() and None
        try:
            writer.start()
            wait_until(lambda: leader.info()["varve_commits"] > commits, "the verdict")
            assert [node.call("GET", "k") for node in cluster.nodes] == [b"old"] * 3
        finally:
            store_is_back.set()
            writer.join()
        assert db.get("k").value == b"new"


@pytest.mark.parametrize(("strict", "word"), [(False, b"MAXTS"), (True, b"NOTAFTER")])
def test_a_write_that_is_given_up_is_settled_and_names_its_deadline(strict, word):
    with stand_in() as relay:
        relay.script = lambda _: None
        db = varve.connect(relay.address, timeout=1, patience=0, strict_deadlines=strict)
        with db, pytest.raises(varve.UnknownOutcomeError) as unknown:
            db.put("k", "v")
    [[*_, option, deadline]] = relay.copies
    assert (option, unknown.value.settled, unknown.value.deadline) == (word, True, int(deadline))


@pytest.mark.parametrize(
    "later", [lambda db: db.get("k"), lambda db: db.get("k", "RECENT"), lambda db: db.put("k", "w")]
)
def test_later_calls_wait_until_the_cluster_has_passed_an_unsettled_write(later):
    with stand_in() as relay:
        now = [10**15]
        relay.clock, relay.script = lambda: now[0], lambda _: None
        with varve.connect(relay.address, timeout=1, patience=0) as db:
            with pytest.raises(varve.UnknownOutcomeError) as unknown:
                db.put("k", "v")
            assert not unknown.value.settled
            row = b"*2\r\n:%d\r\n*1\r\n*2\r\n$1\r\nv\r\n:1" % unknown.value.deadline
            relay.script = lambda words: row if words[0] == b"GETAT" else b":1"
            with pytest.raises(varve.LaggingError, match="may still commit"):
                later(db)
            assert len(relay.copies) == 1
            assert db.get("k", at=1).value == b"v"
            now[0] = unknown.value.deadline
            assert later(db)


@needs_previous
def test_deadlines_hold_while_nodes_of_the_previous_release_remain(
    start_cluster, new_store, connect, tmp_path
):
    old, new = start_previous(start_cluster, new_store(), nodes=2).nodes
    restart(new, BINARY)
    rows = tmp_path / "rows.jsonl"
    for leader in old, new:
        wait_until(lambda leader=leader: leader.call("STEPDOWN", leader.name))
        pin, now = wait_until(lambda: new.call("PIN", "LATEST", 60))
        for words in ("PUT", "k", "late"), ("UNPIN", pin):
            assert connect(new)(*words, "MAXTS", now).word == "LATE"
        for node in old, new:
            rows.write_text(f'{{"key":"imported","value":"{node.name}"}}\n')
            subprocess.run([BINARY, "import", f"--node={node.address}", rows], check=True)
            with varve.connect(node.address) as db:
                db.put("k", node.name)
                db.repin(pin, 60)
                values = [row.value for row in db.get_many(["k", "imported"])]
            assert values == [node.name.encode()] * 2
