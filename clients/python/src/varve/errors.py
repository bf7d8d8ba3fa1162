"""One exception for each word that an error reply can start with."""

from typing import ClassVar


class VarveError(Exception):
    """After any of these but UnknownOutcomeError, a write was not applied and never will be."""

    word: ClassVar[str] = ""


class InvalidRequestError(VarveError):
    """The request is malformed, or past a limit."""

    word = "ERR"


class TooOldError(VarveError):
    """The timestamp is below the horizon."""

    word = "TOOOLD"


class FutureError(VarveError):
    """The timestamp is too far ahead of the cluster's clock to wait for."""

    word = "FUTURE"


class LaggingError(VarveError):
    """The node could not show that it is fresh enough."""

    word = "LAGGING"


class ConflictError(VarveError):
    """A write's condition was false."""

    word = "CONFLICT"


class LateError(VarveError):
    """The write reached the leader after its deadline."""

    word = "LATE"


class NoLeaderError(VarveError):
    """The node could not reach a leader."""

    word = "NOLEADER"


class OverloadedError(VarveError):
    """The node or the leader has too much to do."""

    word = "OVERLOADED"


class UnknownOutcomeError(VarveError):
    """The write may have committed. Within 60 s, it can be sent again with `token`.

    If it is `settled`, any LATEST read shows its fate. A read at or after the timestamp `deadline`
    always does, and so does the client's own next read.
    """

    word = "UNKNOWN"
    token: str | bytes | None = None
    settled = False
    deadline: int | None = None


class UnavailableError(VarveError):
    """The store did not answer."""

    word = "UNAVAILABLE"


class FullError(VarveError):
    """The store has no room for the write. Reads go on, and deletes while its reserve lasts."""

    word = "FULL"


class CorruptError(VarveError):
    """The store gave damaged bytes, or has lost an object."""

    word = "CORRUPT"


class NoPinError(VarveError):
    """The pin has expired, or never existed."""

    word = "NOPIN"


class NoAuthError(VarveError):
    """The cluster needs a password."""

    word = "NOAUTH"


class WrongPasswordError(VarveError):
    """The cluster has no such user, or that is none of its passwords."""

    word = "WRONGPASS"


class NoPermissionError(VarveError):
    """The user's role or prefixes do not allow the request."""

    word = "NOPERM"


class ExecAbortError(VarveError):
    """A MULTI block held a bad command."""

    word = "EXECABORT"


class NoProtoError(VarveError):
    """The node does not speak that version of the protocol."""

    word = "NOPROTO"


class UnreachableError(VarveError):
    """No node answered. This one comes from the client."""


_BY_WORD = {kind.word: kind for kind in VarveError.__subclasses__() if kind.word}


def from_reply(text: str) -> VarveError:
    """The exception for an error reply, from which redis-py may have removed "ERR"."""
    word, _, rest = text.partition(" ")
    return _BY_WORD[word](rest) if word in _BY_WORD else InvalidRequestError(text)
