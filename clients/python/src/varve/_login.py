"""LOGIN, by which a client and a node each prove that they know the password."""

import hmac
import secrets
from typing import Any

import redis


def log_in(connection: Any, password: bytes, address: str) -> None:
    """Only the node that advertises `address` takes the proof, or any node if that is empty."""
    own = secrets.token_hex(32)
    try:
        connection.send_command("LOGIN")
        terms = f"{_text(connection.read_response())} {own} {address}"
        connection.send_command("LOGIN", own, address, proof(password, "client", terms))
        answer = _text(connection.read_response())
    except redis.RedisError as error:
        raise _explained(error) from None
    if not hmac.compare_digest(answer.encode(), proof(password, "node", terms).encode()):
        raise redis.ConnectionError("it does not know the password, so it is none of the nodes")


def proof(password: bytes, side: str, terms: str) -> str:
    return hmac.new(password, f"{side} {terms}".encode(), "sha256").hexdigest()


def _text(reply: object) -> str:
    if not isinstance(reply, bytes):
        raise redis.ConnectionError("it is not a Varve node")
    return reply.decode(errors="replace")


def _explained(error: redis.RedisError) -> redis.RedisError:
    if "Authentication required" in str(error):
        return redis.ConnectionError("it has no LOGIN. If it runs Varve 0.3.0 or older, upgrade it")
    if isinstance(error, redis.ResponseError) and "password" in str(error):
        return redis.AuthenticationError(str(error))
    return error
