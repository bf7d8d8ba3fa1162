"""Narrow links for the hosts of `namespaces.route_between`, and counts of what they carry."""

import json
import subprocess
from collections.abc import Mapping

DIRECTIONS = ("sent", "received")


def _run(*command: str, script: str = "") -> str:
    return subprocess.run(
        command, input=script, text=True, check=True, stdout=subprocess.PIPE
    ).stdout


def narrow(host: str, mb_per_s: float, queue_kib: int) -> None:
    """Limits each direction. What the host sends queues at the router, on the device
    `from-<host>`: in its own host, the kernel would slow its sockets before a queue grew deep."""
    _run("ip", "link", "add", f"from-{host}", "up", "mtu", "65535", "type", "ifb")
    shape = f"root tbf rate {mb_per_s}mbps burst 128k limit {queue_kib}k"
    lines = [
        f"qdisc add dev to-{host} {shape}",
        f"qdisc add dev from-{host} {shape}",
        f"qdisc add dev to-{host} ingress",
        f"filter add dev to-{host} ingress u32 match u32 0 0"
        f" action mirred egress redirect dev from-{host}",
    ]
    _run("tc", "-batch", "-", script="\n".join(lines))


def start_counting(hosts: Mapping[str, str], ports: Mapping[str, int]) -> None:
    """Counts each host's TCP bytes, headers included, by the named port at either end."""
    lines = ["add table ip links"]
    for direction, hook, end in zip(
        DIRECTIONS, ("prerouting", "postrouting"), ("saddr", "daddr"), strict=True
    ):
        lines.append(f"add chain ip links {direction} {{ type filter hook {hook} priority 0; }}")
        for host, address in hosts.items():
            for kind, port in ports.items():
                counter = f"{host}.{direction}.{kind}"
                lines.append(f"add counter ip links {counter}")
                lines += [
                    f"add rule ip links {direction} ip {end} {address} tcp {side} {port}"
                    f" counter name {counter}"
                    for side in ("sport", "dport")
                ]
    _run("nft", "-f", "-", script="\n".join(lines))


def counted_bytes() -> dict[str, int]:
    """By "<host>.<direction>.<port's name>"."""
    listed = json.loads(_run("nft", "--json", "list", "counters"))["nftables"]
    return {
        each["counter"]["name"]: each["counter"]["bytes"] for each in listed if "counter" in each
    }
