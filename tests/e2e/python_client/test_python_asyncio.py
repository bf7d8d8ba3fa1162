"""`varve.aio`."""

import asyncio
import threading

import pytest
import varve
from harness import PATIENCE, STEADY_LEASE
from varve import KeyRange, aio, ops


def run(cluster, story):
    async def main():
        async with await aio.connect(cluster.follower().address, timeout=PATIENCE) as db:
            await story(db)

    asyncio.run(main())


@pytest.mark.parametrize("name", ["Client", "Snapshot"])
def test_every_method_has_its_twin(name):
    public = {method for method in dir(getattr(varve, name)) if not method.startswith("_")}
    assert public <= set(dir(getattr(aio, name)))


def test_tasks_share_a_client(shared_cluster, key):
    async def story(db):
        keys = [key + b"%04d" % i for i in range(2100)]
        start = await db.commit([ops.put(each, "0") for each in keys])
        async with await db.snapshot() as snapshot:
            await asyncio.gather(*(db.commit([ops.increment(keys[0], 1)]) for _ in range(40)))
            assert [row.key async for row in snapshot.scan(key)] == keys
            assert (await snapshot.get(keys[0])).value == b"0"
        with pytest.raises(varve.ConflictError):
            await db.insert(keys[0], "again")
        totals = []
        async for page in db.follow(start, KeyRange(key)):
            totals += [int(change.value) for change in page.changes]
            if len(totals) >= 40:
                break
        assert totals == list(range(1, 41))

    run(shared_cluster, story)


def test_a_cancelled_write_is_settled_before_its_task_goes_on(start_cluster):
    cluster = start_cluster(2, lease=STEADY_LEASE)
    node, begun = cluster.follower(), threading.Event()

    def second():
        begun.set()
        yield ops.put("k", "second")

    async def story(db):
        await db.put("k", "first")
        node.pause()
        read, write = map(asyncio.create_task, [db.get("k"), db.commit(second())])
        await asyncio.to_thread(begun.wait)
        read.cancel()
        await asyncio.wait([read])
        for _ in range(2):
            write.cancel()
            await asyncio.wait([write], timeout=0.1)
            assert not write.done()
        node.resume()
        with pytest.raises(asyncio.CancelledError):
            await write
        assert cluster.leader().call("GET", "k") == b"second"

    run(cluster, story)
