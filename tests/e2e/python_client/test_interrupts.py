"""A call that an exception from outside cuts short, as a signal handler's timeout does."""

import signal
import threading

import pytest
import varve
from harness import PATIENCE
from stand_in import stand_in


class OutOfTimeError(Exception):
    pass


@pytest.mark.parametrize(
    ("call", "interrupt"),
    [
        (lambda db: db.put("k", "v"), KeyboardInterrupt),
        (lambda db: db.put("k", "v"), OutOfTimeError),
        (lambda db: db.config_set("retention", "20s"), OutOfTimeError),
    ],
)
def test_an_interrupted_call_ends_only_once_its_deadline_has_passed(call, interrupt, request):
    ended = threading.Event()

    def raise_it(*_):
        raise interrupt

    def interrupt_and_hold(_):
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        ended.wait(PATIENCE)

    previous = signal.signal(signal.SIGUSR1, raise_it)
    request.addfinalizer(lambda: signal.signal(signal.SIGUSR1, previous))
    with stand_in() as relay:
        relay.script = interrupt_and_hold
        with varve.connect(relay.address) as db, pytest.raises(interrupt):
            call(db)
        now = relay.clock()
        ended.set()
    [copy] = relay.copies
    assert int(copy[-1]) < now
