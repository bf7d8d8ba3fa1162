"""The stores that releases wrote, in tests/data. make_release_data.py says what each holds."""

import json
import os
import shutil
import subprocess

from harness import varve
from make_release_data import fingerprint
from rig.nodes import ROOT

DATA = ROOT / "tests" / "data"


class Release:
    """A copy of one release's stores, which a test may change, and what they should hold."""

    def __init__(self, version, directory):
        self.directory = shutil.copytree(DATA / version, directory / version)
        self.version = version
        self.expected = json.loads((self.directory / "expected.json").read_text())

    def __truediv__(self, name):
        return self.directory / name

    def moved(self, name):
        """That store, ready to serve. From 0.4.0 on, a cluster's log says where its store was."""
        if self.version >= "0.4.0":
            varve("takeover", "--store", self / name, "--store-has-moved")
        return self / name

    def histories(self):
        """For each key, [version, fingerprint] from the newest to the oldest."""
        histories = {}
        for ts, rows in self.expected["commits"]:
            for key, value in rows.items():
                histories.setdefault(key.encode("latin-1"), []).insert(0, [ts, value])
        return histories

    def rows_at(self, ts):
        rows = []
        for key, history in sorted(self.histories().items()):
            version, value = next((entry for entry in history if entry[0] <= ts), (0, None))
            if value is not None:
                rows.append([key, value, version])
        return rows


def split_off_last_slots(store, directory):
    """Copies a store into two folders, of which the second has its last three slots."""
    early, late = shutil.copytree(store, directory / "early"), directory / "late"
    last_slots = sorted({path.name[:16] for path in early.glob("log/*/*")})[-3:]
    for slot in last_slots:
        for path in list(early.glob(f"log/*/{slot}*")):
            os.renames(path, late / path.relative_to(early))
    return early, late


def upload(directory, prefix, settings):
    command = ["curl", "-fsS", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u"]
    command.append("{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format(**settings))
    for path in filter(os.path.isfile, directory.rglob("*")):
        command += [
            "-T",
            path,
            f"{settings['AWS_ENDPOINT_URL']}/{prefix}/{path.relative_to(directory)}",
        ]
    subprocess.run(command, check=True)


def rows_at(node, when):
    """As Release.rows_at gives them."""
    ts, after, rows = node.call("RANGE", when)
    while after is not None:
        _, after, page = node.call("RANGE", ts, "AFTER", after)
        rows += page
    return [[key, fingerprint(value), version] for key, value, version in rows]
