"""What a backup deletes, and what becomes of it if it cannot."""

import os

from backup.test_backup_races import (  # noqa: F401
    BACKUPS,
    back_up_directly,
    folder,
    held,
    proxy,
    serve,
)
from harness import varve


def test_an_overtaken_backup_deletes_what_it_wrote(serve, proxy, folder):  # noqa: F811
    node = serve()
    back_up_directly(proxy, node)
    node.call("PUT", "key", os.urandom(100_000))
    with held(proxy, "PUT", "/blobs/", "backup", "--node", node.address, "--to", BACKUPS) as slow:
        back_up_directly(proxy, node)
        blobs = list((folder / "blobs").rglob("xl.meta"))
    assert "finished first" in slow.output
    assert list((folder / "blobs").rglob("xl.meta")) == blobs
    varve("verify", "--store", BACKUPS)
