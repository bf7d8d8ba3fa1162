"""A store that takes the log, and refuses something else."""

import os

import pytest
import redis
from harness import varve, wait_until
from s3_proxy import failure


@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/healthy-while-uploads-fail.md")
def test_status_fails_while_no_large_value_can_be_written(proxied_store, proxy, start_cluster):
    node = start_cluster(1, store=proxied_store).leader()
    proxy.answer("PUT", "/blobs/", *failure(403, "AccessDenied"))
    for _ in range(5):  # A busy machine can fail one `status` by itself.
        with pytest.raises(redis.RedisError):
            node.call("PUT", "large", os.urandom(500_000))
        wait_until(lambda: node.call("PUT", "small", "value"), "a small write")
        assert varve("status", "--node", node.address, check=False).returncode == 1
