"""bench/commands/run, at a five-hundredth of its size. It fails at any wrong answer."""

import subprocess

import pytest
from rig.nodes import ROOT

GROUPS = (
    "reads scans deletes gaps chains cold writes admin few_rows many_rows large_rows python_client"
    " distant_rows distant_values"
)


@pytest.mark.parametrize("group", GROUPS.split())
def test_a_group_of_commands_is_answered_rightly_and_leaves_nothing(group, tmp_path):
    command = [ROOT / "bench/commands/run", "--size=0.002", f"--dir={tmp_path}", "--groups", group]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600, check=False)
    assert (result.stderr, result.returncode) == ("", 0), result.stdout
    assert len(result.stdout.splitlines()) > 4
    assert list(tmp_path.iterdir()) == []
