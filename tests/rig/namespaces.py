"""Hosts on one machine: a network namespace for each, joined to the caller's own.

The caller must be in private network and mount namespaces, so that the hosts vanish with it.
"""

import subprocess
from collections.abc import Iterable, Mapping
from pathlib import Path

# Put before a command, this gives it its own users, mounts, network and process ids. So it needs
# no privilege, reaches only the hosts that it makes, and leaves no process behind.
ISOLATED = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]


def inside(host: str) -> list[str]:
    """Put before a command, this runs it on that host."""
    return ["nsenter", f"--net=/run/netns/{host}"]


def route_between(addresses: Mapping[str, str], mtu: int = 1500) -> None:
    """Makes each named host, with the caller as its router over the device `to-<name>`.

    Each address is x.y.z.2, in a /24 of its own. The router is x.y.z.1.
    """
    _make_hosts(addresses)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for host, address in addresses.items():
        router = address.removesuffix("2") + "1"
        _ip(
            f"link add to-{host} up mtu {mtu} type veth peer name eth0 mtu {mtu} netns {host}",
            f"address add {router}/24 dev to-{host}",
        )
        _bring_up(host, address, f"route add default via {router}")


def bridge(hub: str, addresses: list[str]) -> None:
    """Makes a host named after each address, in one /24 with the caller, who is at `hub`."""
    _make_hosts(addresses)
    _ip("link set lo up", "link add hub up type bridge", f"address add {hub}/24 dev hub")
    # A bridge otherwise takes its MAC address from a port, and changes it as ports are added.
    _ip("link set hub address 02:00:00:00:00:01")
    for index, host in enumerate(addresses):
        _ip(f"link add port{index} up master hub type veth peer name eth0 netns {host}")
        _bring_up(host, host)


def _make_hosts(hosts: Iterable[str]) -> None:
    # `ip` keeps the names under /run, which must not be the machine's own.
    subprocess.run(["mount", "--no-mtab", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    _ip(*(f"netns add {host}" for host in hosts))


def _bring_up(host: str, address: str, *more: str) -> None:
    _ip("link set lo up", "link set eth0 up", f"address add {address}/24 dev eth0", *more, on=host)


def _ip(*lines: str, on: str = "") -> None:
    command = [*(inside(on) if on else []), "ip", "-batch", "-"]
    subprocess.run(command, input="\n".join(lines), text=True, check=True)
