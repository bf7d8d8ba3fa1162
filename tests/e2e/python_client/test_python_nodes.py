"""Which nodes the Python client uses, and what it may believe of the next one."""

import contextlib
import socket
import time

import pytest
import varve
from harness import PATIENCE, wait_until
from harness import varve as run
from stand_in import stand_in


@pytest.mark.parametrize("password", [None, "another"])
def test_another_cluster_at_a_nodes_address_is_passed_over(
    start_cluster, new_store, tmp_path, password
):
    cluster = start_cluster(2)
    taken = cluster.follower()
    with varve.connect([taken.address, cluster.leader().address], patience=PATIENCE) as db:
        version = db.put("k", "v")
        taken.kill()
        taken.change_store(new_store())
        run("init", "--store", taken.options["store"])
        if password:
            taken.options["password_file"] = tmp_path / "password"
            taken.options["password_file"].write_text(password)
        taken.start(wait=False)
        wait_until(lambda: taken.client(password=password).execute_command("NOW"))
        assert db.get("k") == (b"k", b"v", version)


def test_a_client_with_only_another_clusters_node_says_so(start_cluster, new_store):
    [node] = start_cluster(1).nodes
    with varve.connect(node.address, patience=0) as db:
        node.change_store(new_store())
        run("init", "--store", node.options["store"])
        node.restart()
        with pytest.raises(varve.UnreachableError, match="another cluster"):
            db.put("k", "v")
    assert node.call("GET", "k") is None


READS = {
    "get": lambda db: db.get("k", "RECENT"),
    "range": lambda db: db.range(at="recent").rows[0],
    "snapshot": lambda db: db.snapshot("RECENT").get("k"),
    "raw getat": lambda db: varve.Row(b"k", *db.execute("GETAT", "RECENT", "k")[1][0]),
    "raw range": lambda db: varve.Row(*db.execute("range", "recent")[2][0]),
}


@pytest.mark.parametrize("read", READS)
@pytest.mark.parametrize("seen_by", ["put", "execute", "history"])
def test_recent_sees_what_the_client_has_at_a_node_that_is_behind(start_cluster, seen_by, read):
    """The node answers the first RECENT read as if it had not yet applied the write."""
    [node] = start_cluster(1).nodes
    with varve.connect(node.address) as db:
        behind = db.put("k", "old")
        if seen_by == "put":
            db.put("k", "new")
        elif seen_by == "execute":
            db.execute("SET", "k", "new")
        else:
            node.call("PUT", "k", "new")
            assert db.history("k")[0].value == b"new"
        call = db._session._router.call

        def lag(words, *rest, **options):
            return call(
                [behind if str(word).upper() == "RECENT" else word for word in words],
                *rest,
                **options,
            )

        db._session._router.call = lag
        assert READS[read](db).value == b"new"


def test_an_idle_client_forgets_no_node_on_the_word_of_one_that_is_cut_off(monkeypatch):
    clock = time.monotonic
    with stand_in() as near, stand_in() as far:
        near.nodes = [("near", near.address, "follower"), ("far", far.address, "leader")]
        near.script = far.script = lambda _: b":1"
        with varve.connect(near.address, patience=5) as db:
            near.nodes = near.nodes[:1]
            monkeypatch.setattr(time, "monotonic", lambda: clock() + 700)
            db.put("k", "v")
            monkeypatch.setattr(time, "monotonic", lambda: clock() + 1400)
            near.script = lambda _: b"-NOLEADER cut off"
            assert db.put("k", "v") == 1


def test_a_zone_of_silent_nodes_leaves_time_to_try_the_healthy_one():
    with stand_in() as first, stand_in() as last, contextlib.ExitStack() as zone:
        silent = [zone.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3)]
        addresses = [f"127.0.0.1:{server.getsockname()[1]}" for server in silent]
        first.script = lambda _: b"-NOLEADER cut off"
        last.script = lambda _: b":1"
        with varve.connect([first.address, *addresses, last.address], patience=10) as db:
            assert db.put("k", "v") == 1


def test_a_node_with_a_malformed_address_is_left_out():
    with stand_in() as node:
        node.nodes = [("odd", "host\n:7400", "follower")]
        node.script = lambda _: b":1"
        with varve.connect(node.address) as db:
            assert db.put("k", "v") == 1
