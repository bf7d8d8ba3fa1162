"""What an operator can see of requests' waits and errors."""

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
