"""Each command that the clients use, with the event that its reply becomes."""

from typing import Any

from . import history
from .client import Request, Word
from .history import RECEIPTS, Call, Op, Row, When, checksum

# A COMMIT's op as sent: verb, key, and a value or CHECK's version.
Change = tuple[str, str, bytes | int | None]


def commit(token: str, changes: list[Change], read_at: int = 0) -> Request:
    words: list[Word] = ["COMMIT", "READAT", read_at] if read_at else ["COMMIT"]
    words += ["TOKEN", token]
    ops: list[Op] = []
    for verb, key, operand in [*changes, ("PUT", RECEIPTS + token, b"")]:
        words += [verb, key] if operand is None else [verb, key, operand]
        ops.append((verb, key, checksum(operand) if isinstance(operand, bytes) else operand))
    return Request(words, lambda call, ts: history.Write(call, token, read_at, ops, ts or 0))


def with_deadline(write: Request, option: str, deadline: int, passed: int) -> Request:
    def event(call: Call, ts: Any) -> history.Write:
        untimed = write.event(call, ts)
        assert isinstance(untimed, history.Write)
        return untimed._replace(deadline=deadline, passed=passed)

    return Request([*write.words, option, deadline], event)


def get(when: When, keys: list[str]) -> Request:
    def event(call: Call, reply: Any) -> history.Read:
        if reply is None:
            return history.Read(call, when, 0, [(key, None, 0) for key in keys])
        pairs = zip(keys, reply[1], strict=True)
        rows = [(key, checksum(value), version) for key, (value, version) in pairs]
        return history.Read(call, when, reply[0], rows)

    return Request(["GETAT", when, *keys], event)


def page(
    when: When, after: str, before: str, reverse: bool, keys_only: bool, limit: int
) -> Request:
    def event(call: Call, reply: Any) -> history.Page:
        ts, cursor, found = reply or (0, None, [])
        rows: list[Row] = [(k.decode("latin-1"), checksum(v), version) for k, v, version in found]
        next_key = None if cursor is None else cursor.decode("latin-1")
        return history.Page(
            call, when, ts, after, before, reverse, keys_only, limit, next_key, rows
        )

    flags = ["REV"] * reverse + ["KEYSONLY"] * keys_only
    return Request(["RANGE", when, "AFTER", after, "BEFORE", before, "LIMIT", limit, *flags], event)


def write_step(verb: str, key: str, value: bytes | None) -> Request:
    return Request(
        [verb, key] if value is None else [verb, key, value],
        lambda call, ts: history.Step(call, verb, key, checksum(value), ts or 0, 0),
    )


def read_step(when: When, key: str) -> Request:
    def event(call: Call, reply: Any) -> history.Step:
        ts, [(value, version)] = reply or (0, [(None, 0)])
        return history.Step(call, "GETAT", key, checksum(value), ts, version)

    return Request(["GETAT", when, key], event)


def pin(when: When, seconds: int) -> Request:
    return Request(
        ["PIN", when, seconds],
        lambda call, reply: history.Pin(call, when, seconds, *(reply or (0, 0))),
    )


def repin(pin_id: int, seconds: int) -> Request:
    return Request(["REPIN", pin_id, seconds], lambda call, _: history.Repin(call, pin_id, seconds))


def pins(ids: list[int]) -> Request:
    """Adds the live pins' ids to the list."""

    def event(call: Call, reply: Any) -> history.Plain:
        ids.extend(pin_id for pin_id, _, _ in reply or [])
        return history.Plain(call)

    return Request(["PINS"], event)


def unpin(pin_id: int) -> Request:
    return Request(["UNPIN", pin_id], lambda call, _: history.Unpin(call, pin_id))


def versions(key: str, limit: int) -> Request:
    def event(call: Call, reply: Any) -> history.Versions:
        found = [(version, checksum(value)) for version, value in reply or []]
        return history.Versions(call, key, limit, found)

    return Request(["HISTORY", key, "LIMIT", limit], event)


def info() -> Request:
    names = ["epoch", "applied_ts", "horizon_ts", "checkpoints_adopted", "oldest_pin_ts"]
    names += ["checkpoint_id", "checkpoint_ts"]

    def event(call: Call, reply: Any) -> history.Info:
        if reply is None:
            return history.Info(call, False, *(0 for _ in names))
        fields = dict(line.split(":", 1) for line in reply.decode().splitlines() if ":" in line)
        numbers = (int(fields["varve_" + name]) for name in names)
        return history.Info(call, fields["varve_role"] == "leader", *numbers)

    return Request(["INFO"], event)


def checkpoint() -> Request:
    return Request(["CHECKPOINT"], lambda call, reply: history.Checkpoint(call, reply or 0))


def digest(when: When, prefix: str = "") -> Request:
    def event(call: Call, reply: Any) -> history.Digest:
        ts, rows, text = reply or (0, 0, b"")
        return history.Digest(call, ts, rows, text.decode())

    return Request(["DIGEST", when, "PREFIX", prefix] if prefix else ["DIGEST", when], event)


def stepdown(successor: list[str]) -> Request:
    return Request(["STEPDOWN", *successor], lambda call, _: history.Stepdown(call))
