"""The commands that touch no row."""

from typing import Any

from .rig import Pipelines, Rig, check, each
from .timing import Case, Cases, Timing

_REPEATS = 50


def admin(rig: Rig) -> Cases:
    """Connection commands, pins, settings, CHECKPOINT and STEPDOWN."""
    for text in (
        *("PING", "ECHO x", "SELECT 0", "CLIENT SETNAME x", "CLIENT GETNAME", "AUTH default x"),
        *("WATCH x", "UNWATCH", "MULTI;DISCARD"),
    ):
        commands = [command.split() for command in text.split(";")]
        yield rig.beside_redis(text, [commands] * _REPEATS)
    for text in ("HELLO 2", "CLIENT ID", "COMMAND COUNT", "COMMAND INFO get", "INFO"):
        repeated = each([text.split()] * _REPEATS)
        yield Case(
            _succeed(rig, text, repeated)[0], rig.time(rig.setup.redis.name, repeated, rig.redis)[0]
        )

    read, _ = _succeed(rig, "GETAT LATEST", each([["GETAT", "LATEST", "x"]] * _REPEATS))
    write, _ = _succeed(rig, "PUT", each([["PUT", "x", 1]] * _REPEATS))
    pin, pins = _succeed(rig, "PIN", each([["PIN", "LATEST", 600]] * rig.size(1000)))
    yield Case(pin, write)
    for text in ("NOW", "NODES", "CONFIG GET *", "PINS"):
        yield Case(_succeed(rig, text, each([text.split()] * _REPEATS))[0], read)
    check("PINS", [pin[:2] for pin in rig.varve("PINS")], pins)
    for name, *more in (["REPIN", "60"], ["UNPIN"]):
        yield Case(_succeed(rig, name, each([name, id_, *more] for id_, _ in pins))[0], write)
    check("PINS", rig.varve("PINS"), [])
    for text in ("CONFIG SET retention 23h", "CHECKPOINT"):
        yield Case(_succeed(rig, text, each([text.split()] * 9))[0], write)
    handovers = []
    for _ in range(9):
        for (
            node
        ) in rig.cluster.nodes:  # A new leader cannot hand over until others have reached it.
            node.call("PUT", "x", 1)
        handovers.append(_succeed(rig, "STEPDOWN", [[["STEPDOWN"]]])[0])
    yield Case(sorted(handovers, key=lambda timing: timing.seconds)[4], write)


def _succeed(rig: Rig, name: str, commands: Pipelines) -> tuple[Timing, list[Any]]:
    timing, replies = rig.time(name, commands)
    check(name, [reply for [reply] in replies if isinstance(reply, str)], [])
    return timing, [reply for [reply] in replies]
