"""A network namespace for each host, routed through the recorder's own.

Cuts apply to forwarded packets, so the clients, which run in the router, reach every host.
"""

import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from rig.namespaces import inside, route_between
from rig.ports import PEER_OFFSET, PORT

from audit.record import LATECOMER

STORE = "store"
SPARE = "spare"
PEER_PORT = PORT + PEER_OFFSET


class Network:
    def __init__(self, nodes: list[str]) -> None:
        names = [STORE, SPARE, *nodes, LATECOMER]
        self.addresses = {name: f"10.214.{number}.2" for number, name in enumerate(names)}
        self._rules: list[str] = []
        self._lock = threading.Lock()
        route_between(self.addresses)

    @contextmanager
    def cut(self, host: str, others: list[str], way: str) -> Iterator[None]:
        """Loses the packets going `in`, `out` or `both` ways, or answers them with a `reset`."""
        near = self.addresses[host]
        far = "{" + ",".join(self.addresses[other] for other in others) + "}"
        verdict = "meta l4proto tcp reject with tcp reset" if way == "reset" else "drop"
        pairs = {"in": [(far, near)], "out": [(near, far)]}.get(way, [(far, near), (near, far)])
        rules = [f"ip saddr {source} ip daddr {target} {verdict}" for source, target in pairs]
        self._change(rules, [])
        yield
        self._change([], rules)

    @contextmanager
    def narrow(self, host: str, way: str, megabits: int) -> Iterator[None]:
        """Limits its traffic with peers, going `in` or `both` ways. Clients and the store pass."""
        ends = [([], f"to-{host}"), (inside(host), "eth0")][: 2 if way == "both" else 1]
        for enter, device in ends:
            peers = f"filter add dev {device} parent 1: protocol ip u32 match ip"
            script = f"""qdisc add dev {device} root handle 1: htb
                class add dev {device} parent 1: classid 1:1 htb rate 1gbit burst 1m quantum 60000
                qdisc add dev {device} parent 1:1 tbf rate {megabits}mbit burst 64k latency 100ms
                {peers} sport {PEER_PORT} 0xffff flowid 1:1
                {peers} dport {PEER_PORT} 0xffff flowid 1:1"""
            subprocess.run([*enter, "tc", "-batch", "-"], input=script, text=True, check=True)
        yield
        for enter, device in ends:
            subprocess.run([*enter, "tc", "qdisc", "del", "dev", device, "root"], check=True)

    def _change(self, added: list[str], removed: list[str]) -> None:
        with self._lock:
            self._rules += added
            for rule in removed:
                self._rules.remove(rule)
            chain = "\n".join(["type filter hook forward priority 0", *self._rules])
            script = f"flush ruleset\ntable ip audit {{\nchain cuts {{\n{chain}\n}}\n}}\n"
            subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
