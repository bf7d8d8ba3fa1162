"""One whole recording. It must run in namespaces of its own, as audit.main arranges."""

import multiprocessing
import sys
import threading
import time
import traceback
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from audit.record import ASIDE, CONSUMER, DIRECTOR, LESSEE, UNREAD, Journal, load_settings
from audit.recorder import examples, finale, stalls
from audit.recorder.client import PATIENT, Client, World
from audit.recorder.cluster import Cluster
from audit.recorder.consumers import Consumer
from audit.recorder.flood import Flood
from audit.recorder.leases import Lessee
from audit.recorder.operator import Operator
from audit.recorder.pipelines import Dawdler, Pipeliner
from audit.recorder.readers import Crowd, Reader, Scanner
from audit.recorder.scenes import Director
from audit.recorder.stretches import Landmarks, QueueKeeper, Sprinter, Surveyor, Ticker
from audit.recorder.tools import ToolUser
from audit.recorder.watchers import Administrator, Historian, Sentry
from audit.recorder.writers import DocumentWriter, PlainWriter, TimedWriter, Writer, load_rows

WORKERS = 6


def guarded(journal: Journal, task: Callable[[], object]) -> None:
    """A failure of the recorder goes into the record, where it fails the audit."""
    try:
        task()
    except Exception:
        journal.event("failure", trace=traceback.format_exc())


def spawn(journal: Journal, task: Callable[[], object]) -> threading.Thread:
    thread = threading.Thread(target=guarded, args=(journal, task), daemon=True)
    thread.start()
    return thread


def cast(world: World) -> list[Client]:
    longest_scan = min(90, max(12, world.settings.seconds / 4))
    return [
        *(Writer(world, f"w{number}") for number in range(16)),
        *(PlainWriter(world, f"p{number}", number) for number in range(8)),
        *(DocumentWriter(world, f"d{number}") for number in range(2)),
        *(Reader(world, f"r{number}") for number in range(24)),
        *(Crowd(world, f"c{number}") for number in range(18)),
        Scanner(world, "long-scan", longest_scan, pinned=True),
        Scanner(world, "short-scan", 3, pinned=True),
        Scanner(world, "unpinned-scan", 5, pinned=False),
        Administrator(world, "administrator"),
        *(Sentry(world, node, duty) for node in world.hosts for duty in Sentry.DUTIES),
        *(TimedWriter(world, f"t{number}", "MAXTS") for number in range(2)),
        TimedWriter(world, "t2", "NOTAFTER"),
    ]


def share(number: int, world: World) -> list[Client]:
    return cast(world)[number::WORKERS]


def specialists(flood: Flood, world: World) -> list[Client]:
    """They have a process of their own, so that their long requests delay no other client."""
    landmarks = Landmarks()
    return [
        *(Pipeliner(world, f"pipeliner{number}", flood) for number in range(2)),
        Dawdler(world, UNREAD, flood),
        *(Lessee(world, f"{LESSEE}{number}", flood) for number in range(3)),
        Sprinter(world, "sprinter", flood),
        *(Consumer(world, f"{CONSUMER}{number}", flood) for number in range(2)),
        QueueKeeper(world, "queue-keeper", flood, landmarks),
        Ticker(world, "ticker", flood, landmarks),
        *(Surveyor(world, node, flood, landmarks) for node in world.hosts),
    ]


def work(
    world: World,
    folder: Path,
    name: str,
    hire: Callable[[World], list[Client]],
    go: Callable[[], object],
) -> None:
    journal = Journal(folder, name)
    spawn(journal, partial(stalls.watch_interpreter, journal))
    go()
    clients = hire(replace(world, journal=journal))
    for thread in [spawn(journal, client.run) for client in clients]:
        thread.join()


def watch_machine(folder: Path, data: Path) -> None:
    journal = Journal(folder, "machine")
    spawn(journal, partial(stalls.watch_disk, journal, data))
    stalls.watch_run_queues(journal)


def watch_idle_horizon(world: World, operator: Operator, started: float) -> None:
    """Samples the horizon before any pin or fault has held it back."""
    settings = world.settings
    settled = started + settings.retention + 2 * settings.checkpoint_interval
    time.sleep(max(0, settled - time.monotonic()))
    leader = operator.leader()[0]
    for _ in range(12):
        world.journal.event("idle", info=operator.info_of(leader))
        time.sleep(settings.checkpoint_interval / 10)


def name_false_heirs(cluster: Cluster, operator: Operator, aside: Client) -> None:
    """Asks for the handovers that must not happen."""
    since = time.monotonic()
    leader, epoch = operator.leader()
    for name in ["nobody", *(name for name in cluster.nodes if name not in cluster.electable)]:
        examples.expect(aside, "heirs", "ERR", "STEPDOWN", name)
    examples.expect(aside, "heirs", examples.ACCEPTED, "STEPDOWN", leader)
    cluster.journal.event("false-heirs", since=since, epochs=[epoch, operator.leader()[1]])


def record(folder: Path, journal: Journal) -> None:
    settings = load_settings(folder)
    cluster = Cluster(settings, folder, journal)
    world = World(settings, cluster.hosts, journal, multiprocessing.Event())

    # Processes are forked before any thread exists.
    go = multiprocessing.Event()
    fork = partial(multiprocessing.Process, daemon=True)
    flood = Flood()
    casts = [(f"worker{n}", partial(share, n)) for n in range(WORKERS)]
    casts += [("specialists", partial(specialists, flood))]
    workers = [
        fork(target=work, args=(world, folder, name, hire, go.wait))
        for name, hire in [*casts, ("flood", flood.cast)]
    ]
    for process in [*workers, fork(target=watch_machine, args=(folder, cluster.data))]:
        process.start()
    spawn(journal, partial(stalls.watch_interpreter, journal))

    # A pause between the two readings could only lower it.
    journal.event("wall", offset=max(time.time() - time.monotonic() for _ in range(100)))
    cluster.init()
    for node in cluster.nodes.values():
        node.start()
    operator = Operator(world, cluster)
    load_rows(operator)
    started = time.monotonic()
    aside = Client(world, f"examples-{ASIDE}")
    aside.patiences = (4 * PATIENT,)
    examples.try_limits(aside)
    examples.try_bad_watches(aside)
    watch_idle_horizon(world, operator, started)
    name_false_heirs(cluster, operator, aside)
    brief_pin = aside.insist("PIN", "LATEST", 1)[0]

    historian, tools = Historian(world), ToolUser(world, cluster)
    operator.await_recovery()
    go.set()
    threads = [spawn(journal, historian.run), spawn(journal, tools.run)]
    try:
        Director(world, cluster, operator, flood).play()
    finally:
        world.stop.set()
        for worker in workers:
            worker.join()
        for thread in threads:
            thread.join()

    examples.expect(aside, "expiry", "NOPIN", "REPIN", brief_pin, 1)
    examples.expect(aside, "expiry", examples.ACCEPTED, "UNPIN", brief_pin)
    for use in (tools.export, tools.load, tools.backup):
        use()
    final_ts = finale.read_what_survives(cluster, operator, historian)
    finale.restore_backup(world, cluster, tools)
    finale.read_damaged_store(world, cluster, operator, final_ts)
    journal.event("finished")


if __name__ == "__main__":
    session_folder = Path(sys.argv[1])
    session_journal = Journal(session_folder, DIRECTOR)
    guarded(session_journal, partial(record, session_folder, session_journal))
