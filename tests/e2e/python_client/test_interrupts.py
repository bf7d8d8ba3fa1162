"""A call that an exception from outside cuts short, as a signal handler's timeout does."""

import signal
import socket
import sys
import threading

import pytest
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


UNKNOWN_HANDLER = pytest.mark.xfail(strict=True, reason="only its frame shows it to be a handler")


@pytest.mark.parametrize("keeps_frame", [True, pytest.param(False, marks=UNKNOWN_HANDLER)])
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
