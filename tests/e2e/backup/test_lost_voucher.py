"""The store refuses a backup's voucher."""

from backup.test_absent_drives import report_a_drive_away, restore
from backup.test_backup_races import BACKUPS, folder, proxy, serve  # noqa: F401
from backups import back_up, timestamps
from harness import varve
from s3_proxy import failure

# ruff: noqa: F811


def refuse_vouchers(proxy, folder, count):
    """Gives the list of those refused. A name that has come before is being erased."""
    known, refused = {path.name for path in folder.glob("deltas/*")}, []

    def intercept(method, path):
        name = path.rpartition("/")[2]
        if method != "PUT" or "/deltas/" not in path or name in known or len(refused) == count:
            return None
        known.add(name)
        refused.append(name)
        return failure(503, "SlowDown")

    proxy.intercept = intercept
    return refused


def test_one_refusal_does_not_leave_a_backup_without(serve, proxy, folder, tmp_path):
    node = serve()
    back_up(node, BACKUPS)
    node.call("PUT", "key", "value")
    refused = refuse_vouchers(proxy, folder, 1)
    back_up(node, BACKUPS)
    assert (len(refused), len(timestamps(BACKUPS))) == (1, 2)
    varve("verify", "--store", BACKUPS)
    report_a_drive_away(proxy)
    assert restore("--store", tmp_path / "restored").returncode == 0
    assert serve(tmp_path / "restored").call("GET", "key") == b"value"


def test_a_backup_warns_if_it_gets_none(serve, proxy, folder):
    node = serve()
    back_up(node, BACKUPS)
    refuse_vouchers(proxy, folder, 100)
    assert "nothing vouches" in back_up(node, BACKUPS).stderr
    assert len(timestamps(BACKUPS)) == 2
