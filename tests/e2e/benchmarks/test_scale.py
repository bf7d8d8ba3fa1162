"""bench/scale/run and bench/narrow_link.py, at a thousandth of their size.

Whether a target is met depends on the machine and the size, so nothing here asks for that.
"""

import json
import re
import subprocess

import pytest
from rig.nodes import ROOT


@pytest.mark.parametrize("benchmark", ["steady", "bandwidth", "delay", "terabytes"])
def test_a_scale_benchmark_prints_its_figures_and_leaves_nothing(benchmark, tmp_path):
    small = ["--size=0.001", "--length=0.005", "--rate=0.01", f"--dir={tmp_path}"]
    command = [ROOT / "bench/scale/run", benchmark, *small]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600, check=False)
    assert result.stderr == ""
    assert re.search(r"wrong answers in [\d,]+: 0 ", result.stdout)
    assert result.returncode == ("MISSED" in result.stdout)
    assert list(tmp_path.iterdir()) == []


def test_the_narrow_links_count_what_each_node_sends_and_receives(tmp_path):
    small = ["--nodes=2", "--seconds=5", "--rows=2000", "--documents=100", "--writes=500"]
    command = [ROOT / "bench/narrow_link.py", *small, "--warm-up=0s", f"--dir={tmp_path}"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600, check=False)
    assert result.returncode == 0, result.stderr
    heading, *rows, figures = result.stdout.splitlines()
    leader, follower = (dict(zip(heading.split(), row.split(), strict=True)) for row in rows)
    assert float(leader["sent.peers"]) > 0
    assert float(leader["sent.peers"]) == pytest.approx(float(follower["received.peers"]), rel=0.2)
    assert json.loads(figures)["wrong_answers"] == 0
    assert list(tmp_path.iterdir()) == []
