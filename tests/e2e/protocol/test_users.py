"""Users, their roles and prefixes, and a change of them while nodes run."""

import json
import signal
import threading

import pytest
import redis
import varve
from harness import fetch, wait_until
from harness import varve as run
from rig.resp import frame

USERS = {
    "boss": {"role": "admin", "passwords": ["boss-1"]},
    "viewer": {"role": "read", "passwords": ["viewer-1"]},
    "app": {"role": "write", "passwords": ["app-1"], "prefixes": ["app/", "shared/"]},
    "rival": {"role": "admin", "passwords": ["rival-1"], "prefixes": ["rival/"]},
}
AS_BOSS = {"username": "boss", "password": "boss-1"}


def save(file, users):
    """As Notepad does, with a byte-order mark and CRLF."""
    lines = []
    for name, fields in users.items():
        lines += [f"[{name}]", *(f"{key} = {json.dumps(value)}" for key, value in fields.items())]
    file.write_bytes("\r\n".join(lines).encode("utf-8-sig"))


def hang_up(node):
    """Returns once the node has taken up its files."""
    before = node.log().count("SIGHUP: done")
    node.process.send_signal(signal.SIGHUP)
    wait_until(lambda: node.log().count("SIGHUP: done") > before, "the reload")


def change(nodes, **changes):
    """Gives the nodes USERS, with these users' fields changed, and without those that are None."""
    users = {name: fields | (changes.get(name) or {}) for name, fields in USERS.items()}
    kept = {name: fields for name, fields in users.items() if changes.get(name, {}) is not None}
    save(nodes[0].options["users_file"], kept)
    for node in nodes:
        hang_up(node)


def word(reply):
    return getattr(reply, "word", None)


@pytest.fixture
def start(start_cluster, tmp_path):
    save(tmp_path / "users.toml", USERS)

    def start_nodes(count, **options):
        options |= {"users_file": tmp_path / "users.toml", "client_options": AS_BOSS}
        return start_cluster(count, **options)

    return start_nodes


@pytest.fixture
def node(start):
    [node] = start(1).nodes
    node.call("MSET", "app/1", "ours", "hidden/1", "theirs")
    return node


@pytest.fixture
def log_in(node, connect):
    def as_user(name):
        db = connect(node)
        assert db("AUTH", name, f"{name}-1") == "OK"
        return db

    return as_user


def test_a_user_logs_in_by_name_and_may_do_what_its_role_allows(node, connect, log_in):
    db = connect(node)
    assert word(db("GET", "app/1")) == "NOAUTH"
    for wrong in (["app-1"], ["viewer", "app-1"], ["nobody", "app-1"], [":node", ""]):
        assert word(db("AUTH", *wrong)) == "WRONGPASS"
    assert word(db("HELLO", 2, "AUTH", "viewer", "viewer-1")) is None
    assert db("GET", "hidden/1") == b"theirs"
    for write in ("SET k v", "SET k v GET", "GETDEL app/1", "INCR n", "COMMIT PUT k v"):
        assert word(db(*write.split())) == "NOPERM", write
    replies = db.pipeline(["MULTI"], ["GET", "app/1"], ["DEL", "app/1"], ["EXEC"])
    assert [word(reply) for reply in replies] == [None, None, "NOPERM", "EXECABORT"]
    assert db.pipeline(["MULTI"], ["GET", "app/1"], ["EXEC"])[2] == [b"ours"]

    for_admins = ["CHECKPOINT", "STEPDOWN", "UPGRADE 4", "CONFIG SET lease 9s", "SLOWLOG GET"]
    for_admins += ["PURGE PREFIX app/"]
    for_admins += ["CLIENT LIST", "CLIENT KILL TYPE normal", "CONFIG SET slowlog-log-slower-than 0"]
    for other in (db, log_in("app"), log_in("rival")):
        for command in for_admins:
            assert word(other(*command.split())) == "NOPERM", command
    boss = log_in("boss")
    assert b" user=viewer " in boss("CLIENT", "LIST")
    assert boss("CLIENT", "KILL", "USER", "viewer") == 1
    assert db.rest() == b""


