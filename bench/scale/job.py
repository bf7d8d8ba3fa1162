"""`varve bench harrowgate`, running against a cluster while a benchmark watches it."""

import contextlib
import json
import math
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from rig.nodes import BINARY
from rig.processes import flags

from .cluster import Cluster, Options
from .figures import Figure

Report = dict[str, Any]


class Job:
    def __init__(self, process: "subprocess.Popen[str]") -> None:
        """Returns when the data is loaded and the traffic begins."""
        assert process.stderr
        said = []
        for line in process.stderr:
            if line.split()[:2] == ["second", "reads"]:
                break
            said.append(line)
        else:
            raise RuntimeError("the load failed:\n" + "".join(said[-5:]))
        # The heading comes as the generator starts to connect, half a second before it sends.
        self._began = time.monotonic() + 0.5
        self._reader = ThreadPoolExecutor(1).submit(process.communicate)

    def elapsed(self) -> float:
        """Seconds of traffic so far."""
        return time.monotonic() - self._began

    def sleep_until(self, elapsed: float) -> None:
        time.sleep(max(0, elapsed - self.elapsed()))

    def finish(self) -> Report:
        output, said = self._reader.result()
        if not output:
            raise RuntimeError(f"the job failed:\n{said[-1000:]}")
        report: Report = json.loads(output)
        if report["breakdowns"]:
            raise RuntimeError(f"the job broke down: {report['breakdowns']}")
        return report


@contextlib.contextmanager
def start_job(cluster: Cluster, options: Options) -> Iterator[Job]:
    arguments = flags({"node": cluster.leader.address, "warm-up": "0s", **options})
    with subprocess.Popen(
        [BINARY, "bench", "harrowgate", "--json", *arguments],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            yield Job(process)
        finally:
            process.kill()


def wrong_answers(report: Report) -> Figure:
    name = f"wrong answers in {report['answers_checked']:,}"
    return Figure(name, report["wrong_answers"], at_most=0)


def wait_ms(report: Report, kind: str, percentile: str) -> float:
    wait = report["waits"][kind][f"{percentile}_ms"]
    return math.inf if wait is None else float(wait)
