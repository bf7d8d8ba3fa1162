"""Reads of single keys and of many, in each layer."""

from .data import Rows
from .rig import Pipelines, Rig, each
from .timing import Case, Cases

SMALL_REPEATS = 300
LARGE_REPEATS = 5


def reads(rig: Rig) -> Cases:
    """Point reads and multi-key reads, of present and absent keys and of large values."""
    rows = rig.data.rows("order", rig.size(500_000))
    size = rig.size(32 << 20)
    large = {key: rig.data.randbytes(size) for key in rig.data.keys("film", 3)}
    versions = rig.load(rows)
    rig.load(large, per_commit=1)
    rig.load_redis(rows | large)
    for layer in rig.layers():
        yield from _single_keys(rig, layer, rows, versions)
        yield from _many_keys(rig, layer, rows, versions)
        for name, *more in (["STRLEN"], ["GETRANGE", "1000", "2000"], ["GET"]):
            commands = each([name, key, *more] for key in large)
            yield rig.beside_redis(f"{name}, {size >> 10} KiB value, {layer}", commands)


def _single_keys(rig: Rig, layer: str, rows: Rows, versions: dict[bytes, int]) -> Cases:
    present = list(rows)
    for name, *more in (["GET"], ["EXISTS"], ["STRLEN"], ["TYPE"], ["GETRANGE", "5", "20"]):
        keys = rig.data.choices(present, k=SMALL_REPEATS)
        yield rig.beside_redis(f"{name}, {layer}", each([name, key, *more] for key in keys))
    absent = rig.data.keys("order", SMALL_REPEATS)
    get = rig.beside_redis(f"GET, absent, {layer}", each(["GET", key] for key in absent))
    yield get

    keys, ts = rig.data.choices(present, k=SMALL_REPEATS), rig.varve("NOW")
    commands = each(["GETAT", ts, key] for key in keys)
    replies = [[[ts, [[rows[key], versions[key]]]]] for key in keys]
    yield Case(rig.expect(f"GETAT, {layer}", commands, replies), get.timing)


def _many_keys(rig: Rig, layer: str, rows: Rows, versions: dict[bytes, int]) -> Cases:
    present = list(rows)
    few = [rig.data.choices(present, k=10) for _ in range(SMALL_REPEATS)]
    yield rig.beside_redis(f"MGET 10, {layer}", each(["MGET", *keys] for keys in few))

    count = rig.size(100_000)
    many = [rig.data.choices(present, k=count) for _ in range(LARGE_REPEATS)]
    absent = [rig.data.keys("order", count) for _ in range(LARGE_REPEATS)]
    mget = rig.beside_redis(f"MGET {count}, {layer}", each(["MGET", *keys] for keys in many))
    yield mget
    yield rig.beside_redis(f"MGET {count}, absent, {layer}", each(["MGET", *k] for k in absent))
    yield rig.beside_redis(f"EXISTS {count}, {layer}", each(["EXISTS", *keys] for keys in many))
    gets = [[["GET", key] for key in keys[: count // 10]] for keys in many]
    yield rig.beside_redis(f"{count // 10} pipelined GETs, {layer}", gets)
    transactions: Pipelines = [[["MULTI"], *commands, ["EXEC"]] for commands in gets]
    yield rig.beside_redis(f"MULTI of {count // 10} GETs, {layer}", transactions)

    ts = rig.varve("NOW")
    commands = each(["GETAT", ts, *keys] for keys in many)
    replies = [[[ts, [[rows[key], versions[key]] for key in keys]]] for keys in many]
    yield Case(rig.expect(f"GETAT {count}, {layer}", commands, replies), mget.timing)
