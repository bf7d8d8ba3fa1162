#!/usr/bin/python3
"""Measures the bare network: run `listen` on some hosts, and `measure` or `offer` on others."""

import argparse
import random
import select
import socket
import statistics
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

ROUND_TRIPS = 500
SEND_SECONDS = 3
# The sizes of a read of the main job, and of its reply. Only the mark is answered.
MARK = b"?"
REQUEST = bytes(49) + MARK
REPLY = bytes(649) + MARK
CHUNK = bytes(1 << 20)
RECEIVE_BYTES = 1 << 16


def without_delay(link: socket.socket) -> socket.socket:
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def listen(host: str, port: int) -> None:
    server = socket.create_server((host, port), backlog=socket.SOMAXCONN)
    poller = select.epoll()
    poller.register(server, select.EPOLLIN)
    links: dict[int, socket.socket] = {}
    while True:
        for number, _ in poller.poll():
            if number == server.fileno():
                link = without_delay(server.accept()[0])
                links[link.fileno()] = link
                poller.register(link, select.EPOLLIN)
                continue
            with suppress(ConnectionError):
                if data := links[number].recv(RECEIVE_BYTES):
                    links[number].sendall(REPLY * data.count(MARK))
                    continue
            links.pop(number).close()


def round_trip_ms(link: socket.socket) -> float:
    start = time.monotonic()
    link.sendall(REQUEST)
    link.recv(len(REPLY), socket.MSG_WAITALL)
    return (time.monotonic() - start) * 1000


def send_mb_per_s(link: socket.socket) -> float:
    start, sent = time.monotonic(), 0
    while time.monotonic() < start + SEND_SECONDS:
        link.sendall(CHUNK)
        sent += len(CHUNK)
    round_trip_ms(link)  # Everything before the request has arrived.
    return sent / 1e6 / (time.monotonic() - start)


def percentiles(waits: list[float]) -> str:
    cuts = statistics.quantiles(waits, n=1000)
    return f"p50 {cuts[499]:.2f} ms, p99 {cuts[989]:.2f} ms, p99.9 {cuts[998]:.2f} ms"


def measure(hosts: list[str], port: int) -> None:
    links = [without_delay(socket.create_connection((host, port))) for host in hosts]
    for host, link in zip(hosts, links, strict=True):
        waits = [round_trip_ms(link) for _ in range(ROUND_TRIPS)]
        print(f"round trip to {host}: {percentiles(waits)}")
    print(f"sending to {hosts[0]}: {send_mb_per_s(links[0]):.0f} MB/s")
    with ThreadPoolExecutor(len(links)) as pool:
        print(f"sending to all at once: {sum(pool.map(send_mb_per_s, links)):.0f} MB/s in all")


def offer(hosts: list[str], port: int, connections: int, rate: int, seconds: int) -> None:
    """An open loop, as the benchmark's is: a wait runs from when its request was due."""
    addresses = [(hosts[index % len(hosts)], port) for index in range(connections)]
    dialled = [without_delay(socket.create_connection(address)) for address in addresses]
    links = {link.fileno(): (link, deque[float]()) for link in dialled}
    choices = list(links.values())
    poller = select.epoll()
    for number in links:
        poller.register(number, select.EPOLLIN)
    waits: list[list[float]] = [[] for _ in range(seconds)]
    start, total, sent, answered = time.monotonic(), rate * seconds, 0, 0
    while answered < total:
        while sent < total and start + sent / rate <= time.monotonic():
            link, dues = random.choice(choices)
            link.sendall(REQUEST)
            dues.append(sent / rate)
            sent += 1
        for number, _ in poller.poll(0):
            link, dues = links[number]
            if not (data := link.recv(RECEIVE_BYTES)):
                raise ConnectionError("a listener has gone")
            for _ in range(data.count(MARK)):
                due = dues.popleft()
                waits[int(due)].append((time.monotonic() - start - due) * 1000)
                answered += 1
    by_second = [statistics.quantiles(second, n=100)[98] for second in waits]
    print(
        f"{percentiles([wait for second in waits for wait in second])}; p99 in the median second "
        f"{statistics.median(by_second):.2f} ms, and in the worst {max(by_second):.2f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=7399)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("listen").add_argument("host", help="this host's address")
    commands.add_parser("measure", help="idle round trips, and bulk sends").add_argument(
        "hosts", nargs="+"
    )
    load = commands.add_parser("offer", help="round trips at a steady rate")
    load.add_argument("hosts", nargs="+")
    load.add_argument("--rate", type=int, required=True, help="requests a second from this host")
    load.add_argument("--connections", type=int, default=128)
    load.add_argument("--seconds", type=int, default=30)
    options = parser.parse_args()
    if options.command == "listen":
        listen(options.host, options.port)
    elif options.command == "measure":
        measure(options.hosts, options.port)
    else:
        offer(options.hosts, options.port, options.connections, options.rate, options.seconds)


if __name__ == "__main__":
    main()
