"""A refusal must not leave later commands with less protection than the client asked for."""

import time

import pytest
import redis
import varve
from harness import wait_until
from rig.resp import Failure, frames


def set_in_transaction(db, key):
    return db.pipeline(["MULTI"], ("SET", key, "mine"), ["EXEC"])[-1]


def check_one_exec_is_stopped(db, key):
    assert set_in_transaction(db, key) is None
    assert db("GET", key) != b"mine"
    assert db("WATCH", key) == "OK"
    assert set_in_transaction(db, key) == ["OK"]


def lose_the_leader(cluster):
    """Gives the paused leader, and a node that cannot take over."""
    leader, follower = cluster.leader(), cluster.add_node(never_lead=True)
    leader.pause()
    return leader, follower


def test_exec_does_not_commit_after_a_watch_that_was_lagging(start_cluster, connect):
    leader, follower = lose_the_leader(start_cluster(nodes=1))
    db = connect(follower)
    assert db("WATCH", "k").word == "LAGGING"
    leader.resume()
    wait_until(lambda: follower.call("SET", "k", "theirs"))
    check_one_exec_is_stopped(db, "k")


@pytest.mark.parametrize(
    "keys", [[], ["k", ""], ["k", "k" * 4097], range(10_001)], ids=["none", "empty", "long", "many"]
)
def test_exec_does_not_commit_after_a_watch_of_bad_keys(db, key, keys):
    assert db("WATCH", *keys).word == "ERR"
    assert db("WATCH", "another") == "OK"
    check_one_exec_is_stopped(db, key)


def test_exec_does_not_commit_after_a_watch_that_there_was_no_room_for(start_cluster, connect):
    db = connect(start_cluster(nodes=1, client_buffers="1MiB").nodes[0])
    keys = [f"{number:01000}" for number in range(2000)]
    assert db("MGET", *keys).word == "OVERLOADED"
    assert set_in_transaction(db, "other") == ["OK"]
    assert db("WATCH", "k", *keys).word == "OVERLOADED"
    check_one_exec_is_stopped(db, "k")


def test_exec_does_not_commit_after_a_watch_before_logging_in(start_cluster, connect, tmp_path):
    (tmp_path / "password").write_text("secret")
    options = {"password_file": tmp_path / "password", "client_options": {"password": "secret"}}
    db = connect(start_cluster(nodes=1, **options).nodes[0])
    assert db("WATCH", "k").word == "NOAUTH"
    assert db("AUTH", "secret") == "OK"
    check_one_exec_is_stopped(db, "k")


def test_nothing_reaches_this_database_after_a_select_before_logging_in(
    start_cluster, connect, tmp_path
):
    (tmp_path / "password").write_text("secret")
    options = {"password_file": tmp_path / "password", "client_options": {"password": "secret"}}
    db = connect(start_cluster(nodes=1, **options).nodes[0])
    select, login, write = db.pipeline(("SELECT", 1), ("AUTH", "secret"), ("SET", "k", 1))
    assert (select.word, login, write.word) == ("NOAUTH", "OK", "ERR")


def test_a_discard_that_was_turned_away_still_ends_its_transaction(start_cluster, connect):
    db = connect(start_cluster(nodes=1, client_buffers="8MiB").nodes[0])
    assert db("SET", "k", "v") == "OK"
    # This is more than the sockets and the node hold, so what follows it gets OVERLOADED.
    # No reply is read until the second has been sent, and by then the node has taken the rest.
    flood = [("ECHO", bytes(32 << 10))] * 2000
    replies = db.pipeline(*flood, ["MULTI"], ("SET", "k", "x"), ["DISCARD"], *flood)
    multi, write, discard = replies[len(flood) : -len(flood)]
    assert multi.word == write.word == discard.word == "OVERLOADED"
    assert db("GET", "k") == b"v"


@pytest.mark.parametrize("ending", [["UNWATCH"], ["RESET"], ["MULTI", "DISCARD"]], ids=str)
def test_a_failed_watch_ends_as_any_other_does(db, key, ending):
    assert db("WATCH", "").word == "ERR"
    db.pipeline(*([command] for command in ending))
    assert set_in_transaction(db, key) == ["OK"]


def test_redis_py_is_told_that_the_watch_broke(node, key):
    with node.client().pipeline() as pipeline:
        with pytest.raises(redis.ResponseError):
            pipeline.watch(key, "")
        pipeline.multi()
        pipeline.set(key, "mine")
        with pytest.raises(redis.WatchError):
            pipeline.execute()
    assert node.call("GET", key) is None


def test_a_transaction_that_opens_with_an_error_applies_nothing(db, key):
    refusal, queued, outcome = db.pipeline(["MULTI", "now"], ("SET", key, 1), ["EXEC"])
    assert db("GET", key) is None
    assert (refusal.word, queued, outcome.word) == ("ERR", "QUEUED", "EXECABORT")


def test_reads_are_latest_after_a_readwrite_that_was_refused(start_cluster, connect):
    _, follower = lose_the_leader(start_cluster(nodes=1))
    db = connect(follower)
    replies = db.pipeline(["READONLY"], ["MULTI"], ["READWRITE"], ["DISCARD"], ("GET", "k"))
    assert [reply.word for reply in replies if isinstance(reply, Failure)] == ["ERR", "LAGGING"]


def test_a_transaction_that_a_pause_has_overtaken_does_not_blame_the_store(start_cluster, connect):
    _, follower = lose_the_leader(start_cluster(nodes=1))
    db = connect(follower)
    # The transaction is waiting for the leader by the time that the PING's reply leaves.
    db.send(frames([["PING"], ("SET", "k", 1, "GET")]))
    assert db.read() == "PONG"
    follower.pause()
    time.sleep(5)  # Longer than a request may take.
    follower.resume()
    assert db.read().word == "LAGGING"


def test_the_python_client_keeps_state_off_its_shared_connections(node):
    with varve.connect(node.address) as client, pytest.raises(ValueError, match="of its own"):
        client.execute("watch k")
