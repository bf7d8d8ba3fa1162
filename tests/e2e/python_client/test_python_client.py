"""The Python client's commands, on a healthy cluster."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest
import varve
from harness import PATIENCE, wait_until
from varve import KeyRange, Row, ops


@pytest.fixture
def db(shared_cluster):
    with varve.connect(shared_cluster.follower().address, timeout=PATIENCE) as client:
        yield client


def test_keys_expire(db, key):
    hour = timedelta(hours=1)
    assert db.ttl(key) is None
    db.insert(key, "held", expires=hour)
    db.update(key, "still", expires="KEEP")
    assert hour / 2 < db.ttl(key) <= hour
    db.expire(key, datetime.now(UTC) + 3 * hour)
    assert 2 * hour < db.ttl(key) < 4 * hour
    db.persist(key)
    assert db.ttl(key) == timedelta.max
    written = db.commit([ops.put(key, "brief", expires=timedelta(microseconds=1))])
    assert db.get(key, written + 999).value == b"brief"
    assert db.get(key, written + 1000) is None
    with pytest.raises(varve.ConflictError, match="is absent"):
        db.expire(key, hour)
    with pytest.raises(TypeError):
        db.put(key, "v", expires=60)


def test_writes_are_judged_by_their_conditions(db, key):
    inserted = db.insert(key, "booked")
    assert db.get(key) == Row(key, b"booked", inserted)
    updated = db.update(key, b"\xff", if_version=inserted)
    for refused in (
        lambda: db.insert(key, "again"),
        lambda: db.put(key, "stale", if_version=inserted),
        lambda: db.update(key, "stale", read_at=inserted),
        lambda: db.delete(key + b"absent"),
    ):
        with pytest.raises(varve.ConflictError, match=key.decode()):
            refused()
    deleted = db.delete(key, if_version=updated)
    assert db.get(key) is None
    assert db.history(key) == [(deleted, None), (updated, b"\xff"), (inserted, b"booked")]
    assert db.history(key, limit=1) == [(deleted, None)]


def test_a_commit_applies_all_of_its_ops_or_none(db, key):
    a, b, c = (key + name for name in (b"a", b"b", b"c"))
    first = db.commit([ops.put(a, "1"), ops.insert(b, ""), ops.discard(c)])
    with pytest.raises(varve.ConflictError):
        db.commit([ops.delete(a), ops.check(b, 0)])
    assert db.get_many([a, b.decode(), c]) == [Row(a, b"1", first), Row(b, b"", first), None]
    second = db.commit([ops.delete(a), ops.update(b, "2"), ops.check(c, 0)], read_at=first)
    assert db.get_many([a, b]) == [None, Row(b, b"2", second)]
    assert db.get_many([]) == []


def test_a_callers_token_makes_a_write_repeatable(db, key):
    assert db.insert(key, "v", token=key) == db.insert(key, "v", token=key)
    with pytest.raises(varve.InvalidRequestError, match="different write"):
        db.put(key, "other", token=key)


def test_every_form_of_when_reads_its_moment(db, key):
    first = db.put(key, "old")
    instant = datetime.now(UTC)
    time.sleep(0.01)  # Dates are exact to that.
    db.put(key, "new")
    for when in (first, instant, instant.isoformat()):
        assert db.get(key, when).value == b"old"
    assert db.get(key, timedelta(minutes=9)) is None
    assert db.get(key, "RECENT").value == b"new"
    with pytest.raises(ValueError, match="time zone"):
        db.get(key, instant.replace(tzinfo=None))


def test_a_snapshot_pages_through_one_state_and_then_unpins(db, key):
    keys = [key + b"%02d" % number for number in range(25)]
    version = db.commit(ops.put(name, name) for name in keys)
    with db.snapshot() as snapshot:
        db.commit([ops.delete(keys[7]), ops.put(key + b"later", "")])
        assert snapshot.ts in [pin.ts for pin in db.pins()]
        assert list(snapshot.scan(key, page_rows=4)) == [(name, name, version) for name in keys]
        assert snapshot.get(keys[7]) == snapshot.get_many([keys[7]])[0] is not None
        forward = snapshot.scan(from_=keys[3], before=keys[9], page_rows=2, keys_only=True)
        assert list(forward) == [(name, b"", version) for name in keys[3:9]]
        backward = snapshot.scan(after=keys[3], to=keys[9], page_rows=2, reverse=True)
        assert [row.key for row in backward] == keys[9:3:-1]
        assert db.digest(KeyRange(key), snapshot.ts)[:2] == (snapshot.ts, 25)
    assert snapshot.ts not in [pin.ts for pin in db.pins()]
    with pytest.raises(ValueError, match="closed"):
        next(snapshot.scan())


def test_a_snapshot_outlives_its_pins_lifetime_but_not_its_owner(start_cluster):
    cluster = start_cluster(1, retention="1s", checkpoint_interval="100ms")
    with varve.connect(cluster.nodes[0].address) as db:
        db.put("k", "old")
        snapshot = db.snapshot(pin_seconds=6)
        ts = snapshot.ts
        db.put("k", "new")
        wait_until(lambda: db.now() > ts + 8_000_000, "the pin's first lifetime to pass")
        assert snapshot.get("k").value == b"old"
        del snapshot
        wait_until(lambda: int(db.info()["varve_horizon_ts"]) > ts, "the pin to expire")
        with pytest.raises(varve.TooOldError):
            db.get("k", ts)


def test_pages_grow_no_larger_than_a_node_allows(start_cluster):
    with varve.connect(start_cluster(1).nodes[0].address) as db:
        for first in range(0, 130_000, 10_000):
            db.commit(ops.put(b"%d" % number, "") for number in range(first, first + 10_000))
        with db.snapshot() as snapshot:
            assert sum(1 for _ in snapshot.scan(page_rows=200_000)) == 130_000


def test_administration(steady_cluster):
    with varve.connect(",".join(node.address for node in steady_cluster.nodes)) as db:
        wait_until(lambda: len(db.nodes()) == 3)
        assert db.info()["varve_name"] == "node0"
        db.config_set("retention", "2h")
        assert db.config_get("ret*") == {"retention": "2h"}
        assert db.checkpoint() < db.checkpoint()
        db.purge(KeyRange("customer/"))
        assert steady_cluster.leader().info()["varve_purges"] == 1
        pin = db.pin("LATEST", 100)
        db.repin(pin.id, 1000)
        assert db.pins()[0].seconds_left > 100
        db.unpin(pin.id)
        successor = steady_cluster.follower()
        db.step_down(successor.name)
        wait_until(lambda: (successor.name, successor.address, "leader") in db.nodes())


def test_error_words_become_exceptions(db, key):
    with pytest.raises(varve.FutureError):
        db.get(key, db.now() + 3_600_000_000)
    with pytest.raises(varve.NoPinError):
        db.repin(1, 10)
    with pytest.raises(varve.InvalidRequestError, match="4096"):
        db.put("k" * 4097, "")
    with pytest.raises(TypeError):
        db.put(key, None)
    for command in ("multi", b"MULTI", "SELECT 1", "client setname require-multi"):
        with pytest.raises(ValueError, match="redis"):
            db.execute(command)
    assert db.execute("INCRBY", key, 5) == 5


def test_a_large_value_comes_back_whole(db, key):
    value = os.urandom(64 << 20)
    db.put(key, value)
    assert db.get(key).value == value


def test_threads_and_forked_children_share_a_client(db, key):
    def reads_its_own_writes(number):
        name = key + b"%d" % number
        return all(db.put(name, str(i)) == db.get(name).version for i in range(30))

    if (child := os.fork()) == 0:
        try:
            os._exit(0 if reads_its_own_writes(100) else 1)
        finally:
            os._exit(2)
    with ThreadPoolExecutor(8) as threads:
        assert all(threads.map(reads_its_own_writes, range(8)))
    assert os.waitpid(child, 0)[1] == 0


def test_connecting_tries_each_address_once(shared_cluster, free_port):
    dead = f"127.0.0.1:{free_port}"
    with pytest.raises(varve.UnreachableError, match=dead):
        varve.connect(dead)
    with pytest.raises(ValueError, match="HOST:PORT"):
        varve.connect("127.0.0.1")
    with varve.connect([dead, shared_cluster.nodes[1].address]) as db:
        assert db.info()["varve_name"] == "node1"
    with pytest.raises(ValueError, match="closed"):
        db.now()


def test_a_password_and_tls(start_cluster, tmp_path, monkeypatch):
    certificate, private, password = (tmp_path / name for name in ("pem", "key", "password"))
    make = (
        "openssl req -x509 -newkey ed25519 -noenc -subj /CN=t -addext subjectAltName=IP:127.0.0.1"
    )
    subprocess.run([*make.split(), "-out", certificate, "-keyout", private], check=True)
    password.write_text("sesame\n")
    options = {"ssl": True, "ssl_ca_certs": str(certificate), "password": "sesame"}
    [node] = start_cluster(
        1, tls_cert=certificate, tls_key=private, password_file=password, client_options=options
    ).nodes

    monkeypatch.chdir(tmp_path)
    with varve.connect(node.address, password="sesame", tls_ca=certificate.name) as db:
        monkeypatch.chdir("/")
        db.put("large", bytes(2 << 20))  # On a connection of its own.
        assert db.put("k", "v") == db.get("k").version
    with pytest.raises(varve.NoAuthError):
        varve.connect(node.address, tls_ca=certificate)
    with pytest.raises(varve.WrongPasswordError):
        varve.connect(node.address, password="wrong", tls_ca=certificate)
    with pytest.raises(varve.UnreachableError, match="certificate"):
        varve.connect(node.address, password="sesame", tls=True)
    with pytest.raises(varve.UnreachableError, match="certificate"):
        varve.connect(f"localhost:{node.port}", password="sesame", tls_ca=certificate)

    other = tmp_path / "other"
    subprocess.run([*make.split(), "-out", other, "-keyout", tmp_path / "unused"], check=True)
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))  # The system now trusts the node.
    varve.connect(node.address, password="sesame", tls=True).close()
    with pytest.raises(varve.UnreachableError, match="certificate"):
        varve.connect(node.address, password="sesame", tls_ca=other)
