"""The Python client, beside redis-py sending the same commands to the same node."""

import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import redis

from .data import flat
from .rig import Rig, check
from .timing import Case, Cases, Timing

sys.path.insert(0, str(Path(__file__).parents[2] / "clients/python/src"))
import varve


def time_scan(rig: Rig, address: str, name: str) -> tuple[Timing, list[tuple[bytes, bytes]]]:
    """Gives every key and value too."""
    with varve.connect(address) as client, client.snapshot() as rows, rig.stopwatch(name) as timing:
        return timing, [(row.key, row.value) for row in rows.scan()]


def python_client(rig: Rig) -> Cases:
    """Gets, puts, commits and scans."""
    rows = rig.data.rows("order", rig.size(500_000))
    rig.load(rows)
    address = rig.cluster.follower.address
    client = rig.cleanup.enter_context(varve.connect(address))
    plain: Any = rig.cleanup.enter_context(redis.Redis.from_url(f"redis://{address}"))
    keys = rig.data.sample(list(rows), rig.size(5000))
    values, few = [rows[key] for key in keys], keys[:200]
    puts = [varve.ops.put(key, rows[key]) for key in keys]

    def compare(name: str, own: Callable[[], Any], other: Callable[[], Any], right: Any) -> Case:
        timings = []
        for label, work in ((f"Python, {name}", own), ("redis-py", other)):
            with rig.stopwatch(label) as timing:
                found = work()
            check(label, found, right)
            timings.append(timing)
        return Case(*timings)

    def scan() -> list[bytes]:
        with client.snapshot() as snapshot:
            return [row.value for row in snapshot.scan()]

    def page_through() -> list[bytes]:
        ts, last, found = plain.execute_command("RANGE", "LATEST")
        found = [row[1] for row in found]
        while last:
            _, last, more = plain.execute_command("RANGE", ts, "AFTER", last)
            found += [row[1] for row in more]
        return list(found)

    yield compare(
        f"{len(keys)} gets",
        lambda: [row and row.value for row in (client.get(key) for key in keys)],
        lambda: [plain.get(key) for key in keys],
        values,
    )
    yield compare(
        f"get_many of {len(keys)}",
        lambda: [row and row.value for row in client.get_many(keys)],
        lambda: plain.mget(keys),
        values,
    )
    yield compare(
        f"{len(few)} puts",
        lambda: all(client.put(key, rows[key]) for key in few),
        lambda: all(plain.set(key, rows[key]) for key in few),
        True,
    )
    yield compare(
        f"commit of {len(keys)}",
        lambda: client.commit(puts) > 0,
        lambda: plain.execute_command("COMMIT", *flat(puts)) > 0,
        True,
    )
    yield compare(f"scan of {len(rows)}", scan, page_through, [rows[key] for key in sorted(rows)])
