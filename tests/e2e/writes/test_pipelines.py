"""Random pipelines of every kind of read and write, judged against a dictionary."""

import itertools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import STEADY_LEASE
from rig.resp import Failure, frames

CLIENTS = 6
# A longer hunt: VARVE_PIPELINE_ROUNDS=100 VARVE_PIPELINE_SEED=2 pytest test_pipelines.py
ROUNDS = int(os.environ.get("VARVE_PIPELINE_ROUNDS", "4"))
SEED = os.environ.get("VARVE_PIPELINE_SEED", "1")
SIZES = [0, 10, 10, 10, 10, 600, 600, 3000, 3000, 9000, 75_000, 400_000]


class Model:
    """One client's keys. Each request comes with a judge of its reply, which is to be called in
    order, unless the reply is an error."""

    def __init__(self, draw, prefix):
        self.draw, self.prefix = draw, prefix
        self.keys = [b"%s%02d" % (prefix, number) for number in range(24)]
        self.rows = {}
        self.newest = 0  # The newest timestamp written or read.
        self.fixed = None  # A timestamp, and the rows then.

    def advance(self, timestamp):
        assert timestamp >= self.newest
        self.newest = timestamp

    def write(self):
        key = self.draw.choice(self.keys)
        value = self.draw.randbytes(self.draw.choice(SIZES))

        def put(timestamp):
            assert timestamp > self.newest
            self.newest, self.rows[key] = timestamp, value

        def delete(count):
            assert count == (self.rows.pop(key, None) is not None)

        def swap(replies):
            assert replies == [self.rows.get(key), "OK"]
            self.rows[key] = value

        transaction = [(["MULTI"], None), (["GET", key], None), (["SET", key, value], None)]
        forms = [[(["PUT", key, value], put)], [(["DEL", key], delete)]]
        return self.draw.choices([*forms, [*transaction, (["EXEC"], swap)]], [20, 4, 1])[0]

    def read(self):
        key = self.draw.choice(self.keys)
        keys = self.draw.choices(self.keys, k=self.draw.choice([1, 2, 20]))
        when, rows = self.draw.choice(["LATEST", "LATEST", "LATEST", "RECENT"]), self.rows
        if self.fixed and self.draw.random() < 0.2:
            when, rows = self.fixed

        def at(timestamp):
            if when in ("LATEST", "RECENT"):
                self.advance(timestamp)
            else:
                assert timestamp == when

        def versions(reply):
            at(reply[0])
            assert [value for value, _ in reply[1]] == [rows.get(key) for key in keys]

        def page(reply):
            at(reply[0])
            expected = [row for row in sorted(rows.items()) if key <= row[0] <= (reply[1] or b"~")]
            assert [tuple(row[:2]) for row in reply[2]] == expected

        def history(reply):
            assert (reply[0][1] if reply else None) == self.rows.get(key)

        def equal(expected):
            def judge(reply):
                assert reply == expected()

            return judge

        forms = [
            (["GET", key], equal(lambda: self.rows.get(key))),
            (["MGET", *keys], equal(lambda: [self.rows.get(key) for key in keys])),
            (["EXISTS", *keys], equal(lambda: sum(key in self.rows for key in keys))),
            (["GETRANGE", key, -9, -1], equal(lambda: self.rows.get(key, b"")[-9:])),
            (["GETAT", when, *keys], versions),
            (["RANGE", when, "PREFIX", self.prefix, "FROM", key, "LIMIT", 5], page),
            (["HISTORY", key, "LIMIT", 2], history),
            (["NOW"], self.advance),
            (["GETAT", "never", key], pytest.fail),
            (["PING"], equal(lambda: "PONG")),
        ]
        return self.draw.choices(forms, [30, 5, 5, 5, 20, 5, 5, 5, 2, 1])


def run_pipeline(db, model, allowed):
    """False if the model is of no more use."""
    draw = model.draw
    write_share = draw.choice([0, 0.02, 0.3, 0.6])
    requests = []
    for _ in range(draw.choice([3, 100, 400])):
        requests += model.write() if draw.random() < write_share else model.read()
    with ThreadPoolExecutor(1) as sender:
        sent = sender.submit(db.send, frames(command for command, _ in requests))
        time.sleep(draw.choice([0, 0, 0.3]))  # A client that is slow to read.
        replies = [db.read() for _ in requests]
        sent.result()
    for (command, judge), reply in zip(requests, replies, strict=True):
        if isinstance(reply, Failure):
            assert judge is pytest.fail or reply.word in allowed, (command[0], reply)
            if reply.word == "UNKNOWN":
                return False
        elif judge:
            judge(reply)
    if model.newest and isinstance(now := db("NOW"), int):
        model.fixed = now, dict(model.rows)
    return True


def run_client(name, nodes, connect, allowed):
    draw = random.Random(f"{SEED}/{name}")
    models = (Model(draw, b"%d/%d/" % (name, number)) for number in itertools.count())
    model = next(models)
    for _ in range(ROUNDS):
        try:
            db = connect(draw.choice(nodes))
            # RECENT need not see what an earlier connection wrote.
            if isinstance(db("NOW"), Failure) or not run_pipeline(db, model, allowed):
                model = next(models)
            # It hangs up with reads under way.
            db.send(frames(model.read()[0][0] for _ in range(200)))
            db.close()
        except ConnectionError:
            if "closed" not in allowed:
                raise
            model = next(models)


@pytest.mark.parametrize(
    ("options", "allowed"),
    [
        ({}, []),
        ({"client_buffers": "64MiB", "cache_memory": "1MiB", "store_delay": "2ms"}, ["OVERLOADED"]),
    ],
    ids=["roomy", "cramped"],
)
def test_replies_are_those_of_one_request_at_a_time(start_cluster, connect, options, allowed):
    nodes = start_cluster(
        nodes=2, lease=STEADY_LEASE, checkpoint_interval="1s", cache_disk=0, **options
    ).nodes
    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(lambda name: run_client(name, nodes, connect, allowed), range(CLIENTS)))
