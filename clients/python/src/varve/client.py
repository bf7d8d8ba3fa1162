"""A method for each of Varve's commands."""

import itertools
import os
from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

from ._changes import TimedChange, is_change, subcommand
from ._connection import Access
from ._feed import ChangePage, Feed, get_cursor, set_cursor
from ._paging import PageQuery, filter_words, parse_rows
from ._router import LONGEST_READ_SECONDS, Router
from ._session import Session
from ._writer import transfer_seconds
from .ops import Op, expire, persist
from .snapshot import Snapshot
from .values import (
    Change,
    Condition,
    Data,
    Digest,
    Expiry,
    Index,
    KeyRange,
    Node,
    Page,
    Pin,
    Row,
    When,
    Word,
    expiry_words,
    option_words,
    parse_info,
    parse_nodes,
    when_word,
)

_ALL_KEYS = KeyRange()
# A node may wait 7 s for the leader, and 15 s for its successor.
_HANDOVER_SECONDS = 22
# These would change a connection that later requests share.
_STATEFUL = {"AUTH", "HELLO", "LOGIN", "MULTI", "QUIT", "READONLY", "RESET", "SELECT", "WATCH"}
# Their replies begin with the timestamp that they were read at.
_TIMESTAMPED_READS = {"GETAT", "RANGE", "DIGEST"}


def connect(
    nodes: str | Sequence[str] = "127.0.0.1:7400",
    *,
    user: str | None = None,
    password: str | None = None,
    tls: bool = False,
    tls_ca: str | os.PathLike[str] | None = None,
    timeout: float = 6,
    patience: float = 30,
    strict_deadlines: bool = False,
    route: bool = True,
) -> "Client":
    """Connects to the first of `nodes` that answers, and learns the rest of the cluster from it.

    `nodes` are HOST:PORT, in a list or with commas. `tls_ca` is a PEM file of the only
    authorities to trust, and implies `tls`. A node that is silent for `timeout` seconds is given
    up. A request is tried again, on one node after another, for `patience` seconds.

    With `strict_deadlines`, writes carry NOTAFTER in the place of MAXTS. A write that is given up
    is then always settled, but every client's fresh reads wait for the store while one is out.

    With `route`, the client leaves the leader of four or more nodes for a follower, and sends a
    read to the node that owns its key. Without it, it stays with one node until that fails.
    """
    addresses = nodes.replace(",", " ").split() if isinstance(nodes, str) else nodes
    if not addresses:
        raise ValueError("give the address of at least one node")
    if user and not password:
        raise ValueError("a user needs a password")
    if tls_ca == "":
        raise ValueError("tls_ca is empty: give a PEM file, or None")
    authority = None if tls_ca is None else str(Path(tls_ca).absolute())
    secure = tls or tls_ca is not None
    access = Access(password, secure, authority, timeout, strict_deadlines, user)
    router = Router(addresses, access, guided=route)
    router.start()
    return Client(router, patience)


