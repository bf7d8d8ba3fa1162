"""Certificates, the end of a TLS connection, and what strangers can make a node hold."""

import contextlib
import itertools
import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import time
from pathlib import Path

import pytest
from harness import PATIENCE, fetch, varve, wait_until
from rig.clocks import Clock
from rig.resp import frame
from stand_in import serving
from wire import Wire

MIB = 1 << 20


@pytest.fixture
def certify(tmp_path):
    """Call it for the TLS options of a node. Unless `signed` is false, one authority signs all."""

    def make(name, *extra):
        files = tmp_path / f"{name}.pem", tmp_path / f"{name}.key"
        command = f"openssl req -x509 -newkey ed25519 -noenc -subj /CN={name}".split()
        command += ["-out", files[0], "-keyout", files[1], *extra]
        subprocess.run(command, check=True, capture_output=True)
        return files

    authority, authority_key = make("authority")

    def options(name, host="IP:127.0.0.1", signed=True, days=30):
        signer = ["-CA", authority, "-CAkey", authority_key] if signed else []
        uses = ["-addext", f"subjectAltName={host}", "-addext", "extendedKeyUsage=serverAuth"]
        certificate, key = make(name, *uses, *signer, "-days", str(days))
        return {"tls_cert": certificate, "tls_key": key, "tls_ca": authority}

    return options


@pytest.fixture
def secured(start_cluster, certify):
    """A cluster of one node, and a client's context for it."""
    options = certify("good")
    authority = str(options["tls_ca"])
    cluster = start_cluster(1, client_options={"ssl": True, "ssl_ca_certs": authority}, **options)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(authority)
    return cluster, context


@pytest.mark.parametrize("days", [1, 90], ids=["its own", "its issuer's"])
def test_a_node_whose_certificate_has_expired_is_not_ready(start_cluster, certify, tmp_path, days):
    clock, options = Clock(tmp_path / "clock"), certify("good", days=days)
    client_options = {"ssl": True, "ssl_ca_certs": str(options["tls_ca"])}
    node = start_cluster(0, client_options=client_options, **options).add_node(prefix=clock.prefix)
    wait_until(lambda: fetch(node.url + "/readyz")[0] == 200)
    clock.set_wall_error((min(days, 30) + 1) * 24 * 3600)
    assert fetch(node.url + "/readyz") == (503, "certificate expired\n")


def test_a_renewed_certificate_is_taken_up_unless_peers_would_refuse_it(secured, certify):
    cluster, context = secured
    node = cluster.nodes[0]

    def install(renewed):
        for option in ("tls_cert", "tls_key"):
            renewed[option].replace(node.options[option])

    def presented():
        with contextlib.closing(Wire(node.port, context)) as wire:
            assert wire("PING") == "PONG"
            return wire.socket.getpeercert()["subject"][0][0][1]

    with contextlib.closing(Wire(node.port, context)) as earlier:
        install(certify("misnamed", host="DNS:other.test"))
        wait_until(lambda: "keeps its old certificate" in node.log())
        assert presented() == "good"
        install(certify("renewed"))
        wait_until(lambda: presented() == "renewed")
        assert earlier("PING") == "PONG"
    assert cluster.add_node().call("PUT", "key", "value")


def test_a_certificate_that_the_system_trusts_is_not_swapped_for_one_that_it_does_not(
    start_cluster, certify, monkeypatch
):
    options = certify("good")
    authority = str(options.pop("tls_ca"))
    monkeypatch.setenv("SSL_CERT_FILE", authority)
    [node] = start_cluster(
        1, client_options={"ssl": True, "ssl_ca_certs": authority}, **options
    ).nodes
    unsigned = certify("unsigned", signed=False)
    for option in options:
        unsigned[option].replace(options[option])
    wait_until(lambda: "self-signed" in node.log())
    assert node.client().ping()


@pytest.mark.parametrize(("host", "name"), [("localhost", "localhost"), ("127.0.0.1", None)])
def test_a_tool_names_the_server_that_it_wants(certify, host, name):
    files, names = certify("front"), set()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(files["tls_cert"], files["tls_key"])
    context.sni_callback = lambda _, wanted, __: names.add(wanted)

    def greet(connection, *_):
        with contextlib.suppress(OSError):
            context.wrap_socket(connection, server_side=True).close()

    with serving(greet) as front:
        address = f"{host}:{front.server_address[1]}"
        varve("scan", "--node", address, "--tls-ca", files["tls_ca"], check=False)
    assert names == {name}


