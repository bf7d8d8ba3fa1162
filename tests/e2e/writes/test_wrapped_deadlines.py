"""WITHDEADLINE, which gives any change a NOTAFTER, and how Python's `execute` uses it."""

import pytest
import varve
from harness import wait_until
from stand_in import stand_in
from varve._changes import is_change

NEVER = 2**62


@pytest.mark.parametrize(
    "command",
    [
        "SET {} 2",
        "SET {} 2 GET",
        "SET {} 2 IFEQ 1",
        "MSET {} 2",
        "DEL {}",
        "GETDEL {}",
        "DELIFEQ {} 1",
        "INCR {}",
        "PUT {} 2",
        "COMMIT DEL {}",
    ],
)
def test_any_write_takes_a_deadline(shared_cluster, connect, key, command):
    wire = connect(shared_cluster.follower())
    words = [key if word == "{}" else word for word in command.split()]
    wire("SET", key, 1)
    assert wire("WITHDEADLINE", *words, "NOTAFTER", wire("NOW")).word == "LATE"
    assert wire("GET", key) == b"1"
    wire("withdeadline", *words, "notafter", NEVER)
    assert wire("GET", key) != b"1"


def test_a_wrapped_deadline_is_for_one_command(node, connect, key):
    def late(*words):
        return "WITHDEADLINE", *words, "NOTAFTER", 0

    wire = connect(node)
    assert wire(*late("PIN", "LATEST", 1)).word == "LATE"
    refused, *rest = wire.pipeline(late("INCR", key), ("INCR", key), late("GET", key))
    assert (refused.word, rest) == ("LATE", [1, b"1"])
    assert wire("PUT", key, 2, "NOTAFTER", NEVER) > 0
    _, queued, ran = wire.pipeline(["MULTI"], late("INCR", key), ["EXEC"])
    assert (queued.word, ran.word) == ("ERR", "EXECABORT")
    for words in late(), late(*late("INCR", key)), late("INCR", key)[:-1], ["WITHDEADLINE"]:
        assert wire(*words).word == "ERR"
    assert wire("GET", key) == b"2"


def test_the_python_client_knows_every_change(node, connect):
    for name, _, flags, *_ in connect(node)("COMMAND"):
        if name != b"exec":  # It needs a MULTI, which `execute` refuses.
            assert is_change(name.decode().upper(), []) == ("write" in flags), name


@pytest.mark.parametrize(
    "words", [("SET", "k", "v"), (b"del k",), ("config", b"set", "lease", "3s")]
)
def test_execute_gives_up_only_once_its_deadline_has_passed(words):
    with stand_in() as relay:
        relay.script = lambda _: None
        with varve.connect(relay.address) as db, pytest.raises(varve.UnknownOutcomeError):
            db.execute(*words)
        [[first, *_, option, deadline]] = relay.copies
        assert (first, option) == (b"WITHDEADLINE", b"MAXTS")
        assert 0 < int(deadline) < relay.clock()


@pytest.mark.parametrize("words", [("WITHDEADLINE", "SET"), (b"withdeadline set",)])
def test_execute_sends_no_wrapper_of_the_callers(words):
    with stand_in() as relay:
        relay.script = lambda _: b"+OK"
        with varve.connect(relay.address) as db, pytest.raises(ValueError, match="WITHDEADLINE"):
            db.execute(*words, "k", "v", "NOTAFTER", NEVER)
    assert relay.copies == []


def test_execute_never_goes_without_its_deadline():
    with stand_in() as relay:
        relay.script = lambda _: b'-ERR unknown command "WITHDEADLINE"'
        with varve.connect(relay.address) as db, pytest.raises(varve.InvalidRequestError):
            db.execute("SET", "k", "v")
    assert [copy[-2] for copy in relay.copies] == [b"MAXTS"]


def test_a_callers_own_deadline_does_not_outlast_the_call(shared_cluster, connect, key):
    wire = connect(shared_cluster.leader())
    late = "WITHDEADLINE", "PUT", key, "v", "NOTAFTER", NEVER, "NOTAFTER", 0

    def verdict():
        word = getattr(wire(*late), "word", "committed")
        return word in ("committed", "LATE") and word

    assert wait_until(verdict) == "LATE"


@pytest.mark.parametrize("command", ["PUT {} v", "COMMIT PUT {} v TOKEN both", "PIN LATEST 1"])
def test_the_earlier_of_two_deadlines_counts(shared_cluster, connect, key, command):
    wire = connect(shared_cluster.follower())
    words = [key if word == "{}" else word for word in command.split()]

    def send(own, wrapped):
        return wire("WITHDEADLINE", *words, "NOTAFTER", own, "NOTAFTER", wrapped)

    assert (send(NEVER, 0).word, send(0, NEVER).word, wire("GET", key)) == ("LATE", "LATE", None)
    assert not hasattr(send(NEVER, NEVER), "word")
