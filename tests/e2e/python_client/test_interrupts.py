"""A call that an exception from outside cuts short, as a signal handler's timeout does."""

import signal
import socket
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
    with stand_in() as relay:
        relay.script = interrupt_and_hold
        with varve.connect(relay.address) as db, pytest.raises(interrupt):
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


def test_a_handler_may_use_the_client_that_it_interrupts(echoing):
    db, _ = echoing
    rows = []

    def call_within_a_call():
        with db._session.seen._lock, db._session._router._lock:
            rows.append(db.get("a").value)
            db.close()

    thread = threading.Thread(target=call_within_a_call, daemon=True)
    thread.start()
    thread.join(PATIENCE)
    db._session._router._make_lock()  # Or a failure would hang the client's close.
    assert (rows, thread.is_alive()) == ([b"a"], False)
