"""The folder of `varve up` can be taken elsewhere once it has stopped, on the operator's word."""

import contextlib
import shutil

import redis
from harness import PATIENCE, running_up, varve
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
        (store,) = second.rglob("store")
        up = ("up", "--dir", store.parent, "--nodes=1", f"--port={port}")
        assert "--store-has-moved" in varve(*up, check=False, timeout=PATIENCE).stderr
        varve("takeover", "--store-has-moved", "--store", store)
        with running_up(second, port, "--nodes=1"):
            assert redis.Redis(port=port).get("k") == b"v"
