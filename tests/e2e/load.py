"""Writes that go on beside a test."""

import contextlib
import os
import random
import threading

import redis


@contextlib.contextmanager
def writing(nodes):
    """Gives a list that has the timestamp of each write that is acknowledged."""
    stop, acknowledged = threading.Event(), []

    def write(client):
        while not stop.wait(0.002):
            with contextlib.suppress(redis.RedisError):
                value = os.urandom(random.choice([50, 50, 20_000]))
                acknowledged.append(client.execute_command("PUT", random.randrange(200), value))

    threads = [threading.Thread(target=write, args=(node.client(),)) for node in nodes]
    for thread in threads:
        thread.start()
    try:
        yield acknowledged
    finally:
        stop.set()
        for thread in threads:
            thread.join()