# For each command that takes a key or a range, a use of it. Each {} is a key.
WITH_KEYS = """
    GET {}; MGET app/1 {}; EXISTS {}; STRLEN {}; TYPE {}; GETRANGE {} 0 1; GETAT LATEST app/1 {};
    HISTORY {}; SET {} 1; SET {} 1 GET; SETNX {} 1; MSET app/2 1 {} 1; MSETNX app/2 1 {} 1;
    INCR {}; DECR {}; INCRBY {} 1; DECRBY {} 1; UPDATE {} 1; DELETE {}; INSERT {} 1; PUT {} 1;
    COMMIT PUT app/2 1 PUT {} 1; COMMIT PUT app/2 1 CHECK {} 0; DELIFEQ {} 1; GETDEL {};
    DEL app/2 {}; UNLINK {}; WATCH {}; WITHDEADLINE SET {} 1 MAXTS 1;
    SETEX {} 999 1; PSETEX {} 999999 1; GETEX {} EX 999; EXPIRE {} 999; PEXPIRE {} 999999; TTL {};
    EXPIREAT {} 4000000000; PEXPIREAT {} 4000000000000; PTTL {}; EXPIRETIME {}; PEXPIRETIME {};
    PERSIST {}; COMMIT PUT app/2 1 EXPIRE {} 999;
    RANGE LATEST PREFIX {}; RANGE LATEST FROM app/ TO {}; DIGEST LATEST PREFIX {}; SCAN 0 MATCH {}*;
    CHANGES LATEST PREFIX {}; CHANGES LATEST PREFIX {} BLOCK 1; COMMIT PUT app/2 1 INCRBY {} 1;
    CURSOR SET {} LATEST; CURSOR GET {}; CURSOR DEL {}
"""
# Those that take none, and that a user with prefixes may send.
WITHOUT_KEYS = """
    AUTH; CLIENT ID; COMMAND; CONFIG GET *; DISCARD; ECHO x; EXEC; HELLO; INFO ALL; LOGIN; NODES;
    NOW; PIN LATEST 1; PING; PINS; READONLY; READWRITE; REPIN x 1; SELECT 0; TIME; UNPIN x;
    INDEX LIST; OWNERS; UNWATCH; MULTI; RESET; QUIT
"""
FOR_ALL_KEYS = """
    SCAN 0; SCAN 0 MATCH app*; SCAN 0 MATCH */1; RANGE LATEST; RANGE LATEST FROM app/;
    RANGE LATEST WHERE a = 1; CHANGES -1s;
    RANGE LATEST TO app/9 REV; DIGEST LATEST; SLOWLOG GET; SCANPOSITION 1;
    DBSIZE; CHECKPOINT; PURGE; STEPDOWN; UPGRADE 4;
    CHANGES LATEST; CHANGES LATEST FROM app/; INDEX CREATE i PREFIX app/ ON a; INDEX DROP i
"""


def uses(table):
    return [use.split() for use in table.split(";")]


def test_no_command_shows_or_changes_a_key_outside_a_users_prefixes(node, log_in):
    app, boss = log_in("app"), log_in("boss")
    tried = {use[0] for use in uses(f"{WITH_KEYS};{WITHOUT_KEYS};{FOR_ALL_KEYS}")}
    assert {name.decode().upper() for name, *_ in boss("COMMAND")} <= tried, "add it to a table"
    before = node.digest()
    for use in uses(WITH_KEYS):
        assert word(app(*(each.format("hidden/1") for each in use))) == "NOPERM", use
    for use in uses(FOR_ALL_KEYS):
        assert word(app(*use)) == word(log_in("rival")(*use)) == "NOPERM", use
    assert node.digest() == before

    for use in uses(WITH_KEYS):
        assert word(app(*(each.format("app/7") for each in use))) not in ("NOPERM", "ERR"), use
    for use in uses(WITHOUT_KEYS):
        reply = app(*use)
        assert (word(reply) != "NOPERM", "hidden" in repr(reply)) == (True, False), use


def test_another_users_scan_cursor_leads_to_no_key_outside(node, log_in):
    node.call("MSET", "app/2", "", "hidden/2", "")
    app = log_in("app")
    cursor, _ = log_in("boss")("SCAN", 0, "COUNT", 1)
    assert word(app("SCAN", cursor)) == "NOPERM"
    assert app("SCAN", cursor, "MATCH", "app/*") == [b"0", [b"app/2"]]