def outcome_of_renewal(node, **files):
    """Whether the node takes up these files."""
    before = len(node.log())
    node.pause()
    for option, text in files.items():
        node.options[option].write_text(text)
    node.resume()
    verdict = re.compile("keeps its old|use the renewed")
    return wait_until(lambda: verdict.search(node.log(), before))[0] == "use the renewed"


@pytest.fixture
def rotation(start_cluster, certify, tmp_path):
    """Two nodes, each with files of its own, and a certificate that is its own authority."""
    options = certify("good")
    client_options = {"ssl": True, "ssl_ca_certs": str(options["tls_ca"])}
    cluster = start_cluster(1, client_options=client_options, **options)
    authority = Path(shutil.copy(options["tls_ca"], tmp_path / "copy.pem"))
    node = cluster.add_node(**certify("second") | {"tls_ca": authority})
    wait_until(lambda: len(node.call("NODES")) == 2, "both to join")
    new = certify("new", signed=False)
    return (
        node,
        cluster.nodes[0],
        {option: new[option].read_text() for option in ("tls_cert", "tls_key")},
    )


def add_authority(node, new):
    return outcome_of_renewal(node, tls_ca=node.options["tls_ca"].read_text() + new["tls_cert"])


def test_an_authority_is_not_swapped_under_peers_in_one_step(rotation):
    node, _, new = rotation
    assert not outcome_of_renewal(node, tls_ca=new["tls_cert"], **new)


def test_a_certificate_is_not_taken_up_if_only_its_own_node_trusts_it(rotation):
    node, peer, new = rotation
    assert add_authority(node, new)
    assert not outcome_of_renewal(node, **new)
    before = len(node.log())
    assert add_authority(peer, new)
    wait_until(lambda: "use the renewed" in node.log()[before:])


def test_a_peer_that_closes_with_no_alert_has_refused_a_certificate(secured, certify):
    cluster, _ = secured
    node, files = cluster.nodes[0], certify("old", host="IP:127.0.0.1,IP:127.0.0.2")
    peer = cluster.add_node(advertise="127.0.0.2", never_lead=True, **files)
    wait_until(lambda: len(node.call("NODES")) == 2, "both to join")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(files["tls_cert"], files["tls_key"])

    def greet_and_close(connection, *_):
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session = context.wrap_bio(incoming, outgoing, server_side=True)
        with contextlib.suppress(OSError):
            while not outgoing.pending and incoming.write(connection.recv(MIB)):
                with contextlib.suppress(ssl.SSLWantReadError):
                    session.do_handshake()
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            connection.sendall(outgoing.read())
            connection.shutdown(socket.SHUT_WR)
            while connection.recv(MIB):
                pass

    with serving(greet_and_close, peer.peer_port, "127.0.0.2"):
        new = certify("new")
        texts = {option: new[option].read_text() for option in ("tls_cert", "tls_key")}
        assert not outcome_of_renewal(node, **texts)
    assert "refuses the new one" in node.log()


def test_an_authority_is_replaced_in_three_steps(rotation):
    *nodes, new = rotation
    assert all(add_authority(node, new) for node in nodes)
    assert all(outcome_of_renewal(node, **new) for node in nodes)
    assert all(outcome_of_renewal(node, tls_ca=new["tls_cert"]) for node in nodes)


def test_a_key_with_a_passphrase_brings_no_prompt(certify, tmp_path):
    files, locked = certify("x"), tmp_path / "locked.key"
    lock = ["openssl", "pkey", "-in", files["tls_key"], "-aes128", "-passout", "pass:sesame"]
    subprocess.run([*lock, "-out", locked], check=True)
    serve = ["serve", "--store", tmp_path, "--name=x", "--cache-disk=0", "--tls-key", locked]
    result = varve(
        *serve, "--tls-cert", files["tls_cert"], check=False, input="", start_new_session=True
    )
    assert (result.returncode, "pass phrase" in result.stderr) == (2, False), result
    assert "cannot load the TLS key" in result.stderr


@pytest.mark.parametrize(
    ("flaw", "cause"),
    [({"signed": False}, "self-signed"), ({"host": "DNS:other.test"}, "mismatch")],
)
def test_a_node_with_a_bad_certificate_does_not_start(new_store, certify, free_port, flaw, cause):
    options = [f"--{name.replace('_', '-')}={file}" for name, file in certify("x", **flaw).items()]
    store = new_store()
    varve("init", "--store", store)
    serve = ["serve", "--store", store, "--name=x", "--cache-disk=0", *options]
    result = varve(*serve, f"--listen=127.0.0.1:{free_port}", check=False, timeout=20)
    assert result.returncode == 2
    assert cause in result.stderr


