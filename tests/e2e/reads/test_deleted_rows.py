"""A node finds the gaps that deletes leave before any client scans them."""

from harness import wait_until

DELETED = 40_000
COMMIT_KEYS = 10_000


def passed_rows(node):
    return int(node.info()["varve_scan_passed_rows"])


def expect_cheap_first_page(node):
    wait_until(lambda: passed_rows(node) >= DELETED, "the node to cross the deletes by itself")
    before = passed_rows(node)
    _, following, rows = node.call("RANGE", "LATEST", "PREFIX", "job/")
    assert (following, [row[0] for row in rows]) == (None, [b"job/last"])
    assert passed_rows(node) - before < DELETED / 4


def test_first_page_skips_deletes_in_ingest_and_after_a_restart(start_cluster):
    cluster = start_cluster(nodes=2)
    node = cluster.follower()
    commits = [
        [f"job/{first + number:06}" for number in range(COMMIT_KEYS)]
        for first in range(0, DELETED, COMMIT_KEYS)
    ]
    node.call("SET", "job/last", "waiting")
    for keys in commits:
        node.call("MSET", *(word for key in keys for word in (key, "waiting")))
    cluster.checkpoint()
    for keys in commits:
        node.call("DEL", *keys)
    expect_cheap_first_page(node)

    cluster.checkpoint()
    node.restart()
    expect_cheap_first_page(node)
