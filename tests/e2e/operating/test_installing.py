"""What `cmake --install` and the Debian package deliver, run from outside the checkout."""

import os
import re
import shlex
import subprocess

import pytest
import redis
from harness import running_up, varve, wait_until
from rig.nodes import BINARY, ROOT
from rig.processes import spawn

pytestmark = pytest.mark.skipif(
    BINARY.parent != ROOT / "build", reason="only the release build is installed"
)


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_a_package_manager_takes_this_build_for_newer_than_every_release():
    version = varve("--version").stdout.split()[1]
    assert f'version = "{version}"' in (ROOT / "clients/python/pyproject.toml").read_text()
    earlier = (ROOT / "CHANGELOG.md").read_text().partition("\n## ")[2]
    released = re.findall(r"\n## ([\d.]+)\n", earlier)
    assert released
    for release in released:
        run("dpkg", "--compare-versions", version, "gt", release)


def test_an_installed_program_runs_a_cluster(tmp_path, free_port):
    prefix = tmp_path / "prefix"
    run("cmake", "--install", BINARY.parent, "--prefix", prefix)
    assert (prefix / "share/doc/varve/docs/operations.md").exists()
    assert (prefix / "share/doc/varve/LICENSE").exists()
    with running_up(tmp_path, free_port, program=prefix / "bin/varve"):
        assert redis.Redis("127.0.0.1", free_port).set("shipment/7", "loaded")
        assert redis.Redis("127.0.0.1", free_port + 2).get("shipment/7") == b"loaded"


def test_the_installed_manual_has_no_dead_link(tmp_path):
    run("cmake", "--install", BINARY.parent, "--prefix", tmp_path)
    manual = tmp_path / "share/doc/varve"
    targets = [
        page.parent / link
        for page in [*manual.glob("*.md"), *manual.glob("docs/*.md")]
        for link in re.findall(r"\]\(([\w./-]+)[#)]", page.read_text())
    ]
    assert manual / "docs/operations.md" in targets
    assert [target for target in targets if not target.exists()] == []


def test_the_packaged_service_runs_a_node(tmp_path, free_port):
    run("cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", tmp_path)
    [package] = tmp_path.glob("varve_*.deb")
    assert "libssl3" in run("dpkg-deb", "--field", package, "Depends")
    root = tmp_path / "root"
    run("dpkg-deb", "--raw-extract", package, root)
    assert (root / "DEBIAN/conffiles").read_text() == "/etc/varve/varve.toml\n"

    unit = (root / "lib/systemd/system/varve.service").read_text().splitlines()
    assert "RestartPreventExitStatus=2" in unit
    assert not any(line.startswith("StateDirectory") for line in unit), "systemd may delete it"
    [start] = [line.removeprefix("ExecStart=") for line in unit if line.startswith("ExecStart=")]
    command = [f"{root}{word}" if word.startswith("/") else word for word in shlex.split(start)]
    varve("init", "--store", tmp_path / "store")
    overrides = {
        "VARVE_NAME": "packaged",
        "VARVE_STORE": str(tmp_path / "store"),
        "VARVE_CACHE_DIR": str(tmp_path / "cache"),
        "VARVE_LISTEN": f"127.0.0.1:{free_port}",
    }
    with spawn(command, tmp_path / "log", cwd="/", env={**os.environ, **overrides}) as node:
        try:
            wait_until(lambda: redis.Redis("127.0.0.1", free_port).set("shipment/7", "loaded"))
        finally:
            node.terminate()
    assert node.returncode == 0


def test_a_purge_leaves_nothing_of_a_node(start_cluster):
    [node] = start_cluster(1).nodes
    wait_until((node.cache_dir / "confirmed").exists, "the node's note")
    node.stop()
    script = (ROOT / "packaging/postrm").read_text()
    run("sh", "-c", script.replace("/var/cache/varve", str(node.cache_dir)), "postrm", "purge")
    assert not node.cache_dir.exists()
