"""Real clusters of `varve` processes on loopback, for the end-to-end tests."""

import base64
import contextlib
import re
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.request

import redis
from rig.nodes import BINARY, LocalNode
from rig.ports import Ports
from rig.processes import pause, spawn

# Tests run under sanitizers on busy machines, so they wait for conditions, and for long.
PATIENCE = 60
# For a test with no fault that relies on who leads. With the default, a leader that gets no core
# for 0.25 s is replaced.
STEADY_LEASE = "30s"
FATAL_LINE = re.compile(r"^.*(Sanitizer|runtime error:|[Ii]nvariant).*$", re.MULTILINE)


def wait_until(condition, what="the condition", timeout=PATIENCE):
    """Returns the first true value of `condition()`. Redis errors count as "not yet", but CORRUPT
    never passes by itself, and is raised."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            outcome = condition()
            if outcome:
                return outcome
        except redis.RedisError as error:
            if "CORRUPT" in str(error):
                raise
            outcome = error
        assert time.monotonic() < deadline, f"gave up waiting for {what}: {outcome!r}"
        time.sleep(0.02)


def varve(*arguments, check=True, timeout=300, text=True, **options):
    """Runs one subcommand to its end. `options` go to subprocess.run."""
    result = subprocess.run(
        [BINARY, *map(str, arguments)],
        capture_output=True,
        check=False,
        text=text,
        timeout=timeout,
        **options,
    )
    assert not check or result.returncode == 0, result.stderr
    return result


def is_refused(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) != 0


def fetch(url, method="GET", login=None, tls=None):
    """The status and the text of an HTTP reply. The status is None if there is no reply.
    `login` is a user and a password."""
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}),
        *([urllib.request.HTTPSHandler(context=tls)] if tls else []),
    )
    if login:
        pair = base64.b64encode(":".join(login).encode()).decode()
        opener.addheaders.append(("Authorization", f"Basic {pair}"))
    try:
        with opener.open(urllib.request.Request(url, method=method), timeout=PATIENCE) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as reply:
        return reply.status, reply.read().decode()
    except OSError as error:
        return None, str(error)


@contextlib.contextmanager
def running_up(directory, port, *arguments, program=BINARY):
    """Gives a `varve up` that has announced its nodes, and the file of its output."""
    output = directory / "up.log"
    output.write_text("")
    command = [program, "up", "--dir=cluster", f"--port={port}", "--threads=1", *arguments]
    with spawn(command, output, cwd=directory) as process:
        try:
            wait_until(lambda: "Ctrl-C" in output.read_text() or process.poll() is not None)
            assert process.poll() is None, output.read_text()
            yield process, output
        finally:
            process.terminate()
    for log in directory.glob("cluster/*/node.log"):
        assert not FATAL_LINE.search(log.read_text()), log.read_text()


class Node(LocalNode):
    """A node with clients. The test fails if it ends in a way that was not asked for."""

    def __init__(self, cluster, name, options, prefix=()):
        self.cache_dir = cluster.directory / f"{name}-cache"
        defaults = {
            "store": cluster.store,
            "cache_dir": self.cache_dir,
            "cache_memory": "64MiB",
            "cache_disk": "256MiB",
            "threads": 2,
        }
        super().__init__(cluster.directory, name, cluster.ports.take(), defaults | options, prefix)
        self._client_options = cluster.client_options
        self._clients = []
        self._admin = self.client()

    def client(self, **options):
        """A new redis-py client. It never resends, and gives bytes unless told otherwise."""
        defaults = {"socket_timeout": PATIENCE, **self._client_options}
        self._clients.append(redis.Redis("127.0.0.1", self.port, **{**defaults, **options}))
        return self._clients[-1]

    def call(self, *command):
        """Sends one command, on a connection that the node's other callers share."""
        return self._admin.execute_command(*command)

    def info(self):
        return self._admin.info()

    def digest(self):
        """The count and hash of today's rows. Pinned, since the scan may outlast the retention."""
        pin, ts = self.call("PIN", "LATEST", 600)
        digest = self.call("DIGEST", ts)[1:]
        self.call("UNPIN", pin)
        return digest

    @property
    def running(self):
        return self.process is not None

    def start(self, wait=True):
        self.launch()
        if wait:
            self.wait_until_ready()

    def wait_until_ready(self):
        """Until it serves fresh reads and, in a new store, has applied the first record. After a
        restart or a failover it waits for no record, so that tests can read before one."""

        def ready():
            assert self.process.poll() is None, f"{self.name} exited:\n{self.log()}"
            self.call("NOW")
            return self.info().get("varve_reigns") != ""

        wait_until(ready, f"{self.name} to be ready")

    def kill(self):
        self._end(signal.SIGKILL, -signal.SIGKILL)

    def stop(self):
        """With SIGTERM, so that it hands over and drains."""
        self._end(signal.SIGTERM, 0)

    def interrupt(self):
        """With SIGINT, so that it exits cleanly with no handover."""
        self._end(signal.SIGINT, 0)

    def wait_for_exit(self, timeout=PATIENCE):
        """The exit code of a node that is to end by itself."""
        code = self.process.wait(timeout)
        self.process = None
        return code

    def restart(self):
        self.kill()
        self.start()

    def change_store(self, store):
        """From its next start on. With its old cache directory it would refuse the cluster."""
        self.cache_dir = self.options["cache_dir"] = self.cache_dir.with_suffix(".new")
        self.options["store"] = store

    def pause(self):
        pause(self.process)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def close(self):
        """Fails if the node died by itself, cannot exit cleanly, or ever logged a fatal report."""
        for client in self._clients:
            client.connection_pool.disconnect()
        if self.running:
            self.resume()
            self.interrupt()
        assert not FATAL_LINE.search(self.log()), self.log()

    def _end(self, signal_number, expected_code):
        process, self.process = self.process, None
        assert process.poll() is None, f"{self.name} died with {process.poll()}:\n{self.log()}"
        process.send_signal(signal_number)
        try:
            assert process.wait(PATIENCE) == expected_code, self.log()
        finally:
            process.kill()


