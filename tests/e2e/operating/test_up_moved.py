"""The folder of `varve up` can be taken elsewhere once it has stopped."""

import contextlib
import shutil

import redis
from harness import running_up
from rig.ports import Ports


def test_a_copy_of_the_folder_gives_the_same_data(tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    first.mkdir()
    with contextlib.closing(Ports()) as ports:
        port = ports.take()
        with running_up(first, port, "--nodes=1"):
            redis.Redis(port=port).set("k", "v")
            redis.Redis(port=port).execute_command("CHECKPOINT")
        shutil.copytree(first, second)
        with running_up(second, port, "--nodes=1"):
            assert redis.Redis(port=port).get("k") == b"v"