def test_a_users_scan_goes_on_at_another_node(start):
    nodes = start(2).nodes
    wait_until(lambda: all(len(node.call("NODES")) == 2 for node in nodes))
    nodes[0].call("MSET", "app/1", "", "app/2", "", "hidden/1", "")
    first, second = (node.client(username="app", password="app-1") for node in nodes)
    cursor, _ = first.scan(0, "app/*", 1)
    with pytest.raises(redis.exceptions.NoPermissionError):
        second.scan(cursor)
    assert second.scan(cursor, "app/*") == (0, [b"app/2"])


def test_exec_is_refused_if_a_right_went_after_the_commands_were_queued(node, log_in):
    blocks = [["SET app/1 new"], ["GET app/1"], ["GET app/1", "INCR app/n", "SET shared/1 v"]]
    for lost in ({"prefixes": ["shared/"]}, {"prefixes": []}, None):
        change([node])
        connections = [log_in("app") for _ in blocks]
        for db, block in zip(connections, blocks, strict=True):
            assert db.pipeline(["MULTI"], *map(str.split, block))[-1] == "QUEUED"
        watcher = log_in("app")
        watcher.pipeline(["WATCH", "app/1"], ["MULTI"], ["SET", "shared/1", "v"])
        change([node], app=lost)
        for db in [*connections, watcher]:
            assert (word(db("EXEC")), word(db("GET", "app/1"))) == ("NOPERM", "NOPERM")
    change([node])
    assert word(watcher("GET", "app/1")) == "NOPERM"
    assert watcher.pipeline(["AUTH", "app", "app-1"], ["MULTI"], ["DEL", "app/1"])[2] == "QUEUED"
    change([node], app={"role": "read"})
    assert word(watcher("EXEC")) == "NOPERM"
    assert watcher("MGET", "app/1", "app/n", "shared/1") == [b"ours", None, None]


def test_a_user_sees_only_the_indexes_that_could_serve_it(log_in):
    boss, app, viewer = map(log_in, ["boss", "app", "viewer"])
    for name, prefix in [("all", ""), ("own", "app/x"), ("other", "hidden/")]:
        assert boss("INDEX", "CREATE", name, "PREFIX", prefix, "ON", "a") == "OK"
    assert [name for name, *_ in app("INDEX", "LIST")] == [b"all", b"own"]
    assert len(viewer("INDEX", "LIST")) == 3
    assert word(viewer("INDEX", "DROP", "all")) == "NOPERM"
    assert word(app("RANGE", "LATEST", "WHERE", "a", "=", 1)) == "NOPERM"
    assert [boss("INDEX", "DROP", name) for name in ("all", "own", "other")] == 3 * ["OK"]


def test_a_reader_moves_only_the_cursors_that_bear_its_name(log_in):
    boss, viewer, app, _ = map(log_in, USERS)
    assert boss("CURSOR", "SET", "billing", "LATEST") == "OK"
    for db in (viewer, app):
        assert word(db("CURSOR", "SET", "billing", "LATEST")) == "NOPERM"
        assert word(db("CURSOR", "DEL", "billing")) == "NOPERM"
    assert word(viewer("CURSOR", "SET", "audit:reviewer", "LATEST")) == "NOPERM"
    assert viewer("CURSOR", "SET", "audit:viewer", "LATEST") == "OK"
    assert (
        viewer("CURSOR", "DEL", "audit:viewer") == app("CURSOR", "SET", "app/c", "LATEST") == "OK"
    )
    assert [name for name, _ in app("CURSOR", "LIST")] == [b"app/c"]
    assert [name for name, _ in viewer("CURSOR", "LIST")] == [b"app/c", b"billing"]


