"""`varve export` never spoils an earlier file, and never lets part of the rows pass for all."""

import array
import fcntl
import os
import pty
import re
import resource
import select
import socket
import stat
import subprocess
import termios
import time

import pytest
from harness import PATIENCE, varve, wait_until
from rig.nodes import BINARY
from rig.processes import pause

ROWS = 30_000
EARLIER = '{"key":"earlier","value":"1"}\n'


@pytest.fixture(scope="module")
def source(shared_cluster):
    """The option that names a node, in a cluster with more rows than a pipe holds."""
    option = f"--node={shared_cluster.leader().address}"
    rows = "".join(f'{{"key":"row/{n:07}","value":"{"v" * 100}"}}\n' for n in range(ROWS))
    varve("import", option, input=rows)
    return option


@pytest.fixture
def file(tmp_path):
    path = tmp_path / "rows.jsonl"
    path.write_text(EARLIER)
    return path


def lines_in(path):
    return path.read_text().count("\n")


def test_a_second_export_to_one_file_is_refused(source, file):
    partial = file.with_name("rows.jsonl.partial")
    with socket.create_server(("127.0.0.1", 0)) as silent:
        silent.settimeout(PATIENCE)
        command = [BINARY, "export", f"--node=127.0.0.1:{silent.getsockname()[1]}", file]
        with subprocess.Popen(command) as first, silent.accept()[0]:
            pause(first)
            second = varve("export", source, file, check=False)
            first.kill()
    assert (second.returncode, file.read_text()) == (1, EARLIER)
    assert "another export" in second.stderr
    # What the killed one left is no obstacle.
    varve("export", source, file)
    assert (lines_in(file), partial.exists()) == (ROWS, False)


def test_a_link_stands_for_its_target(source, file, tmp_path):
    (tmp_path / "links").mkdir()
    link = tmp_path / "links" / "latest.jsonl"
    link.symlink_to("../rows.jsonl")
    assert varve("export", source, link, "--at=1", check=False).returncode == 1
    assert file.read_text() == EARLIER
    varve("export", source, link)
    assert (link.is_symlink(), lines_in(file)) == (True, ROWS)
    file.unlink()
    varve("export", source, link)
    assert (link.is_symlink(), lines_in(file)) == (True, ROWS)


@pytest.mark.parametrize("name", ["/dev/stdout", "/dev/fd/1"])
def test_standard_output_by_name_is_appended_to(source, file, name):
    with file.open("a") as output:
        subprocess.run([BINARY, "export", source, name], stdout=output, check=True)
    assert file.read_text().startswith(EARLIER)
    assert lines_in(file) == 1 + ROWS


@pytest.mark.parametrize("mode", [0o600, 0o400, 0o644])
def test_the_new_file_has_the_earlier_ones_mode(source, file, mode):
    file.chmod(mode)
    varve("export", source, file, umask=0o022)
    assert stat.S_IMODE(file.stat().st_mode) == mode


def test_import_refuses_the_output_of_an_export_that_failed_at_once(source):
    failed = varve("export", source, "--at=1", check=False)
    done = varve("import", source, input=failed.stdout, check=False)
    assert (failed.returncode, done.returncode) == (1, 2)
    assert "did not finish" in done.stderr


