"""A store that says "not found" of objects that it has costs a node only time."""

import pytest
import redis
from harness import varve, wait_until
from s3_proxy import failure


def hide(proxy, part):
    """Gets and looks miss each object whose path has this part. Gives the paths that they miss."""
    missed = []

    def intercept(method, path):
        if method not in ("GET", "HEAD") or part not in path:
            return None
        missed.append(path)
        return failure(404, "NoSuchKey")

    proxy.intercept = intercept
    return missed


def show_all(proxy):
    proxy.intercept = lambda *_: None


@pytest.fixture
def node(start_cluster, proxied_store):
    node = start_cluster(1, store=proxied_store).leader()
    node.call("SET", "k", "v")
    note = node.cache_dir / "confirmed"
    wait_until(lambda: note.exists() and int(note.read_bytes()[-16:] or b"0", 16), "the note")
    return node


def test_a_running_node_outlasts_a_missing_id(node, proxy):
    past = node.call("NOW")
    hide(proxy, "/cluster")
    with pytest.raises(redis.ResponseError):
        node.client().set("other", "v")
    wait_until(lambda: "`cluster` is missing" in node.log(), "a warning")
    assert node.call("GETAT", past, "k")[1][0][0] == b"v"
    show_all(proxy)
    wait_until(lambda: node.call("SET", "other", "v"), "a write")


@pytest.mark.parametrize("part", ["/cluster", "/manifests/", "/log/", "/probes/"])
def test_a_starting_node_waits_for_what_is_missing(node, proxy, part):
    node.kill()
    hide(proxy, part)
    node.start(wait=False)
    wait_until(lambda: not node.running or "waiting for the store" in node.log(), "a warning")
    assert node.running, node.log()
    show_all(proxy)
    node.wait_until_ready()
    assert node.call("GET", "k") == b"v"


def test_a_missing_value_is_unavailable_and_not_corrupt(node, proxy, start_cluster, proxied_store):
    large = b"x" * 100_000
    node.call("SET", "large", large)
    node.stop()
    reader = start_cluster(1, store=proxied_store).leader()
    hide(proxy, "/blobs/")
    with pytest.raises(redis.ResponseError, match="UNAVAILABLE"):
        reader.client().get("large")
    show_all(proxy)
    assert reader.call("GET", "large") == large


def test_a_restored_cluster_is_known_though_its_origin_is_missing(
    node, proxy, proxied_store, tmp_path
):
    varve("backup", "--node", node.address, "--to", tmp_path / "backups")
    node.stop()
    node.options["store"] = f"{proxied_store}-restored"
    varve("restore", "--from", tmp_path / "backups", "--store", node.options["store"])
    missed = hide(proxy, "/origin")
    node.start()
    assert (node.call("GET", "k"), bool(missed)) == (b"v", True)


def init_over_hidden_store(proxy, store, drives, health=None):
    """All but a trial's objects are out of sight. `drives` answers the question about them."""
    written = []

    def intercept(method, path):
        if path.endswith("/storageinfo"):
            return drives
        if path.startswith("/minio/"):
            return health
        if "probes" in path or method == "POST":
            return None
        if "list-type" in path:
            return 200, b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
        if method == "PUT":
            written.append(path)
        return failure(403, "AccessDenied") if written else failure(404, "NoSuchKey")

    proxy.intercept = intercept
    return varve("init", "--store", store, check=False), written


def test_no_store_is_made_while_drives_are_away(proxy, proxied_store):
    drives = 200, b'{"Disks": [{"state": "ok"}, {"state": "ok"}, {"state": "offline"}]}'
    result, written = init_over_hidden_store(proxy, proxied_store, drives)
    assert (result.returncode, "drives are away" in result.stderr, written) == (1, True, [])


def test_no_store_is_made_over_a_hidden_one_by_a_key_that_cannot_ask(proxy, proxied_store):
    assert not init_over_hidden_store(proxy, proxied_store, failure(403, "AccessDenied"))[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like another S3 server")
def test_no_store_is_made_over_a_hidden_one_with_no_sign_of_minio(proxy, proxied_store):
    no_route = failure(404, "NoSuchBucket")
    assert not init_over_hidden_store(proxy, proxied_store, no_route, health=no_route)[1]