def test_pins_and_tokens_are_each_users_own(log_in):
    boss, viewer, app, rival = map(log_in, USERS)
    pins = [db("PIN", "LATEST", 600, "TOKEN", "t")[0] for db in (boss, viewer, app)]
    pins.append(viewer("PIN", "LATEST", 600)[0])
    assert {pin for pin, *_ in boss("PINS")} == set(pins)
    assert {pin for pin, *_ in viewer("PINS")} == {pins[1], pins[3]}
    assert rival("PINS") == []
    for pin in pins:
        assert word(rival("UNPIN", pin)) == word(rival("REPIN", pin, 1)) == "NOPERM"
    assert viewer("REPIN", pins[3], 9) == viewer("UNPIN", pins[1]) == boss("UNPIN", pins[2]) == "OK"
    assert len(boss("PINS")) == 2

    assert word(rival("PUT", "rival/1", "v", "TOKEN", "order-1")) is None
    version = app("INSERT", "app/new", "v", "TOKEN", "order-1")
    assert (word(version), app("INSERT", "app/new", "v", "TOKEN", "order-1")) == (None, version)


def test_a_bad_file_keeps_the_old_users_and_stops_a_start(node, log_in):
    file = node.options["users_file"]
    file.write_text('[app]\nrole = "write"\npasswords = [app-2]\n')
    hang_up(node)
    assert "keeps its old --users-file" in node.log()
    assert "line 3 is not TOML" in node.log()
    assert "app-" not in node.log()
    assert log_in("app")("GET", "app/1") == b"ours"
    done = run(
        "serve", "--store=x", "--name=x", "--cache-disk=0", "--users-file", file, check=False
    )
    assert (done.returncode, "line 3 is not TOML" in done.stderr) == (2, True)


def test_passwords_and_the_peers_secret_change_with_no_failed_request(start, tmp_path):
    secret = tmp_path / "secret"
    secret.write_text("first")
    cluster = start(2, peer_secret_file=secret, lease="30s")
    nodes, passwords, outcomes = cluster.nodes[:], ["app-1"], []
    over = threading.Event()

    def work():
        kept = nodes[1].client(username="app", password="app-1", single_connection_client=True)
        while not over.is_set():
            fresh = redis.Redis("127.0.0.1", nodes[0].port, username="app", password=passwords[-1])
            try:
                outcomes.extend([kept.incr("app/n"), fresh.incr("app/n")])
            except redis.RedisError as error:
                outcomes.append(error)
            fresh.connection_pool.disconnect()

    def after_some_work():
        done = len(outcomes)
        wait_until(lambda: len(outcomes) > done + 4)

    worker = threading.Thread(target=work)
    worker.start()
    try:
        secret.write_text("second")
        change(nodes, app={"passwords": ["app-1", "app-2"]})
        passwords.append("app-2")
        after_some_work()
        change(nodes, app={"passwords": ["app-2"]})
        after_some_work()
    finally:
        over.set()
        worker.join()
    assert outcomes == list(range(1, len(outcomes) + 1))
    with pytest.raises(redis.RedisError, match="invalid username-password"):
        nodes[0].client(username="app", password="app-1").ping()
    assert cluster.add_node().call("GET", "app/n") == b"%d" % len(outcomes)


def test_a_password_changes_one_node_at_a_time(start_cluster, tmp_path, connect):
    file = tmp_path / "password"
    file.write_text("old")
    cluster = start_cluster(0, password_file=file, client_options={"password": "old"})
    # With nohup, as an operator may start it.
    leader = cluster.add_node(prefix=["env", "--ignore-signal=HUP"])
    before = connect(leader)
    before("AUTH", "old")
    file.write_text("new\r\n")
    hang_up(leader)
    assert (word(connect(leader)("AUTH", "old")), before("PING")) == ("WRONGPASS", "PONG")
    assert connect(leader)("AUTH", "new") == "OK"
    (tmp_path / "stale").write_text("old")
    assert cluster.add_node(password_file=tmp_path / "stale").call("SET", "k", "v")
    file.unlink()
    hang_up(leader)
    assert "keeps its old --password-file" in leader.log()
    assert connect(leader)("AUTH", "new") == "OK"


def test_the_password_gets_no_link_to_nodes_that_have_a_peer_secret(start_cluster, tmp_path):
    for name in ("password", "secret"):
        (tmp_path / name).write_text(name)
    options = {"password_file": tmp_path / "password", "client_options": {"password": "password"}}
    cluster = start_cluster(0, **options)
    leader = cluster.add_node(peer_secret_file=tmp_path / "secret")
    stranger = cluster.add_node(wait=False, never_lead=True)
    wait_until(lambda: leader.info()["varve_peer_links_failed"] > 3, "its links to be refused")
    assert len(leader.call("NODES")) == 1
    stranger.kill()


