"""A call that an exception from outside cuts short, as a signal handler's timeout does."""

import gc
import inspect
import signal
import socket
import sys
import threading
import traceback

import pytest
import redis
import varve
from forks import on_main_thread
from harness import PATIENCE
from stand_in import stand_in


class OutOfTimeError(Exception):
    pass


@pytest.mark.parametrize(
    ("call", "interrupt"),
    [
        (lambda db: db.put("k", "v"), KeyboardInterrupt),
        (lambda db: db.put("k", "v"), OutOfTimeError),
        (lambda db: db.put("k", "v"), TimeoutError),
        (lambda db: db.put("k", "v"), redis.ResponseError),
        (lambda db: db.put("k", "v"), varve.ConflictError),
        (lambda db: db.execute("INCR", "k"), varve.LaggingError),
        (lambda db: db.config_set("retention", "20s"), OutOfTimeError),
    ],
)
@on_main_thread
def test_an_interrupted_call_ends_only_once_its_deadline_has_passed(call, interrupt):
    ended = threading.Event()

    def raise_it(*_):
        raise interrupt

    def interrupt_and_hold(_):
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        ended.wait(PATIENCE)

    signal.signal(signal.SIGUSR1, raise_it)
    # One of Varve's own errors would say that nothing was applied.
    raised = varve.UnknownOutcomeError if issubclass(interrupt, varve.VarveError) else interrupt
    with stand_in() as relay:
        relay.script = interrupt_and_hold
        with varve.connect(relay.address) as db, pytest.raises(raised):
            call(db)
        now = relay.clock()
        ended.set()
    [copy] = relay.copies
    assert int(copy[-1]) < now


ROW = b"*2\r\n:1\r\n*1\r\n*2\r\n$1\r\n%b\r\n:1"


@pytest.fixture
def echoing():
    """A client of a node at which each key is its own value."""
    with stand_in() as relay, varve.connect(relay.address) as db:
        relay.script = lambda words: ROW % words[2]
        yield db, relay


@pytest.mark.parametrize("keeps_frame", [True, False])
@on_main_thread
def test_a_handlers_timeout_is_not_taken_for_the_sockets(request, monkeypatch, keeps_frame):
    db, relay = request.getfixturevalue("echoing")  # In this process.

    def time_out(_number, frame):
        if not keeps_frame:
            del frame
        raise TimeoutError("the job's")

    def then_interrupt(receive):
        def interrupted(*arguments):
            got = receive(*arguments)
            if threading.current_thread() is threading.main_thread() and relay.copies:
                monkeypatch.undo()
                signal.raise_signal(signal.SIGUSR1)
            return got

        return interrupted

    signal.signal(signal.SIGUSR1, time_out)
    for name in "recv", "recv_into":
        monkeypatch.setattr(socket.socket, name, then_interrupt(getattr(socket.socket, name)))
    try:
        db.get("a")
    except TimeoutError:
        # A real failure, while that one is being handled.
        relay.script = lambda words: None if len(relay.copies) == 2 else ROW % words[2]
        assert db.get("b").value == b"b"
    else:
        pytest.fail("the handler's exception was lost")


def in_finalizer(frame):
    names = {outer.f_code.co_qualname for outer, _ in traceback.walk_stack(frame)}
    return any(name.endswith(("__del__", "<locals>.remove")) for name in names)


