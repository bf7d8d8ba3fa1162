"""A network namespace for each node, on a bridge in the run's own namespace."""

import contextlib
from collections.abc import AsyncIterator

from .system import call

# The clients and MinIO.
HUB = "10.213.0.1"
STORE_PORT = 9000
_NAMESPACES = "/run"


def inside(node: str) -> list[str]:
    """Put before a command, runs it in the node's namespace."""
    return ["nsenter", f"--net={_NAMESPACES}/netns/{node}"]


async def create(count: int) -> list[str]:
    """Returns the nodes' addresses. The namespaces vanish with the run's private mounts."""
    nodes = [f"10.213.0.{11 + index}" for index in range(count)]
    await call("mount", "--no-mtab", "-t", "tmpfs", "tmpfs", _NAMESPACES)
    hub = ["link set lo up", "link add hub up type bridge", f"address add {HUB}/24 dev hub"]
    # A bridge otherwise takes its address from a port, and changes it as ports are added.
    hub.append("link set hub address 02:00:00:00:00:01")
    for index, node in enumerate(nodes):
        hub.append(f"netns add {node}")
        hub.append(f"link add port{index} up master hub type veth peer name eth0 netns {node}")
    await call("ip", "-batch", "-", stdin="\n".join(hub))
    for node in nodes:
        own = f"link set lo up\nlink set eth0 up\naddress add {node}/24 dev eth0"
        await call(*inside(node), "ip", "-batch", "-", stdin=own)
    return nodes


@contextlib.asynccontextmanager
async def dropping(node: str, hook: str, match: str) -> AsyncIterator[None]:
    """Drops the matching packets on the node's "input" or "output" hook."""
    rule = (
        f"table ip {hook} {{ chain cut {{ type filter hook {hook} priority 0; {match} drop; }}; }}"
    )
    await call(*inside(node), "nft", "-f", "-", stdin=rule)
    yield
    await call(*inside(node), "nft", "delete", "table", "ip", hook)


def peers(nodes: list[str], hook: str) -> str:
    return f"ip {'saddr' if hook == 'input' else 'daddr'} {{ {', '.join(nodes)} }}"
