"""An earlier release left no marks, so only MinIO's account of its drives can show that the last
records may be hidden."""

import json
import re
import time
import uuid

import pytest
from harness import wait_until
from minio_server import BUCKET
from release_data import Release, rows_at, split_off_last_slots, upload

NO_SIGN = pytest.mark.xfail(raises=AssertionError, reason="it looks just like a shorter log")


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0"])
@pytest.mark.parametrize(
    "account", ["late", "read errors", "refused", pytest.param("no sign", marks=NO_SIGN)]
)
def test_an_upgrade_loses_no_hidden_record(proxy, start_cluster, tmp_path, version, account):
    whole = Release(version, tmp_path) / "cut-short"
    early, late = split_off_last_slots(whole, tmp_path)
    prefix, missed, asked_at = f"{BUCKET}/{uuid.uuid4().hex}", [], []
    hidden = {f"/{prefix}/{path.relative_to(late)}" for path in late.glob("log/*/*")}

    def intercept(_, path):
        if path in hidden:
            missed.append(path)
        if not path.endswith("/storageinfo"):
            return None
        if missed and account == "refused":
            return 403, b""
        if missed:
            asked_at.append(time.monotonic())
        away = account == "late" and asked_at and asked_at[-1] > asked_at[0] + 2
        drive = {"state": "offline" if away else "ok"}
        if account == "read errors":
            drive["metrics"] = {"totalErrorsAvailability": len(missed)}
        return 200, json.dumps({"Disks": [drive, {"state": "ok"}, {"state": "ok"}]}).encode()

    upload(early, prefix, proxy.direct)
    proxy.intercept = intercept
    node = start_cluster(0, store=f"s3://{prefix}").add_node(wait=False)
    wait_until(lambda: re.search("can hide what|leads epoch", node.log()))
    upload(late, prefix, proxy.direct)
    proxy.intercept = lambda *_: None
    expected = rows_at(start_cluster(1, store=whole).leader(), "LATEST")
    assert wait_until(lambda: rows_at(node, "LATEST")) == expected
