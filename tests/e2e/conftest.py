"""Fixtures for tests of real clusters.

VARVE_BINARY chooses the program (build/varve by default). VARVE_TEST_STORE=s3 puts every store in a
MinIO on loopback, and leaves out the tests that it would make no difference to.
"""

import contextlib
import itertools
import os
import shutil
import uuid
from urllib.parse import urlsplit

import pytest
from harness import STEADY_LEASE, Cluster, varve
from minio_server import BUCKET, running_minio
from rig.clocks import Clock
from rig.delay import delayed
from rig.ports import Ports
from rig.processes import flags
from s3_proxy import running_proxy
from wire import Wire

SETTINGS = ("deputies", "retention", "checkpoint_interval", "lease")
# These files have tests that take a minute or more, which would hold up the end of a parallel run.
LONGEST = (
    "test_deadlines",
    "test_python_package",
    "test_late_after_a_cut",
    "test_late_in_a_backlog",
    "test_late_unseen",
    "test_bench",
    "test_connections",
)
# Each test in these files brings a store of its own, and never calls `new_store`.
OWN_STORES = (
    "test_absent_drives",
    "test_after_failover",
    "test_backup_garbage",
    "test_backup_races",
    "test_crowded_looks",
    "test_deltas",
    "test_drives_in_turn",
    "test_false_misses",
    "test_full_backup_store",
    "test_full_minio",
    "test_full_store",
    "test_half_hidden_store",
    "test_lost_tail",
    "test_lost_voucher",
    "test_lying_store",
    "test_minio_syncs",
    "test_offline_upgrade",
    "test_own_store",
    "test_partly_writable_store",
    "test_power_cut",
    "test_reboot",
    "test_replacing_creates",
    "test_reports_of_drives",
    "test_rollback",
    "test_root",
    "test_seats",
    "test_stalled_store",
    "test_store_outage",
    "test_unsynced_minio",
    "test_verify",
    "test_verify_on_minio",
    "test_versioned_bucket",
)
ON_S3 = os.environ.get("VARVE_TEST_STORE") == "s3"


def takes_any_store(item):
    return "new_store" in item.fixturenames and item.path.stem not in OWN_STORES


def pytest_collection_modifyitems(config, items):
    if ON_S3:
        config.hook.pytest_deselected(items=[item for item in items if not takes_any_store(item)])
        items[:] = filter(takes_any_store, items)
    items.sort(key=lambda item: [item.path.stem != name for name in LONGEST])


@pytest.fixture(scope="session")
def tmp_path_factory(request, tmp_path_factory):
    """Keeps the files only after a failure. A run leaves several GiB, and pytest keeps three."""
    yield tmp_path_factory
    if not request.session.testsfailed:
        shutil.rmtree(tmp_path_factory.getbasetemp(), ignore_errors=True)


@pytest.fixture(scope="session")
def minio(tmp_path_factory):
    """The URL of a bucket. The AWS_ variables point at its server for the rest of the run."""
    directory = tmp_path_factory.mktemp("minio")
    (directory / "data" / BUCKET).mkdir(parents=True)
    with running_minio(directory, "data"):
        yield f"s3://{BUCKET}"
    shutil.rmtree(directory)


@pytest.fixture(scope="session")
def new_store(request, tmp_path_factory):
    """Call it for the URL of an empty store."""
    if ON_S3:
        bucket = request.getfixturevalue("minio")
        yield lambda: f"{bucket}/{uuid.uuid4().hex}"
    else:
        directory = tmp_path_factory.mktemp("stores")
        numbers = itertools.count()
        yield lambda: str(directory / str(next(numbers)))
        shutil.rmtree(directory)


@pytest.fixture
def proxy(minio):
    """Stands before `minio` during the test."""
    with running_proxy() as server:
        yield server


