"""The client that sets scenes up, and waits for the cluster to come back from them."""

import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from rig.ports import HTTP_OFFSET, PORT
from rig.processes import http_status, wait_for

from audit import keys
from audit.record import BACKLOG, error_word
from audit.recorder.client import PATIENT, Client, World
from audit.recorder.cluster import Cluster
from audit.recorder.readers import some_keys, true_date
from audit.recorder.wire import Argument, Command, Connection


def _leave(connection: Connection | None, commands: Sequence[Command]) -> None:
    """Returns once they are sent. Another thread records the replies."""
    if connection:
        connection.send(commands)
        threading.Thread(target=connection.collect).start()


class Operator(Client):
    patiences = (PATIENT,)

    def __init__(self, world: World, cluster: Cluster) -> None:
        super().__init__(world, "operator")
        self._nodes = cluster.nodes
        self._unwatched: list[Connection] = []

    def ask(self, *command: Argument) -> Any:
        self.move()
        return super().ask(*command)

    def ask_node(self, node: str, *command: Argument) -> Any:
        """Uses a new connection, so threads may call it at once."""
        if not (connection := self.connect(node)):
            return {"error": "CLOSED"}
        reply = connection.ask(*command)
        connection.close()
        return reply

    def greet(self, node: str) -> Connection | None:
        """A connection that the node has accepted."""
        if connection := self.connect(node):
            connection.ask("PING")
        return connection

    def leave_writes(self, connection: Connection | None) -> None:
        _leave(connection, [["PUT", key, self.value()] for key in keys.HOT[:3]])

    def leave_reads(self, node: str) -> None:
        """A pipeline of reads that need the leader or the store."""
        reads = [["GETAT", "LATEST", *some_keys(self)[:6]] for _ in range(BACKLOG)]
        _leave(self.connect(node), reads)

    def leave_scan(self, connection: Connection | None, ts: int) -> None:
        """One page, which needs a part of every run of tables."""
        first = keys.row(self.rng.randrange(keys.ROWS))
        _leave(connection, [["RANGE", ts, "PREFIX", "row/", "FROM", first, "LIMIT", 200]])

    def fail_watches(self, node: str) -> None:
        """Sends WATCHes to a node that must refuse them. `finish_transactions` carries on."""
        for _ in range(2):
            if connection := self.connect(node):
                if error_word(connection.ask("WATCH", keys.HOT[1])):
                    self._unwatched.append(connection)
                else:
                    connection.close()

    def finish_transactions(self) -> None:
        """As clients do that ignore the error, or that send the WATCH again."""
        while self._unwatched:
            connection = self._unwatched.pop()
            again: list[Command] = [["WATCH", keys.SCRATCH]] * (len(self._unwatched) % 2)
            connection.pipeline([*again, ["MULTI"], ["SET", keys.HOT[1], self.value()], ["EXEC"]])
            connection.close()

    def write_twice(self, connection: Connection, elsewhere: list[str]) -> None:
        """Leaves a write with a stopped node, gives up on it, and commits it at another."""
        put: Command = ["PUT", self.rng.choice(keys.HOT), self.value(), "TOKEN", self.unique()]
        connection.send([put])
        wait_for(lambda: not error_word(self.ask_node(self.leader(elsewhere)[0], *put)), 30)

    def await_write(self, node: str) -> None:
        wait_for(lambda: not error_word(self.ask_node(node, "PUT", keys.HOT[0], self.value())), 30)

    def read_dates(self, node: str, since: float) -> None:
        """Asks for a true date in each quarter of a second since then."""
        for quarters in range(int((time.monotonic() - since) * 4)):
            self.ask_node(node, "GETAT", true_date(quarters / 4), *keys.HOT[:3])

    def await_dates(self, node: str) -> None:
        """Waits until it serves the present date."""

        def served() -> bool:
            return not error_word(self.ask_node(node, "GETAT", true_date(0), keys.HOT[0]))

        since = time.monotonic()
        wait_for(served, 10)
        self.world.journal.event("dates-served", since=since)

    def read_fresh(self, node: str, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            for when in ("LATEST", "RECENT"):
                self.ask_node(node, "GETAT", when, self.rng.choice(keys.HOT))
            time.sleep(0.01)

    def info_of(self, node: str) -> dict[str, Any]:
        reply = self.ask_node(node, "INFO", "varve")
        return {} if error_word(reply) else dict(reply)

    def leader(self, among: Sequence[str] = ()) -> tuple[str, int]:
        """The leader's name and epoch."""
        claims: list[tuple[int, str]] = []

        def claimed() -> bool:
            infos = map(self.info_of, among or self.world.hosts)
            claims.extend((i["epoch"], i["name"]) for i in infos if i.get("role") == "leader")
            return bool(claims)

        if not wait_for(claimed):
            raise TimeoutError("no node leads")
        return max(claims)[::-1]

    def leads_after(self, epoch: int, nodes: list[str]) -> bool:
        infos = map(self.info_of, nodes)
        return any(info.get("role") == "leader" and info["epoch"] > epoch for info in infos)

    def step_down(self, epoch: int, heir: str | None) -> None:
        since = time.monotonic()
        if self.ask("STEPDOWN", *filter(None, [heir])) == "OK":
            infos = [self.info_of(node) for node in ([heir] if heir else self.world.hosts)]
            self.world.journal.event("stepdown", since=since, epoch=epoch, heir=heir, infos=infos)

    def step_down_again(self) -> None:
        """Asks the leader for a successor as soon as it leads."""
        since = time.monotonic()
        replies = [self.ask("STEPDOWN") for _ in range(3)]
        self.world.journal.event("stepdowns", since=since, replies=replies)

    def checkpoint_until(self, nodes: list[str], done: Callable[[], bool]) -> None:
        deadline = time.monotonic() + 60
        while not done():
            if time.monotonic() > deadline:
                raise TimeoutError("checkpoints did not add or delete the root that was due")
            if error_word(self.ask_node(self.rng.choice(nodes), "CHECKPOINT")):
                time.sleep(self.pause)

    def count_shed_writes(self) -> None:
        for node in self.world.hosts:
            self.ask_node(node, "INFO", "varve", "counters")

    def probe_liveness(self, node: str) -> None:
        since = time.monotonic()
        status = self.probe(node, "/livez")
        self.world.journal.event("livez", node=node, since=since, status=status)

    def probe(self, node: str, path: str) -> int | None:
        return http_status(self.world.hosts[node], PORT + HTTP_OFFSET, path)

    def probe_roles(self) -> None:
        """Asks each node for /readyz/follower, between two INFOs."""
        for node in self.world.hosts:
            since, before = time.monotonic(), self.info_of(node)
            status = self.probe(node, "/readyz/follower")
            infos = [before, self.info_of(node)]
            self.world.journal.event("role", node=node, since=since, status=status, infos=infos)

    def await_ready(self, node: str) -> None:
        if not wait_for(lambda: self.probe(node, "/readyz") == 200):
            raise TimeoutError(f"{node} did not become ready")

    def await_refusal(self, node: str) -> None:
        """On a busy machine this keeps a fault up until its effect has been seen."""
        wait_for(lambda: error_word(self.ask_node(node, "NOW")) == "LAGGING", 10)
        self.ask_node(node, "GETAT", "RECENT", keys.HOT[0])

    def await_recovery(self) -> None:
        """Waits until each node has committed a write and served a LATEST read."""

        def serves(node: str) -> bool:
            self._nodes[node].revive()
            put = self.ask_node(node, "PUT", keys.HOT[0], self.value())
            return not error_word(put) and not error_word(self.ask_node(node, "NOW"))

        since, nodes = time.monotonic(), list(self.world.hosts)
        with ThreadPoolExecutor(len(nodes)) as pool:
            served = list(pool.map(lambda node: wait_for(lambda: serves(node)), nodes))
        stuck = [node for node, well in zip(nodes, served, strict=True) if not well]
        self.world.journal.event("recovery", since=since, stuck=stuck)
        if stuck:
            raise TimeoutError(f"{stuck} did not recover")
