"""Writes the stores that test_release_data.py opens, with the release that VARVE_BINARY names.

    VARVE_BINARY=/path/to/varve python3 tests/e2e/make_release_data.py tests/data/VERSION

Run it once for each release, and never again: the point is that no later build wrote these bytes.

| Folder         | Holds                                                                    |
| store          | A cluster that was killed, with records after its last checkpoint        |
| backups        | Three backups of it                                                      |
| restored       | The last backup, restored and never served                               |
| restored-older | The same for the second                                                  |
| stranger       | A cluster that has nothing to do with those                              |
| mixed-backups  | `backups` and then one of `stranger`, if the release lets that through   |
| quiet-backups  | `backups` and then one of `restored`, with the same rows as the last     |
| cut-short      | A cluster on MinIO, whose first leader was paused under load. Its second |
|                | was killed with an acknowledged write in a record that none confirms     |
"""

import contextlib
import hashlib
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

import redis

sys.path.append(str(Path(__file__).resolve().parents[1]))

from harness import Cluster, varve
from minio_server import BUCKET, running_minio


def fingerprint(value):
    return None if value is None else hashlib.sha256(value).hexdigest()[:12]


@contextlib.contextmanager
def new_cluster(store):
    varve("init", "--store", store, "--retention=1h", "--checkpoint-interval=1h")
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(Cluster(Path(directory), store, {}, {})) as cluster,
    ):
        yield cluster.add_node()


class Story:
    """Drives one node, and notes what was sent and acknowledged. Keys are kept as Latin-1."""

    def __init__(self, node, backups):
        self.node, self.backups = node, backups
        self.expected = {"commits": [], "tokens": [], "backups": []}

    def commit(self, rows):
        ops = [
            ("DEL", key) if value is None else ("PUT", key, value) for key, value in rows.items()
        ]
        self._note(self.node.call("COMMIT", *(word for op in ops for word in op)), rows)

    def put_with_token(self, token):
        command = ["PUT", f"token/{token}", "once", "TOKEN", token]
        ts = self.node.call(*command)
        self._note(ts, {command[1].encode(): b"once"})
        self.expected["tokens"].append([command, ts])

    def back_up(self):
        ts = self.node.call("NOW")
        varve("backup", "--node", self.node.address, "--to", self.backups, "--at", ts)
        self.expected["backups"].append(ts)

    def _note(self, ts, rows):
        noted = {key.decode("latin-1"): fingerprint(value) for key, value in rows.items()}
        self.expected["commits"].append([ts, noted])


def tell(story):
    node, values = story.node, random.Random(1)
    story.commit({b"row/%03d" % key: values.randbytes(40) for key in range(150)})
    story.commit({b"\x00\xff": b"", b"blob": values.randbytes(34_000), b"hot": b"0"})
    node.call("CHECKPOINT")
    story.expected["pin"] = node.call("PIN", "LATEST", 86_400)
    story.back_up()

    node.restart()
    story.commit({b"row/%03d" % key: None for key in range(10, 30)})
    story.commit({b"blob": values.randbytes(4200), b"text": b"varve " * 500, b"hot": b"1"})
    story.put_with_token("checkpointed")
    node.call("CHECKPOINT")
    story.back_up()

    node.stop()
    node.start()
    story.commit({b"row/015": b"back again", b"added": b"only in the last backup"})
    node.call("CONFIG", "SET", "retention", "2h")
    node.call("CHECKPOINT")
    story.back_up()

    # From here on, only the log has it. A batch of over 512 KiB is compressed.
    story.commit({b"wide/%03d" % key: b"%03d " % key * 1000 for key in range(140)})
    node.restart()
    story.commit({b"logged blob": values.randbytes(4200), b"hot": b"2", b"row/000": None})
    story.put_with_token("logged")
    node.kill()


def add_quiet_backups(data):
    backups = shutil.copytree(data / "backups", data / "quiet-backups")
    with tempfile.TemporaryDirectory() as directory:
        store = shutil.copytree(data / "restored", Path(directory) / "store")
        varve("takeover", "--store", store, "--store-has-moved")
        with contextlib.closing(Cluster(Path(directory), store, {}, {})) as cluster:
            varve("backup", "--node", cluster.add_node().address, "--to", backups)


def put_many(node, prefix, halfway):
    """Gives the version of each key that was acknowledged. Each value is its key."""

    def put(number):
        key = f"{prefix}/{number:02}"
        if number == 20:
            halfway()
        with contextlib.suppress(redis.RedisError):
            return key, client.execute_command("PUT", key, key)
        return None

    client = node.client(socket_timeout=0.5)
    with ThreadPoolExecutor(8) as writers:
        return dict(filter(None, writers.map(put, range(40))))


def download(prefix, directory):
    def get(path):
        key = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
        url = f"{os.environ['AWS_ENDPOINT_URL']}/{BUCKET}/{path}"
        return subprocess.check_output(
            ["curl", "-sSf", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", key, url]
        )

    for name in ElementTree.fromstring(get("")).iterfind(".//{*}Key"):
        path = directory / Path(name.text).relative_to(prefix)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(get(name.text))


def add_cut_short(data):
    with tempfile.TemporaryDirectory() as temporary, contextlib.ExitStack() as stack:
        directory, store = Path(temporary), f"s3://{BUCKET}/store"
        (directory / "data" / BUCKET).mkdir(parents=True)
        stack.enter_context(running_minio(directory, "data"))
        varve("init", "--store", store, "--retention=1h", "--checkpoint-interval=1h", "--lease=4s")
        cluster = stack.enter_context(contextlib.closing(Cluster(directory, store, {}, {})))
        first, second = cluster.add_node(), cluster.add_node()
        versions = put_many(first, "checkpointed", lambda: first.call("CHECKPOINT"))
        versions |= put_many(first, "paused", first.pause)
        cluster.leader(among=[second])
        versions |= put_many(second, "resumed", first.resume)
        first.kill()
        versions["unconfirmed"] = second.call("PUT", "unconfirmed", "unconfirmed")
        second.kill()
        download("store", data / "cut-short")
    assert b"unconfirmed" in max(data.glob("cut-short/log/*/*")).read_bytes()
    (data / "cut-short.json").write_text(json.dumps(versions) + "\n")


def main(data):
    backups = data / "backups"
    with new_cluster(data / "store") as node:
        story = Story(node, backups)
        tell(story)
    (data / "expected.json").write_text(json.dumps(story.expected) + "\n")

    second = story.expected["backups"][1]
    varve("restore", "--from", backups, "--store", data / "restored")
    varve("restore", "--from", backups, "--store", data / "restored-older", "--at", second)
    with new_cluster(data / "stranger") as node:
        node.call("PUT", "hot", "a stranger's")
        mixed = shutil.copytree(backups, data / "mixed-backups")
        if varve("backup", "--node", node.address, "--to", mixed, check=False).returncode != 0:
            shutil.rmtree(mixed)
    add_quiet_backups(data)
    add_cut_short(data)
    # Filler is megabytes of random bytes, which nobody reads.
    for needless in [*data.glob("*/.*"), *data.glob("*/reserve")]:
        shutil.rmtree(needless)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