def test_import_refuses_the_output_of_an_export_that_failed_part_way(start_cluster, new_store):
    node = start_cluster(1).nodes[0]
    for first in range(0, 100_000, 10_000):
        node.client().mset({f"{key:06}": "v" * 100 for key in range(first, first + 10_000)})
    command = [BINARY, "export", f"--node={node.address}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as export:
        first = export.stdout.readline()
        node.change_store(new_store())
        varve("init", "--store", node.options["store"])
        node.restart()
        output = first + export.stdout.read()
    done = varve("import", f"--node={node.address}", input=output, check=False)
    assert (export.returncode != 0, done.returncode) == (True, 2)
    assert "did not finish" in done.stderr


def test_import_refuses_the_output_of_an_export_that_was_killed_in_a_write(start_cluster):
    node = start_cluster(1).nodes[0]
    node.client().mset({f"{key:06}": "v" * 73 for key in range(10_000)})
    option = f"--node={node.address}"
    # A full pipe takes whole pages, so one that is filled with such lines ends with a whole line.
    assert len(varve("scan", option, "--json", "--limit=1").stdout) == 128
    with subprocess.Popen([BINARY, "export", option], stdout=subprocess.PIPE, text=True) as export:
        unread = array.array("i", [0])
        wait_until(
            lambda: fcntl.ioctl(export.stdout, termios.FIONREAD, unread) or unread[0] > 62_000,
            "the pipe to fill",
        )
        export.kill()
        export.wait()
        output = export.stdout.read()
    done = varve("import", option, input=output, check=False)
    assert done.returncode == 2
    assert "did not finish" in done.stderr


@pytest.mark.parametrize("mode", ["wb", "ab"])
@pytest.mark.parametrize("earlier", [b"", b"\n"], ids=["after-newline", "before-newline"])
@pytest.mark.parametrize("limit", [8192, 512])
def test_import_refuses_a_redirected_export_that_was_cut_at_a_block(
    start_cluster, tmp_path, mode, earlier, limit
):
    node = start_cluster(1).nodes[0]
    node.client().mset({f"{key:06}": "v" * 73 for key in range(1000)})  # Lines of 128 bytes.
    option = f"--node={node.address}"

    def export(name, **options):
        with (tmp_path / name).open(mode, buffering=0) as output:
            output.write(earlier)
            subprocess.run([BINARY, "export", option], stdout=output, check=False, **options)
        return (tmp_path / name).read_text()

    # The limit cuts a write where a kill or a full disk can.
    cut = export("cut", preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (limit, -1)))
    assert len(cut) == limit
    whole = export("whole")
    assert whole.startswith(cut)  # So one who follows the file as it grows reads only rows.
    piped = varve("export", option).stdout
    assert len(piped) == 128 * 1000 + 3  # The marks of the first row and the last.
    assert re.sub("(?m)^{ +", "{", whole) == earlier.decode() + piped
    assert varve("import", option, input=cut, check=False).returncode == 2


def test_a_paused_terminal_holds_up_no_row(source):
    screen, terminal = pty.openpty()
    termios.tcflow(terminal, termios.TCOOFF)
    command = ["timeout", str(PATIENCE), BINARY, "export", source]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=terminal) as export:
        export.stdout.readline()
        time.sleep(0.2)  # By then a line of progress is due.
        lines = [export.stdout.readline() for _ in range(ROWS - 1)]
        termios.tcflow(terminal, termios.TCOON)
    os.close(terminal)
    os.close(screen)
    assert (lines[-1].endswith(b"}\n"), export.returncode) == (True, 0)


def test_a_full_pipe_is_waited_for_though_it_is_non_blocking(source):
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    command = [BINARY, "export", source, "--prefix=row/"]
    with subprocess.Popen(command, stdout=writer) as export, os.fdopen(reader, "rb") as output:
        wait_until(lambda: not select.select([], [writer], [], 0)[1], "the pipe to fill")
        os.close(writer)
        lines = output.read().count(b"}\n")
    assert (lines, export.returncode) == (ROWS, 0)


@pytest.mark.parametrize("lines", [0, 1, 10])
def test_import_refuses_an_export_that_was_cut_between_rows(source, lines):
    cut = "".join(varve("export", source).stdout.splitlines(keepends=True)[:lines])
    assert varve("import", source, input=cut, check=False).returncode == 2
    varve("import", "--partial", source, input=cut)


def test_import_refuses_the_empty_file_of_a_killed_export(source, tmp_path):
    rows = tmp_path / "rows"
    rows.touch()
    with rows.open() as stdin:
        refusals = [
            varve("import", source, rows, check=False),
            varve("import", source, stdin=stdin, check=False),
        ]
    assert [(done.returncode, "--partial" in done.stderr) for done in refusals] == [(2, True)] * 2
    varve("export", source, "--prefix=no such key", rows)
    assert varve("import", source, "--partial", rows).stdout == "Imported 0 rows.\n"


def test_exports_may_be_joined_and_reordered_but_each_needs_its_end(source):
    first, second, *_, last = varve("export", source).stdout.splitlines(keepends=True)
    varve("import", source, input=last + second + first + first + last)
    cut = varve("import", source, input=first + first + last, check=False)
    assert (cut.returncode, "--partial" in cut.stderr) == (2, True)