def test_the_status_page_needs_a_user_with_no_prefixes(start):
    node = start(2).nodes[0]
    node.call("PIN", "LATEST", 600)
    for path in ("/", "/status.json"):
        logins = (None, ("viewer", "app-1"), ("rival", "rival-1"), ("viewer", "viewer-1"))
        assert [fetch(node.url + path, login=each)[0] for each in logins] == [401, 401, 403, 200]

    def sees_both_nodes():
        report = json.loads(fetch(node.url + "/status.json", login=("boss", "boss-1"))[1])
        return report["healthy"] and len(report["nodes"]) == 2 and len(report["pins"]) == 1

    wait_until(sees_both_nodes)
    for path in ("/metrics", "/livez", "/readyz"):
        wait_until(lambda path=path: fetch(node.url + path)[0] == 200, path)


def test_the_python_client_and_the_tools_take_a_user(node, tmp_path):
    with varve.connect(node.address, user="app", password="app-1") as db:
        db.put("app/2", "v")
        with db.snapshot() as snapshot:
            assert [row.key for row in snapshot.scan(prefix="app/")] == [b"app/1", b"app/2"]
        with pytest.raises(varve.NoPermissionError, match="outside the prefixes"):
            db.put("hidden/1", "v")
    with pytest.raises(varve.WrongPasswordError):
        varve.connect(node.address, user="viewer", password="app-1")

    def tool(user, *arguments, **options):
        (tmp_path / user).write_text(f"{user}-1")
        login = ["--node", node.address, "--user", user, "--password-file", tmp_path / user]
        return run(*arguments, *login, **options)

    tool("app", "import", input='{"key": "app/3", "value": "v"}\n')
    assert tool("app", "export", "--prefix", "app/", "-").stdout.count("\n") == 3
    refused = tool("app", "export", "-", check=False)
    assert (refused.returncode, "/" in refused.stdout, "NOPERM" in refused.stderr) == (1, 0, 1)
    tool("viewer", "backup", "--to", tmp_path / "backup")
    wait_until(lambda: tool("viewer", "status", check=False).returncode == 0)


def test_a_user_has_only_its_own_cursors_and_a_waiting_feed_loses_a_withdrawn_prefix(node, log_in):
    app, viewer = log_in("app"), log_in("viewer")
    assert (
        app("CURSOR", "SET", "app/c", "LATEST")
        == viewer("CURSOR", "SET", "c:viewer", "LATEST")
        == "OK"
    )
    assert [name for name, _ in app("CURSOR", "LIST")] == [b"app/c"]
    app.send(frame("CHANGES", node.call("NOW"), "PREFIX", "shared/", "BLOCK", 0))
    wait_until(lambda: node.info()["blocked_clients"] == 1, "the feed to wait")
    change([node], app={"prefixes": ["app/"]})
    node.call("SET", "shared/1", "secret")
    assert word(app.read()) == "NOPERM"


def test_scans_and_the_status_page_outlast_a_change_of_the_peers_secret(start, tmp_path):
    cluster = start(0)
    for name in ("first", "second"):
        (tmp_path / name).write_text("old")
        cluster.add_node(peer_secret_file=tmp_path / name)
    nodes = cluster.nodes
    wait_until(lambda: all(len(node.call("NODES")) == 2 for node in nodes))
    nodes[0].call("MSET", "a", "", "b", "")

    def is_healthy(node):
        return json.loads(fetch(node.url + "/status.json", login=("boss", "boss-1"))[1])["healthy"]

    for changed in nodes * 2:
        changed.options["peer_secret_file"].write_text("new")
        hang_up(changed)
        for giver, taker in (nodes, nodes[::-1]):
            cursor, _ = giver.client().scan(0, count=1)
            assert taker.client().scan(cursor) == (0, [b"b"])
            wait_until(lambda taker=taker: is_healthy(taker), "a healthy status page")