class Cluster:
    """A store and its nodes. `client_options` go to every redis-py client."""

    def __init__(self, directory, store, serve_options, client_options):
        self.directory = directory
        self.store = store
        self.client_options = client_options
        self.ports = Ports()
        self.nodes = []
        self._serve_options = serve_options

    def add_node(self, wait=True, prefix=(), **options):
        node = Node(self, f"node{len(self.nodes)}", {**self._serve_options, **options}, prefix)
        self.nodes.append(node)
        node.start(wait)
        return node

    def leader(self, among=None):
        """Waits until exactly one running node leads. Leave paused nodes out of `among`."""

        def sole_leader():
            running = [node for node in among or self.nodes if node.running]
            leaders = [node for node in running if node.info()["varve_role"] == "leader"]
            return leaders[0] if len(leaders) == 1 else None

        return wait_until(sole_leader, "a leader")

    def followers(self):
        leader = self.leader()
        return [node for node in self.nodes if node.running and node is not leader]

    def follower(self):
        return self.followers()[0]

    def set_deputies(self, count):
        """Waits until the log names that many. With none, any new node may succeed them all."""
        wait_until(lambda: self.leader().call("CONFIG", "SET", "deputies", count))

        def named():
            return [name for name in self.leader().info()["varve_deputies"].split(",") if name]

        wait_until(lambda: len(named()) == count, f"{count} deputies")

    def checkpoint(self):
        """Publishes a checkpoint, waits until every running node adopts it, and gives its id."""
        published = self.leader().call("CHECKPOINT")
        running = [node for node in self.nodes if node.running]
        wait_until(
            lambda: all(node.info()["varve_checkpoint_id"] >= published for node in running),
            f"the pickup of checkpoint {published}",
        )
        return published

    def close(self):
        with contextlib.ExitStack() as steps:
            steps.callback(self.ports.close)
            for node in self.nodes:
                steps.callback(node.close)
