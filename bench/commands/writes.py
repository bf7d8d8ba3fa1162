"""Writes of one key and of many. Redis gets the same, and both must end with the same rows."""

from collections.abc import Callable, Iterator
from typing import Any

from .data import flat, pieces
from .reads import LARGE_REPEATS
from .rig import Pipelines, Rig, check, each
from .timing import Case, Cases
from .wire import Command

_SMALL_REPEATS = 50


def writes(rig: Rig) -> Cases:
    """Every write, on keys that are new, in ingest and in a checkpoint."""
    rows = {key: b"%d" % rig.data.randrange(1000) for key in rig.data.keys("count", 4000)}
    rows |= dict.fromkeys(rig.data.keys("count", rig.size(500000)), b"7")
    rig.load(rows)
    rig.load_redis(rows)
    unused = iter(rows)
    for layer in rig.layers():
        yield from _single_keys(rig, layer, unused, lambda key: rows[key])
        yield from _many_keys(rig, layer, unused)
    for size in map(rig.size, (1 << 16, 1 << 20, 32 << 20)):
        keys = rig.data.keys("film", LARGE_REPEATS)
        commands = each(["SET", key, rig.data.randbytes(size)] for key in keys)
        yield rig.beside_redis(f"SET, {size >> 10} KiB value", commands)

    keys = rig.redis("KEYS", "*")
    check("the number of rows", rig.varve("DIGEST", "LATEST")[1], len(keys))
    reads = [["MGET", *part] for part in pieces(keys, 1000)]
    check("the rows", rig.varve.pipeline(reads), rig.redis.pipeline(reads))


def _like(rig: Rig, name: str, own: Pipelines, plain: Pipelines) -> Case:
    """For a write that Redis lacks, and that answers with a number or OK. `plain` does as much."""
    yardstick, _ = rig.time(rig.setup.redis.name, plain, rig.redis)
    timing, replies = rig.time(name, own)
    check(name, [r for r in flat(replies) if r != b"OK" and not (type(r) is int and r > 0)], [])
    return Case(timing, yardstick)


def _single_keys(
    rig: Rig, layer: str, unused: Iterator[bytes], value_of: Callable[[bytes], bytes]
) -> Cases:
    def take() -> list[bytes]:
        return [next(unused) for _ in range(_SMALL_REPEATS)]

    for text in (
        *("SET 1", "SET 1 XX", "SET 1 GET", "MSET 1", "SET 1 NX", "SETNX 1", "MSETNX 1"),
        *("DEL", "UNLINK", "GETDEL", "INCR", "INCRBY 5", "DECR", "DECRBY 5"),
    ):
        name, *more = text.split()
        keys = rig.data.keys("count", _SMALL_REPEATS) if "NX" in text else take()
        yield rig.beside_redis(f"{text}, {layer}", each([name, key, *more] for key in keys))
    yield rig.beside_redis(f"SETNX refused, {layer}", each(["SETNX", key, 1] for key in take()))
    watched: Pipelines = [[["WATCH", key], ["MULTI"], ["INCR", key], ["EXEC"]] for key in take()]
    yield rig.beside_redis(f"WATCH, MULTI, INCR, EXEC, {layer}", watched)

    ts = rig.varve("NOW")
    forms: dict[str, Callable[[bytes], Command]] = {
        "PUT": lambda key: ["PUT", key, 1],
        "PUT TOKEN": lambda key: ["PUT", key, 1, "TOKEN", key],
        "UPDATE READAT": lambda key: ["UPDATE", key, 1, "READAT", ts],
        "SET IFEQ": lambda key: ["SET", key, 1, "IFEQ", value_of(key)],
        "INSERT": lambda key: ["INSERT", key, 1],
        "DELETE": lambda key: ["DELETE", key],
        "DELIFEQ": lambda key: ["DELIFEQ", key, value_of(key)],
    }
    for name, form in forms.items():
        keys = rig.data.keys("count", _SMALL_REPEATS) if name == "INSERT" else take()
        plain = each(["DEL", key] if "DEL" in name else ["SET", key, 1] for key in keys)
        yield _like(rig, f"{name}, {layer}", each(map(form, keys)), plain)


def _many_keys(rig: Rig, layer: str, unused: Iterator[bytes]) -> Cases:
    count = rig.size(10_000)

    def old(count: int = count) -> list[list[bytes]]:
        return [[next(unused) for _ in range(count)] for _ in range(LARGE_REPEATS)]

    def new() -> list[list[bytes]]:
        return [rig.data.keys("count", count) for _ in range(LARGE_REPEATS)]

    def pairs(groups: list[list[bytes]]) -> list[list[Any]]:
        return [[(key, rig.data.value()) for key in keys] for keys in groups]

    for name in ("MSET", "MSETNX"):
        commands = each([name, *flat(group)] for group in pairs(new()))
        yield rig.beside_redis(f"{name} {count}, {layer}", commands)
    yield rig.beside_redis(f"DEL {count}, {layer}", each(["DEL", *keys] for keys in old()))
    for name, *more in (["SET", "1"], ["INCR"]):
        singles: Pipelines = [[[name, key, *more] for key in keys] for keys in old()]
        transactions: Pipelines = [[["MULTI"], *commands, ["EXEC"]] for commands in singles]
        yield rig.beside_redis(f"MULTI of {count} {name}s, {layer}", transactions)
        yield rig.beside_redis(f"{count} pipelined {name}s, {layer}", singles)
    for text in ("SET k 1;GET k", "SET k 1 GET", "MULTI;SET k 1;EXEC"):
        words = [command.split() for command in text.split(";")]
        pipelines = [
            [
                [key if word == "k" else word for word in command]
                for key in keys
                for command in words
            ]
            for keys in old(rig.size(100))
        ]
        yield rig.beside_redis(f"{rig.size(100)} of {text}, pipelined, {layer}", pipelines)
    for op, groups in (("INSERT", pairs(new())), ("UPDATE", pairs(old()))):
        commits = each(["COMMIT", *flat((op, *pair) for pair in group)] for group in groups)
        plain = each(["MSET", *flat(group)] for group in groups)
        yield _like(rig, f"COMMIT of {count} {op}s, {layer}", commits, plain)
