"""What `varve bench harrowgate` refuses to do."""

import pytest
from harness import varve

LOAD = ["--rows=100", "--documents=4", "--reads=100", "--writes=10", "--connections=2"]
BRIEF = ["--scans=0", "--warm-up=0s", "--length=1s", "--threads=1"]
# It starts as the benchmark's values do.
REAL = b'{"etag":"0123456789abcdef","rev":0,"status":"booked"}'


def bench(*options):
    return varve("bench", "harrowgate", *LOAD, *BRIEF, *options, check=False)


@pytest.mark.parametrize("key", ["shipment/000000042", "document/000000001", "shipment/HULL-7"])
def test_a_cluster_with_a_real_row_is_left_alone(start_cluster, key):
    node = start_cluster(1).nodes[0]
    node.call("PUT", key, REAL)
    done = bench(f"--node={node.address}")
    assert (done.returncode, key in done.stderr) == (2, True), done.stderr
    assert (node.call("GET", key), node.call("DIGEST", "LATEST")[1]) == (REAL, 1)


def test_its_own_rows_are_overwritten_until_a_real_one_joins_them(start_cluster):
    node = start_cluster(1).nodes[0]
    for seed in (1, 2):
        assert bench(f"--node={node.address}", f"--seed={seed}").returncode == 0
    node.call("PUT", "shipment/000000042", REAL)
    for rerun in (0, 1):
        done = bench(f"--node={node.address}", "--seed=2", f"--rerun={rerun}")
        assert (done.returncode, "shipment/000000042" in done.stderr) == (2, True), done.stderr
    assert node.call("GET", "shipment/000000042") == REAL


@pytest.mark.parametrize("option", ["--rate", "--burst", "--document-share"])
def test_nan_is_no_number(tmp_path, option):
    done = bench(option, "nan", "--nodes=1", f"--dir={tmp_path}")
    assert (done.returncode, "not a number" in done.stderr) == (2, True), done.stderr
