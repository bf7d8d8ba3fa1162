"""An option means what was typed, in a script with an unset variable and in a TOML file too."""

import os

import pytest
from harness import varve

ROW = '{"key":"a","value":"1"}\n'


def refusal(directory, *arguments, variables=None):
    """What a command says that exits with 2, and makes nothing in `directory`."""
    before = set(directory.iterdir())
    environment = os.environ | (variables or {})
    done = varve(*arguments, check=False, timeout=20, cwd=directory, env=environment, input="")
    assert (done.returncode, set(directory.iterdir())) == (2, before), done.stderr
    return done.stderr


def test_an_empty_prefix_is_no_prefix(shared_cluster):
    node = shared_cluster.leader()
    # The variable keeps a command that misses its --node away from the default port.
    environment = os.environ | {"VARVE_NODE": node.address}
    varve("import", "--prefix=", f"--node={node.address}", input=ROW, env=environment)
    assert node.call("GET", "a") == b"1"
    assert '"key":"a"' in varve("export", "--prefix=", "--quiet", env=environment).stdout


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        (["init", "--store=", "--if-needed"], "--store: it is empty"),
        (["init", "--store", "--if-needed"], "--store: it has no value"),
        (["init", "--store=store", "--config", ""], "--config: it is empty"),
        (["restore", "--from=a", "--store=b", "--at", ""], "--at: it is empty"),
        (["init", "--store=store", "--if-needed="], "--if-needed: it is empty"),
    ],
)
def test_any_other_missing_value_is_refused(tmp_path, arguments, complaint):
    assert complaint in refusal(tmp_path, *arguments)


def test_a_number_is_decimal(shared_cluster, tmp_path):
    node = shared_cluster.leader()
    node.client().mset({f"ten/{number}": "" for number in range(20)})
    scan = ["scan", f"--node={node.address}", "--prefix=ten/"]
    assert varve(*scan, "--limit=010").stdout.count("\n") == 10
    for number in ("-1", "", "9" * 30):
        assert "--expect" in refusal(tmp_path, "status", scan[1], "--expect", number)


def test_a_cache_far_larger_than_the_machine_is_refused(tmp_path):
    varve("init", "--store=store", cwd=tmp_path)
    serve = ["serve", "--store=store", "--name=a", "--cache-disk=0", "--listen=127.0.0.1:0"]
    assert "--cache-memory" in refusal(tmp_path, *serve, "--cache-memory=1000000TiB")


def test_a_value_that_only_starts_with_a_dash_is_taken(shared_cluster):
    node = shared_cluster.leader()
    varve("import", f"--node={node.address}", "--prefix", "--dashes=", input=ROW)
    varve("import", f"--node={node.address}", "--prefix=--quiet", input=ROW)
    assert node.call("MGET", "--dashes=a", "--quieta") == [b"1", b"1"]


@pytest.mark.parametrize("through", ["arguments", "variables", "file"])
def test_an_empty_certificate_does_not_turn_tls_off(tmp_path, free_port, through):
    serve = ["serve", "--store=no", "--name=a", "--cache-disk=0", f"--listen=127.0.0.1:{free_port}"]
    (tmp_path / "file").write_text('tls-cert = ""\ntls-key = "key.pem"\n')
    more = {"arguments": ["--tls-cert", "", "--tls-key=key.pem"], "file": ["--config=file"]}
    variables = {"VARVE_TLS_CERT": "", "VARVE_TLS_KEY": ""} if through == "variables" else {}
    said = refusal(tmp_path, *serve, *more.get(through, []), variables=variables)
    assert "it is empty" in said


@pytest.mark.parametrize(
    ("text", "meant"),
    [('"disk#2" # Why', "disk#2"), (r'"caf\u00e9"', "café"), ("'a\\b'", "a\\b"), ('"""x"""', "x")],
)
def test_a_string_in_the_file_is_read_as_toml(tmp_path, text, meant):
    (tmp_path / "file").write_bytes(f"\ufeffstore = {text}\r\nwait = true\r\n".encode())
    varve("init", "--config=file", cwd=tmp_path)
    assert {path.name for path in tmp_path.iterdir()} == {"file", meant}


def test_the_file_may_hold_arrays_numbers_and_dates(shared_cluster, tmp_path):
    node = shared_cluster.leader()
    node.client().mset({"n/1": "1", "n/2": "2"})
    file = tmp_path / "file"
    settings = f'node = ["{node.address}", "{node.address}"]\nprefix = "n/"\nlimit = 0x1\n'
    file.write_text(settings + "reverse = true\nkeys-only = false\n")
    assert varve("scan", "--config", file).stdout == "n/2\t2\n"
    file.write_text(settings + "at = 2001-01-05T09:30:00Z\n")
    assert "TOOOLD" in varve("scan", "--config", file, check=False).stderr


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ('lease = "1s"\nstore = "store"\nlease = "2s"\n', "line 3"),
        ('store = "store\n', "line 1"),
        ("store = “store”\n", "line 1"),
        ('store = "store"\n[init]\nlease = "1s"\n', "no section 'init'"),
        ('store = "store"\nif-needed = ""\n', "if-needed: it is empty"),
        ('store = "store"\nif-needed = []\n', "if-needed: it is empty"),
    ],
)
def test_a_file_that_is_not_plain_toml_is_refused(tmp_path, text, complaint):
    (tmp_path / "file").write_text(text)
    assert complaint in refusal(tmp_path, "init", "--config=file")
