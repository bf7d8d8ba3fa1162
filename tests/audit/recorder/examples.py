"""Single requests whose answers the docs give outright: limits, mostly."""

from typing import Any

from audit import keys
from audit.record import abridge, error_word
from audit.recorder.client import Client
from audit.recorder.wire import Argument, Command

KEY = keys.SCRATCH + "example"
ACCEPTED = "accepted"


def _commit(ops: int) -> Command:
    return ["COMMIT", *(word for number in range(ops) for word in ("DEL", f"{KEY}/{number}"))]


LIMITS: list[tuple[Command, str]] = [
    (["PUT", "", "v"], "ERR"),
    (["PUT", KEY.ljust(4096, "k"), "v"], ACCEPTED),
    (["PUT", KEY.ljust(4097, "k"), "v"], "ERR"),
    (_commit(10_000), ACCEPTED),
    (_commit(10_001), "ERR"),
    (["COMMIT", "PUT", KEY, "1", "PUT", KEY, "2"], "ERR"),
    (["PUT", KEY, "v", "TOKEN", "t" * 64], ACCEPTED),
    (["PUT", KEY, "v", "TOKEN", "t" * 65], "ERR"),
    (["PUT", KEY, "v", "TOKEN", ""], "ERR"),
    (["range", "latest", "limit", 100_000, "prefix", KEY], ACCEPTED),
    (["RANGE", "LATEST", "LIMIT", 100_001], "ERR"),
    (["RANGE", "LATEST", "LIMIT", 0], "ERR"),
    (["PIN", "LATEST", 0], "ERR"),
    (["PIN", "LATEST", 86_401], "ERR"),
    (["PUT", KEY, "v", "READAT", 1], "TOOOLD"),
    (["PIN", 1, 1], "TOOOLD"),
    (["CONFIG", "SET", "lease", "99ms"], "ERR"),
    (["LPUSH", KEY, 1], "ERR"),
    (["KEYS", "*"], "ERR"),
    (["SELECT", 1], "ERR"),
    (["SELECT", 0], ACCEPTED),
    (["AUTH", "wrong"], "WRONGPASS"),
    (["HELLO", 4], "NOPROTO"),
]


def note(client: Client, topic: str, question: str, expected: Any, got: Any) -> None:
    client.world.journal.event(
        "example", topic=topic, question=question, expected=expected, got=got
    )


def expect(client: Client, topic: str, expected: str, *command: Argument) -> None:
    """Asks again only after the errors that say nothing about the request itself."""
    verdicts = ["ERR", "TOOOLD", "NOPIN", "WRONGPASS", "NOPROTO", "CONFLICT", "FUTURE"]
    got = error_word(client.settle(command, verdicts)) or ACCEPTED
    note(client, topic, str(command)[:80], expected, got)


def try_limits(client: Client) -> None:
    for command, expected in LIMITS:
        expect(client, "limits", expected, *command)
    largest = client.rng.randbytes(1 << 20) * 64
    client.insist("PUT", KEY, largest)
    client.move()
    note(client, "limits", "a value of 64 MiB", abridge(largest), client.insist("GET", KEY))
    client.insist("DEL", KEY)


def try_bad_watches(client: Client) -> None:
    for watch in (["WATCH"], ["WATCH", KEY, ""]):
        replies = client.pipeline([watch, ["MULTI"], ["SET", KEY, "v"], ["EXEC"]])
        got = [error_word(replies[0]), replies[-1], client.insist("GET", KEY)]
        note(client, "watches", str(watch), ["ERR", None, None], got)
