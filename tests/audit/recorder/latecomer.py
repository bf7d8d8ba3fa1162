"""A further node, which starts while the store is down and leaves once it has served."""

import time
from dataclasses import replace
from signal import SIGTERM

from rig.ports import HTTP_OFFSET, PORT
from rig.processes import http_status, wait_for

from audit import keys
from audit.record import ASIDE, LATECOMER, error_word
from audit.recorder.client import Client, World
from audit.recorder.cluster import Cluster


class Latecomer:
    def __init__(self, world: World, cluster: Cluster) -> None:
        self._address = cluster.network.addresses[LATECOMER]
        self._node = cluster.make_node(LATECOMER, cluster.store.url, "--never-lead")
        self._journal = world.journal
        world = replace(world, hosts={LATECOMER: self._address})
        self._knocker = Client(world, f"early-{ASIDE}", home=LATECOMER)
        self._client = Client(world, LATECOMER, home=LATECOMER)

    def arrive(self) -> None:
        """Notes how it behaves with no store, once it has exited or has had a client for 3.5 s."""
        self._node.start()
        process = self._node.process
        wait_for(lambda: process.poll() is not None or self._probe("/livez"), 10)
        since = time.monotonic()
        ping = error_word(self._knocker.ask("PING"))
        waited = time.monotonic() - since
        probes = [self._probe("/livez"), self._probe("/readyz")]
        self._journal.event(
            "storeless", since=since, waited=waited, ping=ping, probes=probes, code=process.poll()
        )

    def join(self) -> None:
        """The store is back."""
        since = time.monotonic()
        self._node.revive()
        ready = wait_for(lambda: self._probe("/readyz") == 200)
        self._journal.event("recovery", since=since, stuck=[] if ready else [LATECOMER])
        self._client.info()
        self._client.ask("GETAT", "LATEST", *keys.HOT)
        self._client.move()
        self._node.stop(SIGTERM)

    def _probe(self, path: str) -> int | None:
        return http_status(self._address, PORT + HTTP_OFFSET, path)