class Client:
    """A cluster, as `connect` gives it. Threads may share it.

    Each write gives its commit timestamp. `if_version` requires the key to have that version, and
    `read_at` requires that no key it names has changed since that timestamp. A value
    written without `expires` stays until it is deleted.
    """

    def __init__(self, router: Router, patience: float) -> None:
        self._session = Session(router, patience)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._session.close()

    def snapshot(self, at: When = "LATEST", *, pin_seconds: int = 60) -> Snapshot:
        """Pins `at` until the snapshot closes, or until `pin_seconds` after this process dies."""
        return Snapshot(self._session, at, pin_seconds)

    def now(self) -> int:
        return self._session.now()

    def get(self, key: Data, at: When = "LATEST") -> Row | None:
        return self.get_many([key], at)[0]

    def get_many(self, keys: Iterable[Data], at: When = "LATEST") -> list[Row | None]:
        """At one timestamp, in the order asked. An absent key gives None."""
        return self._session.get_many(keys, at)

    def range(
        self,
        keys: KeyRange = _ALL_KEYS,
        at: When = "LATEST",
        *,
        limit: int = 1000,
        reverse: bool = False,
        keys_only: bool = False,
        where: Iterable[Condition] = (),
        fields: Sequence[str] | None = None,
    ) -> Page:
        """One page, with nothing pinned. The options are as for `Snapshot.scan`."""
        query = PageQuery(keys, at, limit, reverse, keys_only, filter_words(where, fields))
        ts, last, rows = self._session.read(*query.words())
        return Page(ts, list(parse_rows(rows)), query.rest(last))

    def history(self, key: Data, limit: int | None = None) -> list[Change]:
        """Newest first, back to the horizon."""
        self._session.doubts.outwait()
        changes = [
            Change(*item) for item in self._session.call("HISTORY", key, *option_words(LIMIT=limit))
        ]
        # With no versions, the reply does not say since when the key has been absent.
        self._session.seen.reach(changes[0].version if changes else self.now())
        return changes

    def digest(self, keys: KeyRange = _ALL_KEYS, at: When = "LATEST") -> Digest:
        ts, rows, digits = self._session.read("DIGEST", when_word(at), *keys.words(), slow=True)
        return Digest(ts, rows, digits.decode())

    def changes(
        self,
        since: When,
        keys: KeyRange = _ALL_KEYS,
        *,
        limit: int = 1000,
        keys_only: bool = False,
        with_old: bool = False,
        block: float = 0,
    ) -> ChangePage:
        """The next writes and deletes after `since`. It waits up to `block` seconds for one."""
        return Feed(self._session, keys, limit, keys_only, with_old).page(since, block)

    def follow(
        self,
        since: When | None = None,
        keys: KeyRange = _ALL_KEYS,
        *,
        cursor: Data | None = None,
        limit: int = 16_000,
        keys_only: bool = False,
        with_old: bool = False,
    ) -> Iterator[ChangePage]:
        """Every page of changes, for ever: from the cursor if it exists, or else `since`, or now.

        The cursor moves past a page only once the next has been asked for, and about once a
        second. So a consumer that starts again may get its last pages twice, and misses none.
        """
        return Feed(self._session, keys, limit, keys_only, with_old).follow(since, cursor)

    def cursor_set(self, name: Data, at: When) -> None:
        set_cursor(self._session, name, at)

    def cursor_get(self, name: Data) -> int | None:
        return get_cursor(self._session, name)

    def cursor_delete(self, name: Data) -> None:
        self._session.timed(lambda timed: timed.send("CURSOR", "DEL", name))

    def cursors(self) -> dict[str, int]:
        self._session.doubts.outwait()
        return {name.decode(): ts for name, ts in self._session.call("CURSOR", "LIST")}

    def create_index(self, name: str, prefix: Data, field: str, *others: str) -> None:
        """Speeds up scans within `prefix` that ask each field for one value, once it is ready."""
        words = ("INDEX", "CREATE", name, "PREFIX", prefix, "ON", field, *others)
        self._session.timed(lambda timed: timed.send(*words))

    def drop_index(self, name: str) -> None:
        self._session.timed(lambda timed: timed.send("INDEX", "DROP", name))

    def indexes(self) -> list[Index]:
        self._session.doubts.outwait()
        return [
            Index(name.decode(), prefix, [field.decode() for field in fields], state == b"ready")
            for name, prefix, fields, state in self._session.call("INDEX", "LIST")
        ]

    def put(
        self,
        key: Data,
        value: Data,
        *,
        if_version: int | None = None,
        read_at: int | None = None,
        token: Data | None = None,
        expires: Expiry | None = None,
    ) -> int:
        return self._write(["PUT", key, value, *expiry_words(expires)], if_version, read_at, token)

    def insert(
        self,
        key: Data,
        value: Data,
        *,
        read_at: int | None = None,
        token: Data | None = None,
        expires: Expiry | None = None,
    ) -> int:
        """The key must be absent."""
        return self._write(["INSERT", key, value, *expiry_words(expires)], None, read_at, token)

    def update(
        self,
        key: Data,
        value: Data,
        *,
        if_version: int | None = None,
        read_at: int | None = None,
        token: Data | None = None,
        expires: Expiry | None = None,
    ) -> int:
        """The key must be present."""
        return self._write(
            ["UPDATE", key, value, *expiry_words(expires)], if_version, read_at, token
        )

    def delete(
        self,
        key: Data,
        *,
        if_version: int | None = None,
        read_at: int | None = None,
        token: Data | None = None,
    ) -> int:
        """The key must be present."""
        return self._write(["DELETE", key], if_version, read_at, token)

    def expire(self, key: Data, expires: timedelta | datetime, *, token: Data | None = None) -> int:
        """The key must be present. It keeps its value, and gets a new version."""
        return self.commit([expire(key, expires)], token=token)

    def persist(self, key: Data, *, token: Data | None = None) -> int:
        """The key must be present. It will no longer expire."""
        return self.commit([persist(key)], token=token)

    def ttl(self, key: Data) -> timedelta | None:
        """The time that is left: timedelta.max if the key never expires, None if it is absent."""
        millis = self.execute("PTTL", key)
        return timedelta(milliseconds=millis) if millis >= 0 else {-1: timedelta.max}.get(millis)

    def commit(
        self, ops: Iterable[Op], *, read_at: int | None = None, token: Data | None = None
    ) -> int:
        """Applies all of `ops` at one timestamp, or none."""
        return self._write(["COMMIT", *itertools.chain.from_iterable(ops)], None, read_at, token)

    def pin(self, at: When, seconds: int) -> Pin:
        pin: Pin = self._session.timed(lambda timed: self._session.pin(at, seconds, timed))
        return pin

    def repin(self, pin_id: int, seconds: int) -> None:
        def renew(timed: TimedChange) -> None:
            timed.send("REPIN", pin_id, seconds)
            timed.outwait_renewing(pin_id, seconds)

        self._session.timed(renew)

    def unpin(self, pin_id: int) -> None:
        self._session.timed(lambda timed: timed.send("UNPIN", pin_id))

    def pins(self) -> list[Pin]:
        self._session.doubts.outwait()
        return [Pin(*item) for item in self._session.call("PINS")]

    def checkpoint(self) -> int:
        return int(self._session.call("CHECKPOINT", slow=True))

    def purge(self, keys: KeyRange = _ALL_KEYS) -> None:
        """Erases the versions that are dead at the horizon from the store and the nodes' caches."""
        self._session.call("PURGE", *keys.words(), slow=True)

    def step_down(self, successor: str | None = None) -> None:
        words = ["STEPDOWN"] if successor is None else ["STEPDOWN", successor]
        self._session.timed(
            lambda timed: timed.send(*words, repeatable=False, extra_seconds=_HANDOVER_SECONDS)
        )

    def nodes(self) -> list[Node]:
        return parse_nodes(self._session.call("NODES"))

    def info(self) -> dict[str, str]:
        """About the node that is in use."""
        return parse_info(self._session.call("INFO"))

    def config_get(self, pattern: str = "*") -> dict[str, str]:
        self._session.doubts.outwait()
        reply = self._session.call("CONFIG", "GET", pattern)
        in_resp3 = isinstance(reply, dict)
        pairs = reply.items() if in_resp3 else zip(reply[::2], reply[1::2], strict=True)
        return {name.decode(): value.decode() for name, value in pairs}

    def config_set(self, name: str, duration: str) -> None:
        # If a second copy succeeded, the first could still land on a later change.
        self._session.timed(
            lambda timed: timed.send("CONFIG", "SET", name, duration, repeatable=False)
        )

    def execute(self, command: Data, *arguments: Word) -> Any:
        """The raw reply to any other command. It has no token, so a copy in doubt is the last."""
        # As in redis-py, a command is split at its spaces.
        first, *rest = os.fsencode(command).split() or [b""]
        name = first.decode(errors="replace").upper()
        words: list[Word] = [name, *rest, *arguments]
        if name in _STATEFUL or (name, subcommand(words[1:])) == ("CLIENT", "SETNAME"):
            raise ValueError(f"{name} needs a connection of its own: use redis.Redis for it")
        if name == "WITHDEADLINE":
            raise ValueError("execute gives each change a deadline itself: leave out WITHDEADLINE")
        if name in _TIMESTAMPED_READS and subcommand(words[1:]) == "RECENT":
            return self._session.read(*words)

        def told(reply: Any) -> Any:
            self._session.seen.reach_present()
            return reply

        def send(timed: TimedChange) -> Any:
            seconds = _HANDOVER_SECONDS if name == "STEPDOWN" else transfer_seconds(words)
            return told(timed.send(*words, repeatable=False, extra_seconds=seconds, wrapped=True))

        if is_change(name, words[1:]):
            return self._session.timed(send)
        self._session.doubts.outwait()
        return told(
            self._session.change(words, repeatable=False, busy_seconds=LONGEST_READ_SECONDS)
        )

    def _write(
        self, words: list[Word], if_version: int | None, read_at: int | None, token: Data | None
    ) -> int:
        words += option_words(IFVERSION=if_version, READAT=read_at)
        return self._session.write(words, token)