def interrupt_everywhere(call, replies, interrupt, *, finalizers=False):
    """Repeats the call, with a signal at one more of the places where Python runs handlers.

    Gives each place, the copies that the node got, and what the call raised.
    """
    places = {}

    def raise_it(*_):
        raise interrupt("the handler's")

    def signal_once(frame, event, _):
        starts = event == "call" and not frame.f_code.co_flags & inspect.CO_GENERATOR
        place = frame.f_code.co_qualname, frame.f_lasti, frame.f_back.f_lasti
        if not (starts or event == "c_return") or frame.f_globals is globals() or place in places:
            return
        if in_finalizer(frame) == finalizers:
            places[place] = None
            signal.raise_signal(signal.SIGUSR1)

    signal.signal(signal.SIGUSR1, raise_it)
    gc.disable()  # It would run other objects' finalizers inside the call.
    with stand_in() as relay, pytest.MonkeyPatch.context() as patch:
        patch.setattr("varve._deadlines.Deadlines.outwait", lambda _: None)
        relay.handle_error = lambda *_: None  # An interrupt resets the connection.

        def copies(key):
            return sum(key in copy for copy in relay.copies)

        relay.script = lambda words: replies[copies(max(words)) - 1]
        while True:
            known, raised = len(places), None
            key = b"~%d" % known  # It sorts after the other words.
            with varve.connect(
                relay.address.replace("127.0.0.1", "localhost"), timeout=PATIENCE
            ) as db:
                try:
                    sys.setprofile(signal_once)
                    call(db, key)
                except (interrupt, varve.VarveError) as error:
                    raised = type(error)
                finally:
                    sys.setprofile(None)
                assert db.execute("PING") == b"OK"
            if len(places) == known:
                assert known > 0
                return
            yield list(places)[-1], copies(key), raised


CHANGES = {
    "put": lambda db, key: db.put(key, "v"),
    "execute": lambda db, key: db.execute("INCR", key),
    "config_set": lambda db, key: db.config_set(key, "20s"),
}


@pytest.mark.parametrize("replies", [[b":1"], [None, b"-CORRUPT it is"]], ids=["done", "in doubt"])
@pytest.mark.parametrize("change", CHANGES)
@on_main_thread
def test_a_handlers_error_passes_for_a_refusal_nowhere(change, replies):
    outcomes = interrupt_everywhere(CHANGES[change], replies, varve.ConflictError)
    for place, copies, raised in outcomes:
        assert raised is varve.UnknownOutcomeError or (raised and not copies), place


@on_main_thread
def test_a_handlers_error_from_redis_py_passes_for_a_reply_nowhere():
    for place, _, raised in interrupt_everywhere(CHANGES["put"], [b":1"], redis.ResponseError):
        assert raised is redis.ResponseError, place


DROPPED = pytest.mark.xfail(
    strict=True, reason="journal/bugs/handlers-timeout-taken-for-the-sockets.md"
)


@pytest.mark.parametrize(
    ("interrupt", "finalizers"),
    [
        (TimeoutError, False),
        (varve.LaggingError, False),
        pytest.param(TimeoutError, True, marks=DROPPED),
    ],
)
@on_main_thread
def test_a_call_that_reconnects_ends_wherever_a_handler_raises(monkeypatch, interrupt, finalizers):
    find = socket.getaddrinfo

    def find_two(host, *rest):
        return find("127.0.0.1", *rest) * (2 if host == "localhost" else 1)

    monkeypatch.setattr(socket, "getaddrinfo", find_two)
    outcomes = interrupt_everywhere(
        varve.Client.get, [None, ROW % b"v"], interrupt, finalizers=finalizers
    )
    assert [place for place, _, raised in outcomes if raised is not interrupt] == []


def test_a_call_that_is_stopped_at_any_line_holds_up_no_other(echoing):
    """A handler may stop it there, and a fork does so for ever."""
    db, relay = echoing
    lines, values = set(), []

    def read_meanwhile(frame, *_):
        line = frame.f_globals.get("__name__", ""), frame.f_lineno
        if line[0].startswith("varve.") and line not in lines:
            lines.add(line)
            other = threading.Thread(target=lambda: values.append(db.get("b").value), daemon=True)
            other.start()
            other.join(PATIENCE)
            assert values == [b"b"] * len(lines), line
        return read_meanwhile

    refusals = {b"a": b"-LAGGING once"}
    relay.script = lambda words: refusals.pop(words[2], ROW % words[2])
    sys.settrace(read_meanwhile)
    try:
        assert db.get("a", "RECENT").value == b"a"
    finally:
        sys.settrace(None)
    assert {"varve._router", "varve._high_water"} <= {name for name, _ in lines}
