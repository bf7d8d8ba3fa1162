"""Stores that could lose acknowledged writes, and a node that could harm a safe one."""

import contextlib
import errno
import http.client
import http.server
import os
import struct
import subprocess
import threading
import time
import uuid
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from harness import PATIENCE, varve, wait_until
from minio_server import BUCKET, running_minio
from rig.clocks import Clock
from rig.nodes import BINARY

STORE = f"s3://{BUCKET}"
FUSE = Path("/dev/fuse")
POOLS = ["a{1...2}", "b{1...2}"]


@pytest.fixture
def grown_minio(tmp_path, start_cluster):
    """A MinIO that got a second pool after a cluster and a backup were made in it.

    Gives a node of another cluster, which is the one that was backed up.
    """
    for drive in ("a1", "a2"):
        (tmp_path / drive / BUCKET).mkdir(parents=True)
    varve("init", "--store", tmp_path / "source")
    node = start_cluster(1, store=tmp_path / "source").nodes[0]
    with running_minio(tmp_path, POOLS[0]):
        varve("init", "--store", f"{STORE}/cluster")
        varve("backup", "--node", node.address, "--to", f"{STORE}/backups")
    with running_minio(tmp_path, *POOLS):
        yield node


def test_minio_with_two_pools_is_refused(grown_minio, free_port, tmp_path):
    serve = ["serve", "--name=a", f"--listen=127.0.0.1:{free_port}", "--cache-disk=0"]
    for command in (
        ["init", "--store", f"{STORE}/new"],
        [*serve, "--store", f"{STORE}/cluster"],
        ["backup", "--node", grown_minio.address, "--to", f"{STORE}/new"],
        ["backup", "--node", grown_minio.address, "--to", f"{STORE}/backups"],
        ["restore", "--from", f"{STORE}/backups", "--store", f"{STORE}/new"],
    ):
        result = varve(*command, check=False, timeout=PATIENCE)
        assert result.returncode != 0, command
        assert "racing creates" in result.stderr, command


def test_a_node_names_minios_sync_setting_once(minio, start_cluster, tmp_path):
    for store, mentions in ((f"{minio}/{uuid.uuid4().hex}", 1), (tmp_path / "store", 0)):
        varve("init", "--store", store)
        node = start_cluster(1, store=store).nodes[0]
        node.call("SET", "k", "v")
        assert node.log().count("MINIO_FS_OSYNC=on") == mentions


@pytest.fixture
def proxy(minio, monkeypatch):
    """Stands before MinIO, and answers the probe's creates with its `status`, unless it is None."""
    real = urlsplit(os.environ["AWS_ENDPOINT_URL"])

    class Forward(http.server.BaseHTTPRequestHandler):
        def forward(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, answer = server.status, b""
            if status is None or self.command != "PUT" or "/probes/" not in self.path:
                with contextlib.closing(http.client.HTTPConnection(real.netloc)) as store:
                    store.request(self.command, self.path, body, dict(self.headers))
                    reply = store.getresponse()
                    status, answer = reply.status, reply.read()
            self.send_response(status)
            self.send_header("Content-Length", len(answer))
            self.end_headers()
            self.wfile.write(answer)

        do_GET = do_PUT = do_POST = forward

    class Proxy(http.server.ThreadingHTTPServer):
        request_queue_size = 128
        status = None

    with Proxy(("127.0.0.1", 0), Forward) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        yield server
        server.shutdown()


@pytest.fixture
def node_on_full_store(minio, proxy, start_cluster):
    store = f"{minio}/{uuid.uuid4().hex}"
    varve("init", "--store", store)
    proxy.status = 507
    return start_cluster(1, store=store).nodes[0]


def test_a_full_store_is_probed_once_it_has_room(proxy, node_on_full_store):
    assert "the store is full" in node_on_full_store.log()
    proxy.status = None
    wait_until(lambda: "passed its trial" in node_on_full_store.log(), "the probe")


def test_a_node_ends_if_that_late_probe_fails(proxy, node_on_full_store):
    proxy.status = 200
    process, node_on_full_store.process = node_on_full_store.process, None
    assert process.wait(PATIENCE) != 0
    assert "racing creates" in node_on_full_store.log()


def serve_empty_fuse_directory(device):
    """Answers the kernel until the file system is unmounted."""
    getattr_opcode, statfs_opcode, init_opcode = 3, 17, 26
    answers = {
        init_opcode: struct.pack("II56x", 7, 31),
        statfs_opcode: bytes(80),
        getattr_opcode: struct.pack("16xQ52xII20x", 1, 0o40700, 2),
    }
    with contextlib.suppress(OSError):
        while True:
            _, opcode, unique = struct.unpack_from("IIQ", os.read(device, 1 << 20))
            body = answers.get(opcode, b"")
            error = 0 if body else -errno.ENOSYS
            os.write(device, struct.pack("IiQ", 16 + len(body), error, unique) + body)


def test_a_fuse_mount_is_refused(tmp_path):
    if os.getuid() != 0 or not FUSE.exists():
        pytest.skip("mounting FUSE takes root and /dev/fuse")
    with FUSE.open("r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        script = f'mount -i -t fuse -o {options} empty "$1" && echo && exec "$0" init --store "$1"'
        # The mount ends with its namespace.
        with subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", script, BINARY, tmp_path],
            pass_fds=[device.fileno()],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as init:
            if not init.stdout.readline():
                pytest.skip(f"cannot mount FUSE here: {init.stderr.read()}")
            serve_empty_fuse_directory(device.fileno())
            assert init.wait(PATIENCE) != 0
            assert "is on a FUSE mount" in init.stderr.read()


def test_a_node_with_a_fast_clock_spares_live_temporary_files(start_cluster, tmp_path):
    clock, store = Clock(tmp_path / "clock"), tmp_path / "store"
    clock.set_wall_error(90)
    varve("init", "--store", store)
    cluster = start_cluster(1, store=store)
    live = store / ".tmp" / "00000000000000aa" / "00000000000000bb"
    live.parent.mkdir()
    live.write_text("half of a table")

    cluster.add_node(prefix=clock.prefix)
    time.sleep(1)
    assert live.exists()
