"""The subcommands of `varve`, on few rows, on many and on large ones."""

import base64
import os
import shutil
import signal
import subprocess
from collections.abc import Iterable
from pathlib import Path

from rig.nodes import BINARY
from scale.cluster import Node

from .data import Rows, pieces
from .postgres import Postgres
from .rig import Rig, check
from .timing import Case, Cases, Timing


def few_rows(rig: Rig) -> Cases:
    """Every subcommand on 100 rows, beside the start of the program."""
    rows = rig.data.rows("order", 100)
    nothing = run_tool(rig, "varve --version", ["--version"])
    yield from _round_trip(rig, rows, "100 rows", nothing, nothing, nothing)
    yield Case(run_tool(rig, "status", rig.tool("status", expect=3)), nothing)
    yield Case(run_tool(rig, "init", ["init", f"--store={rig.directory / 'new'}"]), nothing)
    for name in ("up", "up again"):
        with rig.stopwatch(name) as starting:
            command = [str(BINARY), "up", f"--dir={rig.directory / 'up'}", "--port=0"]
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            assert process.stdout
            greeting = process.stdout.readline()
        with rig.stopwatch(f"Ctrl-C of {name}") as stopping:
            process.send_signal(signal.SIGINT)
            process.communicate()
        check(name, (greeting.endswith(b"is up.\n"), process.returncode), (True, 0))
        yield from (Case(starting, nothing), Case(stopping, nothing))


def many_rows(rig: Rig) -> Cases:
    """Import, export, backup, restore, verify and start-up on a million rows."""
    rows = rig.data.rows("order", rig.size(1_000_000))
    text = b"".join(b"%b\t%b\n" % row for row in rows.items())
    path = rig.directory / "rows.tsv"
    disk = copy_in = copy_out = _write_and_sync(rig, path, text)
    if rig.setup.postgres:
        postgres = Postgres(rig, rig.setup.postgres)
        copy_in, copy_out = postgres.copy_in(path), postgres.copy_out(path)
    label = f"{len(rows)} rows"
    yield from _round_trip(rig, rows, label, copy_in, copy_out, disk)

    for options in (["--reverse"], ["--keys-only"]):
        with path.open("wb") as output, rig.stopwatch(f"scan {options[0]}, {label}") as timing:
            subprocess.run([BINARY, *rig.tool("scan", "-q", *options)], stdout=output, check=True)
        lines = [b"%b\t%b" % row for row in rows.items()] if "--reverse" in options else list(rows)
        check(
            timing.name,
            path.read_bytes().splitlines(),
            sorted(lines, reverse="--reverse" in options),
        )
        yield Case(timing, copy_out)

    cells = (b"%b,%b,%b\n" % (key, *value.split(b'"')[3::4]) for key, value in rows.items())
    path.write_bytes(b"id,total,note\n" + b"".join(cells))
    yield Case(run_tool(rig, f"import CSV, {label}", rig.tool("import", path, key="id")), copy_in)
    _export(rig, label, rows)


def large_rows(rig: Rig) -> Cases:
    """The same on 5,000 binary values of 75 KB."""
    rows = {key: rig.data.randbytes(75_000) for key in rig.data.keys("scan", rig.size(5000))}
    disk = _write_and_sync(rig, rig.directory / "bare", b"".join(rows.values()))
    yield from _round_trip(rig, rows, f"{len(rows)} large rows", disk, disk, disk)


def run_tool(rig: Rig, name: str, arguments: Iterable[str]) -> Timing:
    with rig.stopwatch(name) as timing:
        done = subprocess.run([BINARY, *arguments], capture_output=True, check=False)
    check(f"{name}, which said {done.stderr!r}", done.returncode, 0)
    return timing


def _write_and_sync(rig: Rig, path: Path, data: bytes) -> Timing:
    with rig.stopwatch("writing and syncing its bytes") as timing, path.open("wb") as file:
        file.write(data)
        os.fsync(file.fileno())
    return timing


def _json_line(key: bytes, value: bytes) -> bytes:
    if b"\0" in value:
        return b'{"key":"%b","value_base64":"%b"}\n' % (key, base64.b64encode(value))
    return b'{"key":"%b","value":"%b"}\n' % (key, value.replace(b'"', b'\\"'))


def check_export(name: str, path: Path, rows: Rows) -> None:
    """Deletes the file too."""
    with path.open("rb") as lines:
        for line, key in zip(lines, sorted(rows), strict=True):
            check(name, line.rpartition(b',"version":')[0] + b"}\n", _json_line(key, rows[key]))
    path.unlink()


def _export(rig: Rig, label: str, rows: Rows) -> Timing:
    path = rig.directory / "out.jsonl"
    timing = run_tool(rig, f"export, {label}", rig.tool("export", path))
    check_export(timing.name, path, rows)
    return timing


def _round_trip(rig: Rig, rows: Rows, label: str, in_: Timing, out: Timing, disk: Timing) -> Cases:
    """Changes `rows` as it changes the cluster's. The last three arguments are yardsticks."""
    path, backups = rig.directory / "in.jsonl", rig.directory / "backups"
    _write_and_sync(rig, path, b"".join(_json_line(*row) for row in rows.items()))
    yield Case(run_tool(rig, f"import, {label}", rig.tool("import", path)), in_)
    path.unlink()
    with rig.stopwatch(f"CHECKPOINT after it, {label}") as timing:
        rig.checkpoint()
    yield Case(timing, disk)
    yield Case(_export(rig, label, rows), out)

    backup = rig.tool("backup", to=backups)
    first = run_tool(rig, f"backup, {label}", backup)
    yield Case(first, disk)
    for percent in (1, 30):
        keys = rig.data.sample(list(rows), 2 + len(rows) * percent // 100)
        changed = {key: rows[other] for key, other in zip(keys[1::2], keys[::2], strict=False)}
        deleted = keys[::2]
        rig.load(changed, per_commit=100)
        rows.update(changed)
        rig.varve.pipeline(["DEL", *part] for part in pieces(deleted, 1000))
        for key in deleted:
            del rows[key]
        yield Case(run_tool(rig, f"backup, {percent}% changed, {label}", backup), first)
    yield Case(run_tool(rig, f"verify, {label}", ["verify", f"--store={backups}"]), disk)
    yield from _restore(rig, label, backups, disk)


def _restore(rig: Rig, label: str, backups: Path, disk: Timing) -> Cases:
    home = rig.directory / "restored"
    command = ["restore", f"--from={backups}", f"--store={home / 'store'}"]
    yield Case(run_tool(rig, f"restore, {label}", command), disk)
    digest = rig.varve("DIGEST", "LATEST")[1:]
    for name, directory in (("the restored store", home), ("joining", rig.directory)):
        node = Node(directory, "another", {"cache-disk": 0, "never-lead": directory != home})
        rig.cleanup.callback(node.kill)
        with rig.stopwatch(f"serve, {name}, {label}") as timing:
            node.start()
        check(timing.name, node.call("DIGEST", "LATEST")[1:], digest)
        node.kill()
        yield Case(timing, disk)
    shutil.rmtree(home)
    shutil.rmtree(backups)
