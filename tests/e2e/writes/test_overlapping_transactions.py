"""Transactions that only set and delete, which overlap in a pipeline."""

import random

from rig.resp import Failure


def transaction(*steps):
    return [["MULTI"], *steps, ["EXEC"]]


def draw_commands(draw, prefix):
    """Mostly transactions that can overlap, among all that might upset them."""

    def key():
        return f"{prefix}{draw.randrange(12)}"

    def step():
        value = draw.randbytes(draw.choices([3, 9000], [30, 1])[0])
        forms = [
            ["SET", key(), value],
            ["MSET", key(), value, key(), 1],
            ["DEL", *(key() for _ in range(draw.randint(1, 3)))],
            ["UNLINK", key()],
            ["SET", key(), value, "NX"],
            ["SET", key(), value, "NONSENSE"],
            ["INCR", key()],
            ["GET", key()],
            ["NOTHING"],
            ["MULTI"],
        ]
        return draw.choices(forms, [30, 10, 20, 10, 1, 1, 1, 1, 1, 1])[0]

    for _ in range(1500):
        steps = [step() for _ in range(draw.randint(1, 4))]
        forms = [
            transaction(*steps),
            [["GET", key()]],
            [["SET", key(), 2]],
            [["WATCH", key(), key()]],
            [["MULTI"], *steps, ["DISCARD"]],
            [["EXEC"]],
        ]
        yield from draw.choices(forms, [20, 6, 6, 2, 1, 1])[0]
    yield ["MGET", *(f"{prefix}{number}" for number in range(12))]


def run_alone(db, command):
    """A last step that is no write makes a transaction run alone."""
    if command != ["EXEC"] or db("PING") != "QUEUED":
        return db(*command)
    reply = db("EXEC")
    return reply[:-1] if isinstance(reply, list) else reply


def test_they_have_the_replies_of_transactions_that_run_alone(db, key):
    pipelined = db.pipeline(*draw_commands(random.Random(1), f"{key}/a"))
    db("UNWATCH")
    alone = [run_alone(db, command) for command in draw_commands(random.Random(1), f"{key}/b")]
    assert pipelined == alone


def test_each_delete_has_its_own_count(db, key):
    # The leader has 63 bits for the counts, so the last of these runs alone.
    for steps in (62, 63, 64):
        db("MSET", *(word for n in range(0, steps, 2) for word in (f"{key}/{n}", 1)))
        replies = db.pipeline(*transaction(*(["DEL", f"{key}/{n}"] for n in range(steps))))
        assert replies[-1] == [1 - n % 2 for n in range(steps)]


def test_they_share_records(start_cluster, connect):
    node = start_cluster(nodes=1, store_delay="20ms").nodes[0]
    db = connect(node)
    commands = []
    for n in range(500):
        commands += transaction(["SET", f"new/{n}", n], ["DEL", f"new/{n - 1}"])
    before = node.info()["varve_log_records"]
    replies = db.pipeline(*commands)
    assert node.info()["varve_log_records"] - before < 100
    assert replies[7::4] == [["OK", 1]] * 499


def test_an_open_transaction_is_answered_without_its_exec(db, key):
    assert db.pipeline(["SET", key, 1], ["MULTI"], ["SET", key, 2]) == ["OK", "OK", "QUEUED"]
    assert db("EXEC") == ["OK"]
    assert db("EXEC") == Failure("ERR EXEC without MULTI")
