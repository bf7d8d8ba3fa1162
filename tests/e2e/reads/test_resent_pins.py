"""A PIN that is sent twice must leave one pin."""

import varve
from rig.resp import frame
from stand_in import stand_in


def test_copies_of_a_pin_share_it_and_keep_what_each_was_promised(steady_cluster, connect):
    first, second = (connect(node) for node in steady_cluster.nodes[:2])
    pin, ts = first("PIN", "LATEST", 3600, "TOKEN", "t")
    again, later_ts = second("PIN", "LATEST", 60, "TOKEN", "t")
    [(listed, kept_ts, left)] = first("PINS")
    assert (again, listed, kept_ts) == (pin, pin, ts)
    assert later_ts > ts
    assert left > 60
    assert first("PIN", "LATEST", 60, "TOKEN", "other")[0] != pin
    assert (second("UNPIN", pin), len(second("PINS"))) == ("OK", 1)


def test_the_python_client_leaves_no_second_pin_after_a_lost_reply(start_cluster, connect):
    node = connect(start_cluster(1).nodes[0])

    def lose_the_first_reply(words):
        node.send(frame(*words))
        reply = b"*2\r\n:%d\r\n:%d" % tuple(node.read())
        return reply if len(relay.copies) > 1 else None

    with stand_in() as relay:
        relay.script = lose_the_first_reply
        with varve.connect(relay.address) as db:
            pin = db.pin("LATEST", 3600)
    assert len(relay.copies) == 2
    assert [row[0] for row in node("PINS")] == [pin.id]