def test_a_peer_that_trusts_itself_is_refused_all_the_same(secured, certify, tmp_path):
    cluster, _ = secured
    leader, own = cluster.leader(), certify("odd", signed=False)
    both = tmp_path / "both.pem"
    both.write_text(own["tls_ca"].read_text() + own["tls_cert"].read_text())
    cluster.add_node(wait=False, never_lead=True, **own | {"tls_ca": both})
    wait_until(lambda: "self-signed certificate" in leader.log(), timeout=20)
    assert len(leader.call("NODES")) == 1
    cluster.add_node()
    wait_until(lambda: len(leader.call("NODES")) == 2)


@pytest.mark.parametrize(
    "kind", [{"signed": False}, {"signed": True}, {"signed": False, "host": "DNS:other.test"}]
)
def test_a_lone_node_that_trusts_no_authority_sees_itself(start_cluster, certify, kind):
    options = certify("lone", **kind)
    del options["tls_ca"]
    trust = {"ssl": True, "ssl_cert_reqs": "none"}
    [node] = start_cluster(1, client_options=trust, **options).nodes

    def answers():
        nodes = json.loads(fetch(node.url + "/status.json")[1])["nodes"]
        return nodes and not nodes[0].get("error")

    wait_until(answers)


def test_the_http_port_can_use_the_certificate(secured):
    cluster, context = secured
    node = cluster.add_node(http_tls=True)
    assert fetch(node.url.replace("http:", "https:") + "/livez", tls=context) == (200, "ok\n")
    assert fetch(node.url + "/livez")[0] is None


def test_a_goodbye_is_answered(secured):
    cluster, context = secured
    with contextlib.closing(Wire(cluster.leader().port, context)) as wire:
        assert wire("SET", "k", "v") == "OK"
        wire.socket.settimeout(20)
        wire.socket.unwrap()
    with contextlib.closing(Wire(cluster.leader().port, context)) as wire:
        wire.send(frame("QUIT"))
        assert wire.rest() == b"+OK\r\n"


@pytest.mark.parametrize("port", ["port", "peer_port"])
def test_bytes_after_a_goodbye_are_not_taken(secured, certify, port):
    cluster, context = secured
    own = certify("peer")
    context.load_cert_chain(own["tls_cert"], own["tls_key"])
    with contextlib.closing(Wire(getattr(cluster.leader(), port), context)) as wire:
        say_goodbye(wire)
        with socket.socket(fileno=os.dup(wire.socket.fileno())) as bare:
            bare.settimeout(PATIENCE)
            with pytest.raises(ConnectionError):
                bare.sendall(bytes(64 * MIB))


def test_a_client_past_the_limit_is_told_why(secured):
    cluster, context = secured
    [node] = cluster.nodes
    node.options["max_connections"] = 1  # The harness has that one.
    node.restart()

    def answer():
        with contextlib.suppress(OSError), contextlib.closing(Wire(node.port, context)) as wire:
            return wire("PING")

    assert wait_until(answer).text == "ERR max number of clients reached"


def test_no_handshake_is_made_with_a_client_that_has_gone(secured):
    cluster, context = secured
    [node] = cluster.nodes
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="127.0.0.1").do_handshake()
    hello = outgoing.read()

    def is_answered(client):
        with client, contextlib.suppress(ConnectionResetError):
            return client.recv(1) != b""
        return False

    node.pause()
    crowd = [socket.create_connection(("127.0.0.1", node.port), PATIENCE) for _ in range(100)]
    for client in crowd:
        client.sendall(hello)
    for client in crowd[::2]:
        client.shutdown(socket.SHUT_WR)
    node.resume()
    assert [is_answered(client) for client in crowd] == [False, True] * 50


def test_a_hello_that_goes_on_is_refused(secured, connect):
    wire = connect(secured[0].leader())
    wire.socket.settimeout(20)
    # One record, with the start of a hello of 128 KiB.
    wire.send(b"\x16\x03\x01\x00\x08" + b"\x01\x02\x00\x00" + b"\x03\x03\x00\x00")
    assert wire.rest() == b""


