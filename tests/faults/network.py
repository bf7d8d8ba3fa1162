"""A network namespace for each node, on a bridge in the run's own namespace."""

import contextlib
from collections.abc import AsyncIterator

from rig.namespaces import bridge, inside

from .system import call

# The address of the run's own namespace, where the clients and MinIO are.
HUB = "10.213.0.1"
STORE_PORT = 9000


def create(count: int) -> list[str]:
    """Returns the nodes' addresses."""
    nodes = [f"10.213.0.{11 + index}" for index in range(count)]
    bridge(HUB, nodes)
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
    """For `dropping`: matches the packets from these nodes, or to them."""
    return f"ip {'saddr' if hook == 'input' else 'daddr'} {{ {', '.join(nodes)} }}"
