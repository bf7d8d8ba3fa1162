"""What follows the faults: the loss of everything but the store, and then damage to the store."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import islice
from signal import SIGKILL, SIGTERM
from subprocess import CompletedProcess

from rig.processes import wait_for

from audit import keys
from audit.record import ASIDE, error_word
from audit.recorder import examples
from audit.recorder.client import Client, World
from audit.recorder.cluster import Cluster
from audit.recorder.faults import Faults
from audit.recorder.network import SPARE
from audit.recorder.operator import Operator
from audit.recorder.readers import pages, some_keys
from audit.recorder.tools import ToolUser
from audit.recorder.watchers import Historian


def read_what_survives(cluster: Cluster, operator: Operator, historian: Historian) -> int:
    """Kills every node and empties its cache, and reads all the data. Gives the timestamp."""
    with Faults(cluster, operator.rng).down(list(cluster.nodes), SIGKILL, "empty"):
        pass
    operator.await_recovery()
    historian.step()
    ts = historian.pin_latest()[1]
    reader = Client(operator.world, "final")
    scan = pages(reader, ts, {"BEFORE": keys.SCRATCH}, ["LIMIT", 5000])
    errors = (reply for reply in scan if error_word(reply))
    if error := next(islice(errors, 100, None), None):
        raise TimeoutError(f"the last scan kept getting {error}")
    for node in cluster.nodes:
        operator.ask_node(node, "DIGEST", ts, "BEFORE", keys.SCRATCH)
    cluster.journal.event("final", ts=ts)
    return ts


def restore_backup(world: World, cluster: Cluster, tools: ToolUser) -> None:
    store = str(cluster.data / "restored")
    ts = tools.backed_up
    cluster.tool(
        "restore", "--from", tools.backups, "--at", ts, "--store", store
    ).check_returncode()
    node = cluster.make_node(SPARE, store)
    node.start()
    spare = replace(world, hosts={SPARE: cluster.network.addresses[SPARE]})
    client = Client(spare, f"restored-{ASIDE}", home=SPARE)
    digest = client.insist("DIGEST", "LATEST", "BEFORE", keys.LEASE)[1:]
    before = error_word(client.ask("GETAT", ts - 1, examples.KEY))
    written = client.insist("PUT", examples.KEY, "new")
    world.journal.event("restore", ts=ts, digest=digest, before=before, written=written)
    _take_over_backups(client, cluster, tools)
    node.stop(SIGTERM)


def _take_over_backups(restored: Client, cluster: Cluster, tools: ToolUser) -> None:
    def back_up(hosts: list[str], *options: str) -> CompletedProcess:
        return cluster.tool("backup", "--to", tools.backups, *cluster.reach(*hosts), *options)

    def files() -> set[str]:
        return {str(path) for path in tools.backups.rglob("*") if path.is_file()}

    spare, before = [restored.world.hosts[SPARE]], files()
    unasked = back_up(spare)
    outcome = [unasked.returncode, sorted(before ^ files())]
    examples.note(restored, "owners", "the restored cluster, without the option", [2, []], outcome)
    advice = re.search(r"--take-over \w+", unasked.stderr)
    code = back_up(spare, *(advice[0].split() if advice else [])).returncode
    examples.note(restored, "owners", "the restored cluster", 0, code)
    before = files()
    outcome = [back_up([]).returncode, sorted(before ^ files())]
    examples.note(restored, "owners", "the first cluster, and what it changed", [2, []], outcome)


def read_damaged_store(world: World, cluster: Cluster, operator: Operator, ts: int) -> None:
    operator.insist("CHECKPOINT")
    for node in cluster.nodes.values():
        node.stop(SIGKILL)
    verify = ("verify", "--store", cluster.store.url)
    examples.note(operator, "verify", "a sound store", 0, cluster.tool(*verify).returncode)
    world.journal.event("damage")
    cluster.store.damage(operator.rng)
    examples.note(operator, "verify", "a damaged store", 1, cluster.tool(*verify).returncode)

    node = cluster.nodes[cluster.electable[0]]
    node.change_cache("empty", operator.rng)
    node.start()
    reader = Client(world, "after-damage", home=node.name)
    wait_for(lambda: reader.info().get("applied_ts", 0) >= ts, 20)

    def read(document: str) -> None:
        client = Client(world, f"after-damage-{document}", home=node.name)
        deadline = time.monotonic() + 2
        client.ask("GETAT", ts, document)
        while time.monotonic() < deadline:
            client.ask("GETAT", ts, *some_keys(client))
            client.ask("RANGE", ts, "FROM", some_keys(client)[3], "BEFORE", "s", "LIMIT", 100)
            time.sleep(client.pause)

    with ThreadPoolExecutor(len(keys.DOCUMENTS)) as pool:
        list(pool.map(read, keys.DOCUMENTS))
    node.stop(SIGKILL)
