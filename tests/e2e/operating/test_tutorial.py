"""The tutorial's code, run outside the checkout with the Debian package and the wheel."""

import os
import re
import subprocess

import pytest
from harness import STEADY_LEASE, running_up
from rig.nodes import BINARY, ROOT

pytestmark = pytest.mark.skipif(
    BINARY.parent != ROOT / "build", reason="only the release build is installed"
)


def run(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done


def blocks(page, languages):
    return re.findall(rf"^```(?:{languages})\n(.*?)^```$", page, re.MULTILINE | re.DOTALL)


def without_timestamps(text):
    return re.sub(r"\d{16}", "TIMESTAMP", text)


def test_the_tutorial_runs_and_prints_what_it_shows(tmp_path, free_port):
    run("cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", tmp_path)
    run("make", "-C", ROOT, "wheel", f"WHEEL_DIR={tmp_path}")
    [package] = tmp_path.glob("varve_*.deb")
    run("dpkg-deb", "--extract", package, tmp_path / "root")
    page = (tmp_path / "root/usr/share/doc/varve/docs/tutorial.md").read_text()
    page = re.sub(r"\b740(\d)\b", lambda port: str(free_port + int(port[1])), page)
    environment = os.environ | {
        "PATH": f"{tmp_path}/root/usr/bin:/usr/bin:/bin",
        "PIP_NO_INDEX": "1",
        "PYTHONPATH": "",
        "VARVE_NODE": f"127.0.0.1:{free_port}",
    }

    def shell(script, typed=""):
        return run("bash", "-ec", script, input=typed, cwd=tmp_path, env=environment)

    # The package is extracted and not installed, and the cluster has its own ports and folder.
    install, start, load = blocks(page, "sh")
    apt, _, make_environment = install.partition("\n")
    assert apt.startswith("sudo apt install ./varve_*.deb ")
    assert start == "varve up --dir /tmp/varve-tutorial\n"
    shell(make_environment)
    program = tmp_path / "root/usr/bin/varve"
    with running_up(tmp_path, free_port, f"--lease={STEADY_LEASE}", program=program):
        [session] = blocks(page, "console")
        as_on_a_terminal = session.replace("$ redis-cli", "$ redis-cli --no-raw")
        printed = shell("".join(re.findall(r"^\$ (.*\n)", as_on_a_terminal, re.MULTILINE))).stdout
        shown = re.sub(r"^\$ .*\n", "", session, flags=re.MULTILINE)
        assert without_timestamps(printed) == without_timestamps(shown)

        shell(load)
        python = shell(". venv/bin/activate; python -i", typed="".join(blocks(page, "python")))
        assert "Error" not in python.stderr
        assert python.stdout == "".join(blocks(page, "text")) != ""