def test_idle_connections_keep_no_buffers(secured):
    cluster, context = secured
    node, value = cluster.leader(), bytes(MIB // 2)
    if "jemalloc" not in Path(f"/proc/{node.process.pid}/maps").read_text():
        pytest.skip("a sanitizer's allocator keeps what is freed")
    with contextlib.ExitStack() as wires:

        def open_and_use(count):
            for _ in range(count):
                wire = wires.enter_context(contextlib.closing(Wire(node.port, context)))
                node.pause()  # So that it reads much at once.
                wire.send(frame("EXISTS", *[bytes(4000)] * 15))
                node.resume()
                assert (wire.read(), wire("ECHO", value)) == (0, value)
            return node.info()["used_memory_rss"]

        before = open_and_use(100)
        assert (open_and_use(400) - before) / 400 < 60_000


def test_an_http_header_that_comes_in_pieces_is_limited(start_cluster, connect):
    wire = connect(int(start_cluster(1).nodes[0].url.rpartition(":")[2]))
    wire.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    wire.send(b"GET /livez HTTP/1.1\r\nx")
    with contextlib.suppress(ConnectionError):
        for _ in range(20):
            wire.send(b": 1\r\n" + b"x: 1\r\n" * 500 + b"x")
            time.sleep(0.02)  # So that it is likely to be read by itself.
        wire.send(b": 1\r\n\r\n")
    assert wire.rest().startswith(b"HTTP/1.1 400")


def say_goodbye(wire):
    """Sends TLS's goodbye, and leaves the socket open."""
    wire.socket.setblocking(False)
    with contextlib.suppress(ssl.SSLError):
        wire.socket.unwrap()


@pytest.mark.parametrize("closes", [False, True])
@pytest.mark.parametrize("behind", [1, 100])
def test_no_write_starts_after_its_client_has_given_up_with_a_goodbye(secured, closes, behind):
    cluster, context = secured
    [node] = cluster.nodes

    def gave_up_in_time(key):
        with contextlib.closing(Wire(node.port, context)) as wire:
            began = time.monotonic()
            soon = wire("NOW") + 1_900_000
            writes = frame("SET", key, "abandoned") * behind
            wire.send(frame("PING") + frame("DIGEST", soon) + writes)  # That waits, alone.
            assert wire.read() == "PONG"
            time.sleep(0.3)  # The client's timeout.
            say_goodbye(wire)
            if closes:
                wire.close()
            in_time = time.monotonic() < began + 1.2
            wait_until(lambda: node.info()["connected_clients"] == 1)
        return in_time

    # A node that is slow to see the goodbye takes it for giving up anyway, so try a few times.
    keys = list(itertools.islice(filter(gave_up_in_time, range(30)), 3))
    wait_until(lambda: node.call("SET", "later", 1))
    assert node.call("MGET", *keys) == [None] * 3


def test_a_goodbye_at_the_end_of_a_short_pause_is_giving_up(secured):
    cluster, context = secured
    [node] = cluster.nodes
    with contextlib.closing(Wire(node.port, context)) as wire:
        wire("PING")
        node.pause()
        wire.send(frame("SET", "k", "abandoned"))
        time.sleep(1)  # The client's timeout.
        say_goodbye(wire)
        node.resume()
        wait_until(lambda: node.info()["connected_clients"] == 1)
    wait_until(lambda: node.call("SET", "later", 1))
    assert node.call("GET", "k") is None


def test_a_goodbye_straight_after_the_requests_is_not_giving_up(secured):
    cluster, context = secured
    [node] = cluster.nodes

    def served():
        with contextlib.closing(Wire(node.port, context)) as wire:
            wire("DEL", "n")
            time.sleep(0.3)  # Quiet before the requests does not count.
            wire.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            wire.send(frame("INCR", "n") * 100)
            say_goodbye(wire)
            wire.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
            wait_until(lambda: node.info()["connected_clients"] == 1)
        return node.call("GET", "n") == b"100"

    wait_until(served)  # A node that is slow to see the goodbye must refuse them.


@pytest.mark.parametrize("quiet", [0, 0.3])
def test_the_quiet_before_a_close_runs_from_requests_that_are_still_unread(secured, quiet):
    cluster, context = secured
    [node] = cluster.nodes
    keys = itertools.count()

    def applied():
        key = next(keys)
        with contextlib.closing(Wire(node.port, context)) as wire:
            began = time.monotonic()
            soon = wire("NOW") + 1_900_000
            # The first waits, alone, and the second is more than the node reads ahead.
            wire.send(frame("DIGEST", soon) + frame("ECHO", bytes(70_000)))
            time.sleep(0.3)
            for _ in range(10):
                wire.send(frame("INCR", key))
                time.sleep(0.002)
            time.sleep(quiet)
            say_goodbye(wire)
            wire.socket.shutdown(socket.SHUT_WR)
            in_time = time.monotonic() < began + 1.2
            wait_until(lambda: node.info()["connected_clients"] == 1)
        return in_time and node.call("MGET", key)

    if quiet:
        assert wait_until(applied) == [None]
    else:
        wait_until(
            lambda: applied() == [b"10"]
        )  # A node that is slow to see them must refuse them.