@pytest.fixture
def proxied_store(minio, proxy):
    """The URL of a new cluster's store, which nodes reach through `proxy`. It has no deputies, so
    that every fresh read passes the proxy."""
    url = f"{minio}/{uuid.uuid4().hex}"
    varve("init", "--store", url, "--deputies", 0)
    return url


@contextlib.contextmanager
def closing_clusters(tmp_path_factory, new_store):
    with contextlib.ExitStack() as clusters:

        def start(nodes=3, store=None, client_options=None, **options):
            settings = {name: options.pop(name) for name in SETTINGS if name in options}
            if store is None:
                store = new_store()
                varve("init", "--store", store, *flags(settings))
            cluster = Cluster(
                tmp_path_factory.mktemp("nodes"), store, options, client_options or {}
            )
            clusters.callback(cluster.close)
            for node in [cluster.add_node(wait=False) for _ in range(nodes)]:
                node.wait_until_ready()
            return cluster

        yield start


@pytest.fixture
def start_cluster(tmp_path_factory, new_store):
    """Call it for a ready cluster, with any of init's and serve's options.

    start_cluster(nodes=2, retention="1s", cache_disk=0) makes a new store, and
    start_cluster(store=url) serves one that already holds a cluster.
    """
    with closing_clusters(tmp_path_factory, new_store) as start:
        yield start


@pytest.fixture
def cluster(start_cluster):
    """Three nodes with the default settings, for this test alone."""
    return start_cluster()


@pytest.fixture
def steady_cluster(start_cluster):
    """The same, but a busy machine does not move its lead. Not for tests of faults."""
    return start_cluster(lease=STEADY_LEASE)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory, new_store):
    """Three nodes for a whole file of tests, which leave its nodes and settings alone."""
    with closing_clusters(tmp_path_factory, new_store) as start:
        yield start(lease=STEADY_LEASE)


@pytest.fixture
def start_behind_link(minio, start_cluster, monkeypatch, free_port):
    """Call it for a node whose way to its store has that delay and pace."""
    real = urlsplit(os.environ["AWS_ENDPOINT_URL"])
    with contextlib.ExitStack() as stack:

        def start(delay=lambda: 0, pace=None, lease="1s", **options):
            store = f"{minio}/{uuid.uuid4().hex}"
            varve("init", "--store", store, "--lease", lease)
            link = delayed(("127.0.0.1", free_port), (real.hostname, real.port), delay, pace)
            monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://{stack.enter_context(link)}")
            cluster = start_cluster(1, store=store, **options)
            stack.callback(cluster.nodes[0].interrupt)
            return cluster.nodes[0]

        yield start


@pytest.fixture
def free_port():
    """The first of four ports in a row that nodes can use."""
    with contextlib.closing(Ports()) as ports:
        yield ports.take()


@pytest.fixture
def connect():
    """Call it with a node, or a port, for a Wire that closes after the test."""
    with contextlib.ExitStack() as wires:
        yield lambda node: wires.enter_context(
            contextlib.closing(Wire(getattr(node, "port", node)))
        )


@pytest.fixture(params=["leader", "follower"])
def node(request, shared_cluster):
    """A test that uses this runs twice: on the shared cluster's leader, and on a follower."""
    return getattr(shared_cluster, request.param)()


@pytest.fixture
def db(node, connect):
    return connect(node)


@pytest.fixture
def key(request):
    """A key, and a prefix, that no other test uses."""
    return request.node.name.encode() + b"/"


@pytest.fixture
def lone(start_cluster):
    return start_cluster(nodes=1).nodes[0]


@pytest.fixture
def clock(tmp_path):
    """For a node that is started with `prefix=clock.prefix`."""
    return Clock(tmp_path / "clock")


@pytest.fixture
def pair(start_cluster):
    """A leader that keeps the lead through a short pause, and its follower."""
    cluster = start_cluster(nodes=1, lease="10s")
    return cluster.nodes[0], cluster.add_node(never_lead=True)
