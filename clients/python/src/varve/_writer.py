"""Sends a write until its fate is known, under a token, so that it applies at most once."""

import secrets

from . import errors
from ._attempts import Attempts
from ._deadlines import Deadlines
from ._doubts import Doubts
from ._high_water import HighWater
from ._router import Router
from ._signals import own
from .values import Data, Word

# A client's share of a token's life, from when its first copy left: a later one leaves within the
# first span, and arrives within the second after that.
_RESENDING_SECONDS = 60.0
_DELIVERY_SECONDS = 45.0
# The last copy leaves with at least this long to arrive.
_LAST_COPY_SECONDS = 10.0
_LONGEST_PATIENCE_SECONDS = 55.0
# A node takes up to 40 s over the largest write, which has 64 MiB.
_SECONDS_PER_MIB = 40 / 64


def write(
    router: Router,
    words: list[Word],
    token: Data | None,
    patience: float,
    seen: HighWater,
    doubts: Doubts,
) -> int:
    """The commit timestamp. Whatever it raises, no copy lands after this client's next read."""
    deadlines = Deadlines(doubts)
    own_token = token is None
    used = secrets.token_hex(16) if token is None else token

    def send() -> int:
        ts = _send_copies(router, words, used, patience, deadlines, own_token=own_token)
        return seen.reach(ts)

    try:
        return deadlines.guard(send)
    except errors.UnknownOutcomeError as unknown:
        unknown.token = used
        raise


def transfer_seconds(words: list[Word]) -> float:
    """How much longer a node may take over a write, for its size."""
    size = sum(len(word) for word in words if isinstance(word, bytes | str))
    return (size >> 20) * _SECONDS_PER_MIB


def _send_copies(
    router: Router,
    words: list[Word],
    token: Data,
    patience: float,
    deadlines: Deadlines,
    *,
    own_token: bool,
) -> int:
    words = [*words, "TOKEN", token]
    extra_seconds = transfer_seconds(words)
    # The caller's token may be from an earlier call, which then began up to 60 s ago.
    budget = _DELIVERY_SECONDS + (_RESENDING_SECONDS if own_token else 0)
    seconds = min(patience, _LONGEST_PATIENCE_SECONDS, budget - _LAST_COPY_SECONDS)
    attempts = Attempts(
        seconds, delivery_seconds=budget, resumed=not own_token, deadlines=deadlines
    )
    try:
        return int(router.call(words, attempts, extra_seconds))
    except own(errors.VarveError) as error:
        if not attempts.doubtful:
            raise
        refusal = error

    # The refusal speaks only for the last copy. An earlier one may still be on its way.
    if own_token and isinstance(refusal, errors.ConflictError | errors.TooOldError):
        spent = False
        try:
            spent = _spend(router, token, attempts)
            if not spent:
                return int(router.call(words, attempts, extra_seconds))
        except own(errors.VarveError):
            pass
        if spent:
            deadlines.settle()
            raise refusal
    raise errors.UnknownOutcomeError(
        f"the write may or may not have committed; its last copy got: {refusal}"
    ) from refusal


def _spend(router: Router, token: Data, attempts: Attempts) -> bool:
    """Uses up the token on a commit that writes nothing, so that no copy of the write can commit.

    False if one already has.
    """
    absent_key = b"\0" + (token.encode() if isinstance(token, str) else token)
    try:
        router.call(["COMMIT", "TOKEN", token, "CHECK", absent_key, 0], attempts)
    except own(errors.InvalidRequestError):
        return False
    return True
