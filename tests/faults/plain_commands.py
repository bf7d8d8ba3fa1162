"""The plain Redis commands that the clients use, with the events that their replies become."""

from typing import Any

from . import history
from .client import Request, Word
from .history import Call, checksum


def plain(*words: Word) -> Request:
    return Request(list(words), lambda call, _: history.Plain(call))


def increment(key: str) -> Request:
    return Request(["INCR", key], lambda call, n: history.Count(call, "INCR", key, n or 0))


def read_counter(key: str) -> Request:
    return Request(["GET", key], lambda call, n: history.Count(call, "GET", key, int(n or 0)))


def transaction(counter: str, writes: list[list[Word]]) -> list[Request]:
    """It also increments the counter, which so shows whether it was applied, and how often."""

    def event(call: Call, replies: Any) -> history.Count:
        return history.Count(call, "EXEC", counter, replies[-1] if replies else 0)

    queued = [plain(*words) for words in (*writes, ["INCR", counter])]
    return [plain("MULTI"), *queued, Request(["EXEC"], event)]


def _balances(call: Call, reply: Any, whole: bool) -> history.Balances:
    return history.Balances(call, whole, [int(amount or 0) for amount in reply or []])


def balances(accounts: list[str], *, whole: bool) -> Request:
    return Request(["MGET", *accounts], lambda call, reply: _balances(call, reply, whole))


def balances_one_by_one(accounts: list[str]) -> list[Request]:
    run = Request(["EXEC"], lambda call, reply: _balances(call, reply, whole=True))
    return [plain("MULTI"), *(plain("GET", account) for account in accounts), run]


def values(keys: list[str]) -> Request:
    return Request(
        ["MGET", *keys],
        lambda call, reply: history.Values(call, keys, [checksum(v) for v in reply or []]),
    )


def scan(prefix: str, cursor: int, so_far: tuple[Call, list[str]] | None) -> Request:
    """`so_far` is the iteration's first call, and the keys that it has given."""

    def event(call: Call, reply: Any) -> history.Listing:
        first, keys = so_far or (call, [])
        next_cursor, found = reply or (0, [])
        keys = keys + [key.decode("latin-1") for key in found]
        return history.Listing(call, first.sent, first.done, prefix, int(next_cursor), keys)

    return Request(["SCAN", cursor, "MATCH", prefix + "*", "COUNT", 20], event)
