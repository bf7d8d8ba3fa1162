"""The command line of tests/audit/run."""

import argparse
import gc
import json
import random
import shlex
import shutil
import subprocess
import sys
import tempfile
from dataclasses import asdict
from pathlib import Path

from rig.namespaces import ISOLATED

from audit import record
from audit.checker import report
from audit.features.checker import report as feature_report

TESTS = Path(__file__).resolve().parents[1]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description="Record a cluster under faults, and judge the record against each promise."
    )
    add = parser.add_argument
    add("--binary", type=Path, default=TESTS.parent / "build/varve", help="default: build/varve")
    add("--store", choices=["directory", "minio"], default="directory")
    add("--minio", default="minio", help="the MinIO server's path (default: found on PATH)")
    add("--nodes", type=int, default=7, help="1 to 200 (default: 7)")
    add("--seconds", type=float, default=45, help="of faults, and at least one of each kind")
    add("--seed", type=int, default=random.randrange(10**6), help="default: a random one")
    add("--serve", default="", metavar="OPTIONS", help="more options for each `varve serve`")
    add("--deputies", type=int, default=0, metavar="N", help="the cluster's deputies")
    add("--durability", choices=["store", "deputies"], default="store", help="as for `varve init`")
    add("--freeze", type=float, default=record.Settings.freeze, help="seconds that a freeze lasts")
    add("--fill", action="store_true", help="keep the directory in memory, and fill it up")
    add("--features", action="store_true", help="audit indexes, clones, reverts and such instead")
    add("--keep", type=Path, metavar="DIR", help="record in this new directory, and keep it")
    add("--check", type=Path, metavar="DIR", help="only judge the record in this directory")
    options = parser.parse_args()
    if options.check:
        return options
    if not 1 <= options.nodes <= 200:
        parser.error("--nodes must be from 1 to 200")
    if not options.binary.is_file():
        parser.error(f"there is no {options.binary}")
    if options.store == "minio" and not shutil.which(options.minio):
        parser.error(f"there is no {options.minio}: give its path with --minio")
    if options.fill and options.store != "directory":
        parser.error("--fill needs a directory")
    if options.keep and options.keep.exists():
        parser.error(f"{options.keep} exists")
    return options


def make_record(options: argparse.Namespace, folder: Path) -> None:
    settings = record.Settings(
        binary=str(options.binary.resolve()),
        minio=str(Path(shutil.which(options.minio) or "").resolve())
        if options.store == "minio"
        else None,
        nodes=options.nodes,
        seconds=options.seconds,
        seed=options.seed,
        serve_options=shlex.split(options.serve),
        deputies=options.deputies,
        durability=options.durability,
        freeze=options.freeze,
        fill=options.fill,
        features=options.features,
    )
    (folder / record.SETTINGS).write_text(json.dumps(asdict(settings)))
    print(
        f"Recording {options.nodes} nodes on {options.store}, seed {options.seed}, in {folder}",
        flush=True,
    )
    session = "audit.features.recorder.session" if options.features else "audit.recorder.session"
    subprocess.run([*ISOLATED, sys.executable, "-m", session, folder], cwd=TESTS)


def judge(folder: Path) -> bool:
    loaded = record.load(folder)
    return (feature_report if loaded.settings.features else report).judge(loaded)


def main() -> int:
    options = parse_options()
    # The checker makes millions of objects, and keeps nearly all.
    gc.disable()
    if options.check:
        return 0 if judge(options.check) else 1
    folder = (options.keep or Path(tempfile.mkdtemp(prefix="varve-audit-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    make_record(options, folder)
    passed = judge(folder)
    if not passed:
        print(f"The record, the logs and the store are in {folder}")
    elif options.keep:
        shutil.rmtree(folder / "data")
    else:
        shutil.rmtree(folder)
    return 0 if passed else 1
