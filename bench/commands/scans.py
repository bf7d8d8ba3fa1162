"""Scans over live rows, long runs of deletes and long chains of versions, in each layer."""

import bisect
import fnmatch
from collections.abc import Sequence
from typing import Any

from .data import flat, pieces
from .reads import LARGE_REPEATS, SMALL_REPEATS
from .rig import Rig, check, each
from .timing import Case, Cases, Timing
from .wire import Wire, frames, parse


def _range(rig: Rig, name: str, rows: Sequence[Any], *options: str, at: int = 0) -> Timing:
    """Pages to the end."""
    ts = at or rig.varve("NOW")
    pages: list[list[bytes]] = []
    bound: list[str | bytes] = []
    with rig.stopwatch(name) as timing:
        while bound or not pages:
            pages.append(rig.varve.exchange(frames([["RANGE", ts, *options, *bound]])))
            size, key = pages[-1][0][:200].split(b"\r\n")[2:4]
            bound = [] if size == b"$-1" else ["BEFORE" if "REV" in options else "AFTER", key]
    check(name, flat(parse(page)[0][2] for page in pages), rows)
    return timing


def _scan(rig: Rig, name: str, wire: Wire, keys: list[bytes], pattern: str, count: int) -> Timing:
    cursor = b"0"
    pages: list[list[bytes]] = []
    with rig.stopwatch(name) as timing:
        while cursor != b"0" or not pages:
            pages.append(
                wire.exchange(frames([["SCAN", cursor, "MATCH", pattern, "COUNT", count]]))
            )
            cursor = pages[-1][0][:200].split(b"\r\n")[2]
    found = sorted(set(flat(parse(page)[0][1] for page in pages)))
    check(name, found, fnmatch.filter(keys, pattern.encode()))
    return timing


def scans(rig: Rig) -> Cases:
    """RANGE both ways, DIGEST, and SCAN with globs."""
    rows = rig.data.rows("order", rig.size(500_000))
    versions = rig.load(rows)
    rig.load_redis(rows)
    keys = sorted(rows)
    table = [[key, rows[key], versions[key]] for key in keys]
    bare = [[key, None, versions[key]] for key in keys]
    digests = set()
    for layer in rig.layers():
        for pattern, count in (("*", 100), ("*", 100_000), ("*a*b*[c-e]*f?0", 100_000)):
            name = f"SCAN MATCH {pattern} COUNT {count}, {layer}"
            redis = _scan(rig, rig.setup.redis.name, rig.redis, keys, pattern, count)
            yield Case(_scan(rig, name, rig.varve, keys, pattern, count), redis)

        forward = _range(rig, f"RANGE, {layer}", table, "LIMIT", "10000")
        keys_only = _range(rig, f"RANGE KEYSONLY, {layer}", bare, "LIMIT", "10000", "KEYSONLY")
        yield Case(forward, keys_only)
        for options in (["LIMIT", "10000", "REV"], ["LIMIT", "100"], ["LIMIT", "100000"]):
            expected = table[::-1] if "REV" in options else table
            yield Case(
                _range(rig, f"RANGE {' '.join(options)}, {layer}", expected, *options), forward
            )
        digest, [[[_, count, digits]]] = rig.time(f"DIGEST, {layer}", each([["DIGEST", "RECENT"]]))
        digests.add(digits)
        check("DIGEST's count, and its hashes in all layers", (count, len(digests)), (len(keys), 1))
        yield Case(digest, forward)
        yield from _short_ranges(rig, layer, keys, table)


