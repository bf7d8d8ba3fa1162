"""The status page, the tools and the Python client prove the password, and never send it."""

import contextlib
import hmac
import json
import socketserver
import subprocess

import pytest
import redis
import varve
from harness import fetch, wait_until
from harness import varve as run
from release_data import Release
from rig.delay import delayed
from rig.nodes import BINARY
from rig.ports import LOOPBACK
from stand_in import Relay, serving
from varve._login import proof as prove

PASSWORD = "correct-horse"
ANSWERS = {"agreeable": b"+OK\r\n", "like an old node": b"-NOAUTH Authentication required.\r\n"}


@pytest.fixture
def password_file(tmp_path):
    (tmp_path / "password").write_text(PASSWORD)
    return tmp_path / "password"


@pytest.fixture
def nodes(start_cluster, password_file):
    """A node that runs, and one for the test to stop."""
    cluster = start_cluster(2, password_file=password_file, client_options={"password": PASSWORD})
    wait_until(lambda: all(len(node.call("NODES")) == 2 for node in cluster.nodes), "both to join")
    return cluster.nodes


@contextlib.contextmanager
def stranger_at(port, answer):
    """Gives the bytes that it hears."""
    heard = bytearray()

    class Listen(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(ConnectionError):
                while chunk := self.request.recv(65536):
                    heard.extend(chunk)
                    self.request.sendall(answer)

    with serving(Listen, port):
        yield heard


def status_page(node):
    return json.loads(fetch(f"{node.url}/status.json", login=("", PASSWORD))[1])


@pytest.mark.parametrize("answer", ANSWERS)
@pytest.mark.parametrize("caller", ["page", "tool", "python"])
def test_a_stranger_at_a_stopped_nodes_address_gets_no_password_and_no_request(
    nodes, password_file, caller, answer
):
    live, gone = nodes
    with varve.connect(gone.address, password=PASSWORD) as db:
        gone.stop()
        with stranger_at(gone.port, ANSWERS[answer]) as heard:
            if caller == "page":
                assert not status_page(live)["healthy"]
            elif caller == "tool":
                both = f"{gone.address},{live.address}"
                run("scan", "--node", both, "--password-file", password_file)
            else:
                db.put("k", "v")
    assert PASSWORD.encode() not in heard
    assert heard.count(b"*") == heard.count(b"LOGIN") > 0


def test_a_proof_for_one_nodes_address_is_of_no_use_at_another(nodes):
    live, gone = nodes
    with varve.connect(gone.address, password=PASSWORD, patience=0) as db:
        gone.stop()
        with delayed((LOOPBACK, gone.port), (LOOPBACK, live.port), lambda: 0):
            with pytest.raises(varve.UnavailableError, match="not the node that advertises"):
                db.now()
            assert "not the node that advertises" in status_page(live)["nodes"][1]["error"]


def test_a_twin_of_a_client_logs_in_through_no_forwarder(nodes):
    live, gone = nodes
    with varve.connect(gone.address, password=PASSWORD) as db:
        twin = db._session._router.twin()
    gone.stop()
    forwarder = delayed((LOOPBACK, gone.port), (LOOPBACK, live.port), lambda: 0)
    refused = pytest.raises(varve.UnavailableError, match="not the node that advertises")
    with contextlib.closing(twin), forwarder, refused:
        twin.start()


def test_a_running_client_follows_a_node_that_advertises_another_name(start_cluster, password_file):
    options = {"password_file": password_file, "client_options": {"password": PASSWORD}}
    [node] = start_cluster(1, **options).nodes
    with varve.connect(node.address, password=PASSWORD) as db:
        node.options["advertise"] = "localhost"
        node.restart()
        assert db.now() > 0


def test_a_running_tool_follows_a_node_that_advertises_another_name(start_cluster, password_file):
    options = {"password_file": password_file, "client_options": {"password": PASSWORD}}
    [node] = start_cluster(1, **options).nodes
    command = [BINARY, "import", "--node", node.address, "--password-file", password_file]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as tool:
        tool.stdin.write(b'{"key": "first", "value": "1"}\n')
        tool.stdin.flush()
        wait_until(lambda: node.call("GET", "first"), "the first row")
        node.options["advertise"] = "localhost"
        node.restart()
        complaint = tool.communicate(b'{"key": "second", "value": "2"}\n')[1]
    if tool.returncode != 0:
        pytest.fail(complaint.decode())
    assert wait_until(lambda: node.call("GET", "second")) == b"2"


def test_a_tool_keeps_a_referral_to_an_address_that_answers_only_later(
    start_cluster, password_file
):
    options = {"password_file": password_file, "client_options": {"password": PASSWORD}}
    [node] = start_cluster(1, **options).nodes
    new_host, heard = "127.0.0.3", bytearray()

    class HangUp(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(ConnectionError):
                heard.extend(self.request.recv(65536))

    command = [BINARY, "import", "-q", "--node", node.address, "--password-file", password_file]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as tool:
        tool.stdin.write(b'{"key": "first", "value": "1"}\n')
        tool.stdin.flush()
        wait_until(lambda: node.call("GET", "first"), "the first row")
        with serving(HangUp, node.port, new_host):
            node.options["advertise"] = new_host
            node.restart()
            wait_until(lambda: b"LOGIN" in heard, "it to follow the referral")
            node.stop()
        node.options["listen"] = f"{new_host}:{node.port}"
        node.start(wait=False)
        with redis.Redis(new_host, node.port, password=PASSWORD) as moved:
            wait_until(lambda: moved.set("ready", "yes"), "the node at its new address")
        complaint = tool.communicate(b'{"key": "second", "value": "2"}\n')[1]
    assert tool.returncode == 0, complaint


@pytest.fixture
def namesakes(start_cluster, password_file):
    """The only nodes of two clusters that have one password."""
    options = {"password_file": password_file, "client_options": {"password": PASSWORD}}
    return [start_cluster(1, **options).nodes[0] for _ in range(2)]


def test_a_tool_outlasts_an_outage_in_which_another_cluster_refers_it(namesakes, password_file):
    own, other = namesakes

    def questions():
        return other.client().info("commandstats").get("cmdstat_nodes", {}).get("calls", 0)

    command = [BINARY, "import", "-q", "--node", own.address, "--password-file", password_file]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as tool:
        tool.stdin.write(b'{"key": "first", "value": "1"}\n')
        tool.stdin.flush()
        wait_until(lambda: own.call("GET", "first"), "the first row")
        own.stop()
        before = questions()
        with delayed((LOOPBACK, own.port), (LOOPBACK, other.port), lambda: 0):
            tool.stdin.write(b'{"key": "second", "value": "2"}\n')
            tool.stdin.flush()
            wait_until(lambda: tool.poll() or questions() >= before + 3, "it to follow referrals")
        own.start()
        complaint = tool.communicate()[1]
    assert tool.returncode == 0, complaint
    assert wait_until(lambda: own.call("GET", "second")) == b"2"
    assert wait_until(lambda: other.call("DIGEST", "LATEST"))[1] == 0


def test_a_client_passes_over_another_cluster_that_refers_it(namesakes):
    own, other = namesakes
    with varve.connect(own.address, password=PASSWORD, patience=0) as db:
        own.stop()
        with delayed((LOOPBACK, own.port), (LOOPBACK, other.port), lambda: 0):
            with pytest.raises(varve.UnavailableError, match="not the node that advertises"):
                db.put("k", "v")
            with pytest.raises(varve.UnreachableError, match="another cluster"):
                db.put("k", "v")
        own.start()
        assert db.now() > 0
    assert wait_until(lambda: other.call("DIGEST", "LATEST"))[1] == 0


@pytest.mark.parametrize("forged", ["nothing", "password", "address", "challenge", "proof"])
def test_a_tool_follows_only_a_true_referral_and_gives_a_stranger_there_nothing(
    start_cluster, password_file, free_port, forged
):
    options = {"password_file": password_file, "client_options": {"password": PASSWORD}}
    [node] = start_cluster(1, **options).nodes
    elsewhere, referrals = f"{LOOPBACK}:{free_port}", []

    def refusal(challenge):
        true = {"password": PASSWORD, "address": elsewhere, "challenge": challenge.decode()}
        signed = true | {forged: "other"}
        terms = f"ours {signed['challenge']} {signed['address']}"
        proof = "" if forged == "proof" else prove(signed["password"].encode(), "moved", terms)
        referrals.append(proof)
        return f"-UNAVAILABLE this is not that node, but {elsewhere} (proof {proof})\r\n".encode()

    class Refer(Relay):
        def handle(self):
            with contextlib.suppress(ConnectionError):
                while header := self.rfile.readline():
                    _, *terms = (self.read_word() for _ in range(int(header[1:])))
                    self.wfile.write(refusal(terms[0]) if terms else b"$4\r\nours\r\n")

    command = [BINARY, "import", "-q", "--node", node.address, "--password-file", password_file]
    with (
        stranger_at(free_port, b"$6\r\ntheirs\r\n") as heard,
        subprocess.Popen(command, stdin=subprocess.PIPE) as tool,
    ):
        tool.stdin.write(b'{"key": "first", "value": "1"}\n')
        tool.stdin.flush()
        wait_until(lambda: node.call("GET", "first"), "the first row")
        node.stop()
        with serving(Refer, node.port):
            tool.communicate(b'{"key": "second", "value": "2"}\n')
    assert (tool.returncode, bool(referrals), bool(heard)) == (1, True, forged == "nothing")
    assert PASSWORD.encode() not in heard
    assert heard.count(b"*") == heard.count(b"LOGIN")
    # Each proof is for the stranger's address, so no node would take it.
    assert heard.count(b"*4") == heard.count(elsewhere.encode())


def test_a_challenge_is_good_for_one_proof(nodes, connect):
    db = connect(nodes[0])

    def proof(side, challenge, password=PASSWORD):
        statement = b"%s %s mine " % (side, challenge)
        return hmac.new(password.encode(), statement, "sha256").hexdigest().encode()

    assert db("LOGIN", "mine", "", proof(b"client", b"")).word == "ERR"
    assert db("LOGIN", "mine", "", proof(b"client", db("LOGIN"), "wrong")).word == "WRONGPASS"
    assert db("PING").word == "NOAUTH"
    challenge = db("LOGIN")
    right = ("LOGIN", "mine", "", proof(b"client", challenge))
    assert db.pipeline(right, ["PING"], ["RESET"]) == [proof(b"node", challenge), "PONG", "RESET"]
    assert db(*right).word == "ERR"
    assert db.pipeline(["LOGIN"], right)[1].word == "WRONGPASS"
    assert db("PING").word == "NOAUTH"


def test_a_password_for_a_node_that_has_none_is_refused(start_cluster, password_file):
    [node] = start_cluster(1).nodes
    done = run("scan", "--node", node.address, "--password-file", password_file, check=False)
    assert (done.returncode, "has none" in done.stderr) == (2, True)
    with pytest.raises(varve.WrongPasswordError, match="has none"):
        varve.connect(node.address, password=PASSWORD)


def writes_without_the_password(cluster):
    """Whether a node that has only the store gets a write in."""
    leader = cluster.leader()
    refused = leader.info()["varve_peer_links_failed"]
    stranger = cluster.add_node(wait=False, never_lead=True)
    client = stranger.client(password=None)

    def outcome():
        return leader.info()["varve_peer_links_failed"] > refused + 3 or client.set("odd", "one")

    wait_until(outcome, "a write, or refused links")
    stranger.kill()
    return leader.call("DEL", "odd") == 1


def test_a_peer_must_know_the_password(start_cluster, password_file):
    cluster = start_cluster(0, client_options={"password": PASSWORD})
    cluster.add_node(password_file=password_file)
    assert not writes_without_the_password(cluster)


def test_an_upgraded_cluster_demands_the_password_at_once(start_cluster, password_file, tmp_path):
    store = Release("0.3.0", tmp_path) / "store"
    cluster = start_cluster(0, store=store, client_options={"password": PASSWORD})
    nodes = [cluster.add_node(password_file=password_file, never_lead=i > 0) for i in range(2)]
    assert not writes_without_the_password(cluster)
    wait_until(lambda: nodes[1].call("SET", "k", "v"), "a forwarded write")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only certificates can hide it")
def test_a_stock_clients_password_is_not_seen_on_its_way(nodes, free_port, connect):
    seen = bytearray()
    ends = (LOOPBACK, free_port), (LOOPBACK, nodes[0].port)
    with delayed(*ends, lambda: 0, edit=lambda piece: seen.extend(piece) or piece):
        connect(free_port)("AUTH", PASSWORD)
    assert PASSWORD.encode() not in seen
