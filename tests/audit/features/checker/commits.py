"""The commits that clients sent, each with all its copies."""

from collections.abc import Iterator
from dataclasses import dataclass, field

from audit.features import names
from audit.record import Request


@dataclass(frozen=True)
class Op:
    verb: str
    key: str
    argument: str = ""
    lifetime: int | None = None  # In microseconds.
    keeps_expiry: bool = False


@dataclass
class Commit:
    by_tenant: bool
    deadline: int
    ops: list[Op]
    copies: list[Request] = field(default_factory=list)

    @property
    def timestamps(self) -> set[int]:
        return {copy.reply for copy in self.copies if not copy.error}

    def __str__(self) -> str:
        return str(self.copies[-1])


def gather(requests: list[Request]) -> list[Commit]:
    """Each is COMMIT TOKEN id MAXTS ts op..."""
    commits: dict[tuple[bool, str], Commit] = {}
    for request in requests:
        if request.args[0] == "COMMIT":
            by_tenant = names.TENANT in request.connection
            _, _, token, _, deadline, *words = request.args
            if (by_tenant, token) not in commits:
                commits[by_tenant, token] = Commit(by_tenant, int(deadline), [*_ops(words)])
            commits[by_tenant, token].copies.append(request)
    return list(commits.values())


def _ops(words: list[str]) -> Iterator[Op]:
    left = words[::-1]
    while left:
        verb, key = left.pop(), left.pop()
        argument = "" if verb == "DEL" else left.pop()
        option = left.pop() if left[-1:] in (["PX"], ["KEEPTTL"]) else None
        millis = left.pop() if option == "PX" else argument if verb == "PEXPIRE" else None
        lifetime = None if millis is None else int(millis) * 1000
        yield Op(verb, key, argument, lifetime, option == "KEEPTTL" or verb == "INCRBY")
