"""What an operator can see of requests' waits and errors, and of clients."""

import time

import pytest
import redis
from harness import fetch
from prometheus_client.parser import text_string_to_metric_families

DELAY_S = 0.05


def client_of(node):
    return redis.Redis(port=node.port)


def histogram(node, name, **label):
    """Its count, its sum, and its buckets by their bounds."""
    families = text_string_to_metric_families(fetch(node.url + "/metrics")[1])
    (family,) = (family for family in families if family.name == name)
    assert family.type == "histogram"
    samples = [sample for sample in family.samples if label.items() <= sample.labels.items()]
    buckets = {float(s.labels["le"]): s.value for s in samples if s.name == name + "_bucket"}
    (count,) = (sample.value for sample in samples if sample.name == name + "_count")
    (seconds,) = (sample.value for sample in samples if sample.name == name + "_sum")
    assert list(buckets) == sorted(buckets)
    assert list(buckets.values()) == sorted(buckets.values())
    assert buckets[float("inf")] == count
    return count, seconds, buckets


def test_a_slow_store_shows_in_the_waits_of_requests_and_of_the_store(start_cluster):
    node = start_cluster(0).add_node(store_delay="50ms")
    client = client_of(node)
    fresh_reads = histogram(node, "varve_request_seconds", kind="latest_read")[0]
    for number in range(3):
        stamp = client.execute_command("PUT", "shipment/7", number)
    client.execute_command("GETAT", "LATEST", "shipment/7")
    for _ in range(2):
        client.execute_command("GETAT", stamp, "shipment/7")

    count, seconds, buckets = histogram(node, "varve_request_seconds", kind="write")
    assert (count, buckets[DELAY_S]) == (3, 0)
    assert seconds >= 3 * DELAY_S
    assert histogram(node, "varve_request_seconds", kind="latest_read")[0] == fresh_reads + 1
    assert histogram(node, "varve_request_seconds", kind="past_read")[0] == 2
    assert histogram(node, "varve_request_seconds", kind="scan")[0] == 0
    for operation in ("log_create", "look"):
        count, _, buckets = histogram(node, "varve_store_request_seconds", operation=operation)
        assert count >= 3
        assert buckets[DELAY_S] == 0

    assert client.info("commandstats")["cmdstat_put"]["usec_per_call"] >= DELAY_S * 1e6
    waits = client.info("latencystats")["latency_percentiles_usec_put"]
    assert DELAY_S * 1e6 <= waits["p50"] <= waits["p99"] <= waits["p99.9"]


def test_info_counts_calls_and_errors_as_redis_does(start_cluster):
    node = start_cluster(1).nodes[0]
    client = client_of(node)
    client.set("name", "text")
    client.execute_command("SET", "name", "text", "GET")
    for refused in (["INCR", "name"], ["INCR"], ["NOTHING"], ["INSERT", "name", "again"]):
        with pytest.raises(redis.ResponseError):
            client.execute_command(*refused)
    client.pipeline().incr("name").execute(raise_on_error=False)

    def counts(command):
        stats = client.info("commandstats")["cmdstat_" + command]
        return stats["calls"], stats["rejected_calls"], stats["failed_calls"]

    assert counts("set") == (2, 0, 0)
    assert counts("incr") == (1, 1, 1)
    assert counts("insert") == (1, 0, 1)
    errors = client.info("errorstats")
    assert (errors["errorstat_ERR"], errors["errorstat_CONFLICT"]) == ("count=4", "count=1")
    assert 'varve_request_errors{error="CONFLICT"} 1\n' in fetch(node.url + "/metrics")[1]
    assert "errorstat_ERR" in client.info()
    assert "cmdstat_set" not in client.info()
    assert {"cmdstat_set", "latency_percentiles_usec_set"} <= client.info("all").keys()


def test_the_slow_log_says_where_the_time_went(start_cluster, connect):
    node = start_cluster(0).add_node(store_delay="50ms")
    client, db = client_of(node), connect(node)
    assert client.config_get("slowlog-log-slower-than") == {"slowlog-log-slower-than": "100000"}
    db("CLIENT", "SETNAME", "depot")
    client.config_set("slowlog-log-slower-than", 50_000)
    client.slowlog_reset()
    db.pipeline(["PUT", "document/7", "x" * 9000], ["AUTH", "default", "sesame"])
    db("GET", "shipment/7")

    entries = {entry[3][0]: entry for entry in db("SLOWLOG", "GET", -1, "WITHWAITS")}
    assert entries[b"PUT"][3] == [b"PUT", b"document/7", b"x" * 100 + b"... (8900 more bytes)"]
    assert entries[b"AUTH"][3] == [b"AUTH", b"(redacted)", b"(redacted)"]
    for command, waits in (
        (b"PUT", [b"data", b"commit"]),
        (b"AUTH", [b"earlier_requests"]),
        (b"GET", [b"freshness"]),
    ):
        _, date, took, _, address, name, pairs = entries[command]
        assert abs(date - time.time()) < 600
        assert (address, name) == (b"127.0.0.1:%d" % db.socket.getsockname()[1], b"depot")
        assert sum(pairs[1::2]) == took
        assert all(pairs[pairs.index(wait) + 1] >= DELAY_S * 1e6 for wait in waits)


def test_the_slow_log_keeps_the_newest_in_redis_form(start_cluster):
    client = client_of(start_cluster(1).nodes[0])
    client.config_set("slowlog-log-slower-than", 0)
    for _ in range(130):
        client.ping()
    client.mset({f"k{number}": number for number in range(20)})
    client.config_set("slowlog-log-slower-than", -1)
    assert (client.slowlog_len(), len(client.slowlog_get())) == (128, 10)
    newest, older = client.slowlog_get(2)
    assert newest["command"].endswith(b"k14 14 ... (10 more arguments)")
    assert (older["command"], older["id"]) == (b"PING", newest["id"] - 1)
    client.slowlog_reset()
    assert client.slowlog_get() == []


def test_clients_on_every_thread_are_listed_and_can_be_killed(start_cluster, connect):
    node = start_cluster(1).nodes[0]
    client, wires = client_of(node), [connect(node) for _ in range(4)]
    ids = [wire("CLIENT", "ID") for wire in wires]
    wires[0].pipeline(["CLIENT", "SETNAME", "depot"], ["MULTI"], ["SET", "k", 1])
    listed = {int(line["id"]): line for line in client.client_list()}
    assert set(ids) <= listed.keys()
    first = listed[ids[0]]
    assert (first["name"], first["flags"], first["multi"], first["cmd"]) == (
        "depot",
        "x",
        "1",
        "set",
    )
    assert len(client.client_list(client_id=[str(ids[1])])) == 1

    assert client.client_kill_filter(_id=ids[0]) == 1
    assert client.client_kill(listed[ids[1]]["addr"])
    assert wires[2]("CLIENT", "KILL", "ID", ids[2]) == 0
    assert wires[2]("CLIENT", "KILL", "ID", ids[2], "SKIPME", "no") == 1
    assert [wire.rest() for wire in wires[:3]] == [b""] * 3
    assert wires[3]("CLIENT", "KILL", "127.0.0.1:1").text == "ERR No such client"
    assert wires[3]("CLIENT", "KILL").word == "ERR"
    assert client.get("k") is None


def test_time_is_the_clusters(db, key):
    before = db("PUT", key, 1)
    seconds, microseconds = map(int, db("TIME"))
    assert microseconds < 10**6
    assert before - 10**6 < seconds * 10**6 + microseconds < db("PUT", key, 2) + 10**6
