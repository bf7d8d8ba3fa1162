"""The Python client as it is delivered: the wheel, its examples, and the newest redis-py."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import varve
from rig.nodes import ROOT

HERE = Path(__file__).parent


def run(*command, code=0, **options):
    done = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    assert done.returncode == code, done.stdout + done.stderr
    return done.stdout + done.stderr


def test_the_installed_wheel_runs_the_examples(steady_cluster, tmp_path):
    run("make", "-C", ROOT, "wheel", f"WHEEL_DIR={tmp_path}")
    [wheel] = tmp_path.glob("varve-*.whl")
    run("/usr/bin/python3", "-m", "venv", "--system-site-packages", tmp_path / "venv")
    python = tmp_path / "venv/bin/python"
    run(python, "-m", "pip", "install", "--no-index", "--no-deps", wheel)
    assert list(tmp_path.glob("venv/lib/*/site-packages/varve/py.typed"))
    examples = shutil.copytree(ROOT / "clients/python/examples", tmp_path / "examples")
    node = steady_cluster.follower().address
    varve("import", examples / "shipments.csv", "--key=id", "--prefix=shipment/", "--node", node)

    def example(name, *arguments, code=0):
        return run(python, "-I", name, node, *arguments, code=code, cwd=examples)

    def report(*arguments):
        lines = example("dispatcher_report.py", *arguments).splitlines()
        return [" ".join(line.split()) for line in lines[1:]]

    before = str(steady_cluster.leader().call("NOW"))
    assert example("update_status.py", "1001", "loaded").startswith("loaded at timestamp")
    assert "already loaded" in example("update_status.py", "1001", "booked", code=1)
    assert "no shipment 9" in example("update_status.py", "9", "loaded", code=1)
    hull = ["Hull delivered 1", "Hull in-transit 1"]
    assert report() == [*hull, "Leeds loaded 3"]
    assert report(before) == [*hull, "Leeds booked 1", "Leeds loaded 2"]
    steady_cluster.leader().call("PUT", "shipment/7", "as in the README")
    assert report() == ["? unreadable 1", *hull, "Leeds loaded 3"]
    steady_cluster.leader().call("PUT", "shipment/7", '{"depot": null, "status": "booked"}')
    assert report() == [*hull, "Leeds loaded 3", "None booked 1"]


AS_UNDER_EVENTLET = """
import select, selectors, socket, sys, varve

class GreenSocket:
    def __init__(self, *arguments, real=socket.socket):
        self.inner = real(*arguments)

    def __getattr__(self, name):
        return getattr(self.inner, name)

socket.socket = GreenSocket
del select.poll, selectors.PollSelector
varve.connect(sys.argv[1]).now()
"""


def test_it_connects_with_the_sockets_that_eventlet_leaves(node):
    run("/usr/bin/python3", "-c", AS_UNDER_EVENTLET, node.address, cwd=ROOT / "clients/python/src")


def newest_python():
    python = os.environ.get("VARVE_NEW_PYTHON")
    if not python:
        missing = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        missing("set VARVE_NEW_PYTHON to a Python that has conda-forge's redis-py and pytest")
    return python


@pytest.mark.parametrize("redis_py", ["Debian's", "the newest"])
def test_writes_are_sent_whole_without_hiredis(tmp_path, redis_py):
    python = newest_python() if redis_py == "the newest" else "/usr/bin/python3"
    main = "import sys, pytest; sys.modules['hiredis'] = None; sys.exit(pytest.main())"
    options = ("-p", "no:cacheprovider", f"--basetemp={tmp_path}/tests")
    run(python, "-c", main, *options, HERE / "test_python_packing.py")


def test_the_clients_tests_pass_with_the_newest_redis_py(tmp_path):
    python = newest_python()
    names = ("client", "failures", "forks", "nodes", "packing")
    files = [HERE / f"test_python_{name}.py" for name in names]
    files.append(HERE.parent / "protocol/test_login.py")
    options = ["-p", "no:cacheprovider", f"--basetemp={tmp_path}/tests"]
    options += ["-k", "not a_tool_follows_only"]  # That takes minutes, and uses no Python client.
    run(python, "-m", "pytest", *options, *files)


def test_a_copy_inside_another_package_knows_its_own_errors(lone, tmp_path):
    shutil.copytree(ROOT / "clients/python/src/varve", tmp_path / "vendor/varve")
    lone.call("PUT", "k", "v")
    program = f"from vendor import varve; varve.connect({lone.address!r}).insert('k', 'w')"
    said = run("/usr/bin/python3", "-c", program, code=1, cwd=tmp_path)
    assert "ConflictError: " in said.splitlines()[-1]
    assert "UnknownOutcomeError" not in said


def test_a_link_local_address_keeps_its_interface():
    program = """
import socket
from varve._sockets import dial
with socket.create_server(("fe80::1", 7400, 0, 1), family=socket.AF_INET6):
    print(dial("fe80::1%lo", 7400, 30).getpeername())
"""
    script = 'ip link set lo up && ip address add fe80::1/64 dev lo nodad && exec "$@"'
    alone = ["unshare", "--map-root-user", "--net", "sh", "-c", script, "sh"]
    said = run(*alone, "/usr/bin/python3", "-c", program, cwd=ROOT / "clients/python/src")
    assert said == "('fe80::1', 7400, 0, 1)\n"
