"""Runs part of a test in a forked process."""

import contextlib
import functools
import multiprocessing
import threading

from harness import PATIENCE

FORK = multiprocessing.get_context("fork")


@contextlib.contextmanager
def child(work):
    """Runs `work` in a forked process, which must end well."""
    process = FORK.Process(target=work)
    # On a busy machine xdist may run tests on a thread that `threading` did not start. Python 3.11
    # ends a child of such a thread with code 1, however its work went.
    forker = threading.Thread(target=process.start)
    forker.start()
    forker.join()
    try:
        yield
        process.join(PATIENCE)
        assert process.exitcode == 0
    finally:
        process.kill()


def on_main_thread(test):
    """For a test that handles signals. xdist may run it on another thread, but a child has one."""

    @functools.wraps(test)
    def run(**fixtures):
        with child(lambda: test(**fixtures)):
            pass

    return run
