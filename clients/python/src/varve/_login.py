"""LOGIN, by which a client and a node each prove that they know the password."""

import hmac
import re
import secrets
from typing import Any

import redis

_REFERRAL = re.compile(r", but (\S+) \(proof ([0-9a-f]+)\)$")


class ReferralError(redis.ResponseError):
    """One of the nodes has answered, but it advertises `address` and not the one dialled."""

    address = ""


def log_in(connection: Any, password: bytes, address: str, user: str | None = None) -> None:
    """Only the node that advertises `address` takes the proof, or any node if that is empty."""
    named = [user] if user else []
    own = secrets.token_hex(32)
    challenges = own
    try:
        connection.send_command("LOGIN")
        challenges = f"{_text(connection.read_response())} {own}"
        terms = " ".join([challenges, address, *named])
        connection.send_command("LOGIN", own, address, proof(password, "client", terms), *named)
        answer = _text(connection.read_response())
    except redis.RedisError as error:
        raise _referral(error, password, challenges, named) or _explained(error) from None
    if not hmac.compare_digest(answer.encode(), proof(password, "node", terms).encode()):
        raise redis.ConnectionError("it does not know the password, so it is none of the nodes")


def proof(password: bytes, side: str, terms: str) -> str:
    return hmac.new(password, f"{side} {terms}".encode(), "sha256").hexdigest()


def _text(reply: object) -> str:
    if not isinstance(reply, bytes):
        raise redis.ConnectionError("it is not a Varve node")
    return reply.decode(errors="replace")


def _referral(
    error: redis.RedisError, password: bytes, challenges: str, named: list[str]
) -> ReferralError | None:
    found = _REFERRAL.search(str(error))
    if not found or not hmac.compare_digest(
        found[2], proof(password, "moved", " ".join([challenges, found[1], *named]))
    ):
        return None
    referral = ReferralError(str(error))
    referral.address = found[1]
    return referral


def _explained(error: redis.RedisError) -> redis.RedisError:
    if "Authentication required" in str(error):
        return redis.ConnectionError("it has no LOGIN. If it runs Varve 0.3.0 or older, upgrade it")
    if isinstance(error, redis.ResponseError) and "password" in str(error):
        return redis.AuthenticationError(str(error))
    return error