def _short_ranges(rig: Rig, layer: str, keys: list[bytes], table: list[Any]) -> Cases:
    starts = rig.data.keys("order", SMALL_REPEATS)
    places = [bisect.bisect(keys, start) for start in starts]
    rows = [table[place : place + 10] for place in places]
    gets = each(["MGET", "absent", *(row[0] for row in page)] for page in rows)
    yardstick = rig.beside_redis("MGET of its keys", gets).timing
    for words, pages in (
        (["FROM"], rows),
        (["REV", "TO"], [table[max(0, place - 10) : place][::-1] for place in places]),
    ):
        commands = each(["RANGE", "RECENT", "LIMIT", 10, *words, start] for start in starts)
        timing, replies = rig.time(f"RANGE LIMIT 10 {' '.join(words)}, {layer}", commands)
        check(timing.name, [reply[0][2] for reply in replies], pages)
        yield Case(timing, yardstick)


def deletes(rig: Rig) -> Cases:
    """Scans through a million deleted keys, beside the same scans from before the deletes."""
    keys = sorted(rig.data.keys("job", rig.size(1_000_000)))
    versions = rig.load(dict.fromkeys(keys, b""))
    before = rig.varve("NOW")
    rig.varve.pipeline(["DEL", *part] for part in pieces(keys[1:-1], 1000))
    rows = [[key, None, versions[key]] for key in keys]
    options = ["LIMIT", "10000", "KEYSONLY"]
    for layer in rig.layers():
        live = _range(rig, "RANGE KEYSONLY before the deletes", rows, *options, at=before)
        name = f"over {len(keys)} deletes, {layer}"
        yield Case(_range(rig, f"RANGE {name}", [rows[0], rows[-1]], *options), live)
        yield Case(_range(rig, f"RANGE REV {name}", [rows[-1], rows[0]], *options, "REV"), live)
        yield Case(_scan(rig, f"SCAN {name}", rig.varve, [keys[0], keys[-1]], "*", 10), live)


def chains(rig: Rig) -> Cases:
    """Reads of a key with 500,000 versions, beside those of a key with one."""
    values = [rig.data.value() for _ in range(rig.size(500_000))]
    short = [rig.varve("PUT", "short", values[0]), values[0]]
    stamps = rig.varve.pipeline(["PUT", "long", value] for value in values)
    history = [list(version) for version in zip(stamps, values, strict=True)]
    for layer in rig.layers():
        drawn = rig.data.choices(history, k=SMALL_REPEATS)
        yield from _chain_reads(rig, layer, {"short": [short] * len(drawn), "long": drawn}, drawn)
        one, newest = (
            rig.expect(
                f"HISTORY LIMIT 1, {key} chain, {layer}",
                each([["HISTORY", key, "LIMIT", 1]] * SMALL_REPEATS),
                [[[version]]] * SMALL_REPEATS,
            )
            for key, version in (("short", short), ("long", history[-1]))
        )
        yield Case(newest, one)
        count = rig.size(100_000)
        commands = each([["HISTORY", "long", "LIMIT", count]] * LARGE_REPEATS)
        replies = [[history[: -count - 1 : -1]]] * LARGE_REPEATS
        whole = rig.expect(f"HISTORY LIMIT {count}, {layer}", commands, replies)
        rig.redis.pipeline([["DEL", "list"], ["RPUSH", "list", *flat(history[-count:])]])
        lists = each([["LRANGE", "list", 0, -1]] * LARGE_REPEATS)
        yield Case(whole, rig.time(f"LRANGE in {rig.setup.redis.name}", lists, rig.redis)[0])


def _chain_reads(rig: Rig, layer: str, found: dict[str, list[Any]], drawn: list[Any]) -> Cases:
    """`found` has each key's version at each of the `drawn` ones' timestamps."""
    for name, *words in (["GETAT"], ["RANGE", "PREFIX"], ["RANGE", "REV", "PREFIX"]):
        timings = []
        for key, versions in found.items():
            commands = each([name, ts, *words, key] for ts, _ in drawn)
            timing, replies = rig.time(
                f"{' '.join([name, *words])}, {key} chain, {layer}", commands
            )
            check(timing.name, [reply[0][-1][0][:-3:-1] for reply in replies], versions)
            timings.append(timing)
        yield Case(timings[1], timings[0])
