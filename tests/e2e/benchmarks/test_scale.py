"""bench/scale/run, at a thousandth of its size.

Whether a target is met depends on the machine and the size, so nothing here asks for that.
"""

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
