"""A store with so many blobs that its checkpoints are chains of deltas."""

from backups import back_up
from harness import varve


def test_a_chain_of_deltas_is_restarted_from_backed_up_and_verified(start_cluster, tmp_path):
    store, backups, restored = (tmp_path / name for name in ("store", "backups", "restored"))
    varve("init", "--store", store, "--checkpoint-interval=1h")
    cluster = start_cluster(nodes=1, store=str(store))
    node = cluster.nodes[0]

    def write_and_checkpoint(keys):
        client = node.client()
        for key in keys:  # One at a time, so that each gets a blob of its own.
            client.set(f"document/{key}", f"{key} of {keys}".ljust(5000))
        cluster.checkpoint()

    write_and_checkpoint(range(2000))
    write_and_checkpoint(range(10))
    digest = node.digest()
    node.restart()
    assert node.digest() == digest
    write_and_checkpoint(range(5))
    write_and_checkpoint(range(5, 10))
    back_up(node, backups)
    node.stop()

    varve("restore", "--from", backups, "--store", restored)
    assert "2,000 large values" in varve("verify", "--store", restored).stdout
    assert "2,020 large values" in varve("verify", "--store", store).stdout
    *_, before, last = sorted(store.glob("deltas/*"))
    assert last.stat().st_size < 2000
    before.unlink()
    result = varve("verify", "--store", store, check=False)
    assert result.returncode == 1
    assert f"deltas/{before.name}" in result.stdout
