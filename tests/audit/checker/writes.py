"""Turns requests into writes: what each would change, on what conditions, and what it was told."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Any, NamedTuple

from audit.record import CLOSED, SILENCE, Request

NATIVE = ("PUT", "INSERT", "UPDATE", "DELETE")
PRESENCE = {"INSERT": False, "UPDATE": True, "DELETE": True}
UNSURE = ("UNKNOWN", SILENCE, CLOSED)


class Outcome(Enum):
    ACKNOWLEDGED = auto()
    DECLINED = auto()  # A condition was said to be false.
    REFUSED = auto()
    UNSURE = auto()


class Condition(NamedTuple):
    key: str
    test: str  # "present", "version", "value" or "unchanged since"
    operand: Any


@dataclass(eq=False)
class Write:
    # A value, None for a delete, or an amount to add.
    effects: dict[str, str | int | None] = field(default_factory=dict)
    conditions: list[Condition] = field(default_factory=list)
    token: str | None = None
    read_at: int | None = None
    deadline: int | None = None
    watch: Request | None = None
    failed_watch: Request | None = None
    copies: dict[Request, Outcome] = field(default_factory=dict)
    # Of its commit. The ledger fills it in where no reply gave it.
    ts: int | None = None

    def told(self, *outcomes: Outcome) -> list[Request]:
        return [copy for copy, outcome in self.copies.items() if outcome in outcomes]

    @property
    def live(self) -> list[Request]:
        """The copies that may have been applied."""
        return self.told(Outcome.ACKNOWLEDGED, Outcome.UNSURE)

    @property
    def sent(self) -> float:
        return min(copy.sent for copy in self.live or self.copies)

    def __str__(self) -> str:
        return f"write at {self.ts}: " + " ; ".join(map(str, self.copies))


def parse_writes(connections: list[list[Request]]) -> list[Write]:
    """Requests with the same token and arguments are copies of one write."""
    writes: list[Write] = []
    tokened: dict[tuple[str, ...], Write] = {}
    for connection in connections:
        for request, write, declined in _writes_of(connection):
            if write.token:
                write = tokened.setdefault(tuple(request.args), write)
            if not write.copies:
                writes.append(write)
            write.copies[request] = _outcome(request, declined)
            if request.args[0] in (*NATIVE, "COMMIT") and not request.error:
                write.ts = write.ts or request.reply
    return writes


def outside_transactions(connection: list[Request]) -> Iterator[tuple[Request, list[Request]]]:
    """Each request that is not queued, and for an EXEC those that were queued for it."""
    queued: list[Request] | None = None
    for request in connection:
        if request.args[0] == "MULTI" and request.error in (None, *UNSURE):
            queued = []
        elif queued is None or request.args[0] == "EXEC":
            yield request, queued or []
            queued = None
        else:
            queued.append(request)


def _outcome(request: Request, declined: bool) -> Outcome:
    if request.error in UNSURE:
        return Outcome.UNSURE
    if request.error:
        return Outcome.DECLINED if request.error == "CONFLICT" else Outcome.REFUSED
    return Outcome.DECLINED if declined else Outcome.ACKNOWLEDGED


def _writes_of(connection: list[Request]) -> Iterator[tuple[Request, Write, bool]]:
    watch: list[Request] = []
    for request, queued in outside_transactions(connection):
        name, write = request.args[0], Write()
        if name in (*NATIVE, "COMMIT"):
            yield request, _native(request.args), False
        elif name == "WATCH" or (name == "GET" and len(watch) == 1):
            watch.append(request)
        elif name == "EXEC":
            yield request, _transaction(request, queued, watch), request.reply is None
            watch = []
        else:
            declined = _add_plain(write, request.args, request.reply)
            if write.effects:
                yield request, write, declined


def _native(args: list[str]) -> Write:
    write = Write()
    words = iter(args[1:] if args[0] == "COMMIT" else args)
    for word in words:
        operand = next(words)
        if word == "TOKEN":
            write.token = operand
        elif word == "READAT":
            write.read_at = int(operand)
        elif word in ("NOTAFTER", "MAXTS"):
            write.deadline = int(operand)
        elif word == "IFVERSION":
            write.conditions.append(Condition(args[1], "version", int(operand)))
        elif word == "CHECK":
            write.conditions.append(Condition(operand, "version", int(next(words))))
        else:
            write.effects[operand] = None if word in ("DELETE", "DEL") else next(words)
            if word in PRESENCE:
                write.conditions.append(Condition(operand, "present", PRESENCE[word]))
    if write.read_at is not None:
        named = sorted({*write.effects, *(condition.key for condition in write.conditions)})
        write.conditions += [Condition(key, "unchanged since", write.read_at) for key in named]
    return write


def _transaction(request: Request, queued: list[Request], watch: list[Request]) -> Write:
    """`watch` is the WATCH, if any, and unless it failed the GET of its key that came next."""
    write = Write()
    replies = request.reply if isinstance(request.reply, list) else [{}] * len(queued)
    for command, reply in zip(queued, replies, strict=True):
        _add_plain(write, command.args, reply)
        if command.args[0] == "GET" and not isinstance(reply, dict):
            write.conditions.append(Condition(command.args[1], "value", reply))
    if watch and watch[0].error:
        write.failed_watch = watch[0]
    elif watch:
        write.watch = watch[0]
        write.conditions.append(Condition(watch[1].args[1], "value", watch[1].reply))
    return write


def _add_plain(write: Write, args: list[str], reply: Any) -> bool:
    """What the reply says of the old state becomes a condition. Gives whether it was declined."""
    answered = not isinstance(reply, dict)
    tests: list[tuple[str, Any]] = []
    effects: dict[str, Any]
    declined = reply in (None, 0)
    match args:
        case ["SET", key, value, "GET"]:
            effects, tests, declined = {key: value}, [("value", reply)] * answered, False
        case ["SET", key, value, "IFEQ", old]:
            effects, tests = {key: value}, [("value", old)]
        case ["SET", key, value, *option]:
            effects, tests = {key: value}, [("present", word == "XX") for word in option]
        case ["MSET" | "MSETNX" | "SETNX" as name, *pairs]:
            effects = dict(zip(pairs[::2], pairs[1::2], strict=True))
            tests = [("present", False)] * (name != "MSET")
        case ["GETDEL", key] if isinstance(reply, str):
            effects, tests = {key: None}, [("value", reply)]
        case ["DEL" | "UNLINK" | "GETDEL", key]:
            effects, tests = {key: None}, [("present", True)]
        case ["DELIFEQ", key, old]:
            effects, tests = {key: None}, [("value", old)]
        case ["INCRBY", key, amount]:
            effects = {key: int(amount)}
            if answered:
                tests = [("value", str(reply - int(amount)) if reply != int(amount) else None)]
        case _:
            return False
    write.effects |= effects
    write.conditions += [Condition(key, *test) for key in effects for test in tests]
    return declined
