"""The full 3 TB, with blobs whose bytes are derived from their names. See bench/shape/."""

import shutil
import subprocess

from rig.nodes import BINARY

from .figures import Figure, Figures
from .plan import Plan

AT_MOST = {
    "wrong answers": 0,
    "blobs left unswept": 0,
    "manifest": 16,
    "longest commit": 1000,
    "longest pickup": 1000,
    "longest sweep": 1000,
    "peak memory, with a cache of 1 GiB": 2048,
}


def shape(plan: Plan) -> Figures:
    """Manifests, pickups and sweeps of 40 million documents (simulated; needs shape_bench)"""
    store = plan.directory / "shape"
    intervals = max(1, plan.seconds(20 * 60) // 30)
    command = [BINARY.with_name("shape_bench"), store, plan.keys(40_000_000), intervals]
    output = subprocess.check_output(list(map(str, command)), text=True)
    shutil.rmtree(store)
    for line in output.splitlines():
        name, value, unit = line.split("\t")
        yield Figure(name, float(value), unit, at_most=AT_MOST.get(name.strip()))
