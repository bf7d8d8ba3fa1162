"""One whole recording. It must run in namespaces of its own, as audit.main arranges."""

import multiprocessing
import sys
import time
from dataclasses import replace
from functools import partial
from pathlib import Path
from signal import SIGKILL

from audit.features import names
from audit.features.recorder.copies import Archivist, Cloner
from audit.features.recorder.erasers import Purger, Reverter
from audit.features.recorder.readers import Feed, Finder, IndexKeeper, PinnedFinder, scan, search
from audit.features.recorder.writers import DOCUMENT_KEYS, Adder, DocumentWriter, Landlord, Meddler
from audit.record import DIRECTOR, Journal, load_settings
from audit.recorder.client import Client, World
from audit.recorder.cluster import Cluster
from audit.recorder.faults import Faults
from audit.recorder.flood import Flood
from audit.recorder.operator import Operator
from audit.recorder.scenes import Director, Scene
from audit.recorder.session import guarded, spawn, work
from audit.recorder.wire import PASSWORD

WORKERS = 3
USERS = f"""[{names.TENANT}]
role = "write"
passwords = ["{PASSWORD}"]
prefixes = ["{names.TENANTS}"]
[{names.REVERTER}]
role = "write"
passwords = ["{PASSWORD}"]
[{names.ARCHIVIST}]
role = "read"
passwords = ["{PASSWORD}"]
"""


class FeatureDirector(Director):
    """Leaves out the floods and the wrong clocks, and adds a failover with no store."""

    def _round(self, storms: int) -> list[Scene]:
        scenes = [self.kill_all, self.restart_in_turn, self.spoil_caches, self.step_down]
        scenes += [self.kill_leader, self.pause_leader, self.take_store_from_leader, self.freeze]
        scenes += [self.isolate_leader, self.kill_leader_in_an_outage, *[self.storm] * storms]
        return self._rng.sample(scenes, len(scenes))

    def kill_leader_in_an_outage(self) -> None:
        leader = self._operator.leader()[0]
        with self._faults.outage():
            time.sleep(2)
            with self._faults.down([leader], SIGKILL):
                time.sleep(0.5)


def share(number: int, world: World) -> list[Client]:
    return [
        *(DocumentWriter(world, f"documents{n}") for n in range(9)),
        *(Adder(world, f"adder{n}") for n in range(9)),
        *(Meddler(world, f"meddler{n}") for n in range(2)),
        *(Finder(world, f"finder{n}") for n in range(9)),
        PinnedFinder(world, "pinned"),
        IndexKeeper(world, "indexes"),
        Landlord(world, "landlord"),
    ][number::WORKERS]


def load_documents(world: World) -> None:
    loader = DocumentWriter(world, "loader")
    for first in range(0, DOCUMENT_KEYS, 500):
        keys = [f"{names.DOCUMENTS}{number:04}" for number in range(first, first + 500)]
        loader.commit([["PUT", key, loader.document()] for key in keys])
    loader.insist("INDEX", "CREATE", names.LASTING_INDEX, "PREFIX", names.DOCUMENTS, "ON", "n")


def read_what_survives(cluster: Cluster, operator: Operator, feed: Feed) -> None:
    with Faults(cluster, operator.rng).down(list(cluster.nodes), SIGKILL, "empty"):
        pass
    operator.await_recovery()
    ts = operator.pin_latest()[1]
    feed.drain()
    scan(operator, ts, "PREFIX", names.ALL, "WITHEXPIRES")
    for _ in range(50):
        search(operator, ts)
    cluster.journal.event("final", ts=ts, indexes=operator.insist("INDEX", "LIST"))


def record(folder: Path, journal: Journal) -> None:
    (folder / "users").write_text(USERS)
    settings = load_settings(folder)
    options = [*settings.serve_options, f"--users-file={folder / 'users'}"]
    cluster = Cluster(replace(settings, serve_options=options), folder, journal)
    world = World(settings, cluster.hosts, journal, multiprocessing.Event())

    # Processes are forked before any thread exists.
    go = multiprocessing.Event()
    casts = [(world, folder, f"worker{n}", partial(share, n), go.wait) for n in range(WORKERS)]
    workers = [multiprocessing.Process(target=work, args=cast, daemon=True) for cast in casts]
    for worker in workers:
        worker.start()

    journal.event("wall", offset=max(time.time() - time.monotonic() for _ in range(100)))
    cluster.init()
    for node in cluster.nodes.values():
        node.start()
    operator, feed = Operator(world, cluster), Feed(world)
    load_documents(world)
    operator.await_recovery()
    go.set()
    archivist, cloner, purger = (kind(world, cluster) for kind in (Archivist, Cloner, Purger))
    clients = [feed, archivist, cloner, purger, Reverter(world, cluster)]
    threads = [spawn(journal, client.run) for client in clients]
    try:
        FeatureDirector(world, cluster, operator, Flood()).play()
    finally:
        world.stop.set()
        for worker in workers:
            worker.join()
        # The feed's cursor must not hold the horizon while the purger waits for that.
        for thread in threads:
            while thread.is_alive():
                thread.join(0.2)
                if not threads[0].is_alive():
                    feed.step()

    archivist.finish()
    Adder(world, "last").step()
    archivist.stop()
    purger.look_again()
    read_what_survives(cluster, operator, feed)
    journal.event("finished")


if __name__ == "__main__":
    session_folder = Path(sys.argv[1])
    session_journal = Journal(session_folder, DIRECTOR)
    guarded(session_journal, partial(record, session_folder, session_journal))
