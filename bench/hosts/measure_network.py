#!/usr/bin/python3
"""Measures the bare network: run `listen` on some hosts, and `measure` on another."""

import argparse
import socket
import socketserver
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

ROUND_TRIPS = 500
SEND_SECONDS = 3
PING = b"?"
CHUNK = bytes(1 << 20)


class Sink(socketserver.BaseRequestHandler):
    """Discards what it gets, and answers each ping."""

    def handle(self) -> None:
        while data := self.request.recv(len(CHUNK)):
            if data.endswith(PING):
                self.request.sendall(PING)


def round_trip_ms(link: socket.socket) -> float:
    start = time.monotonic()
    link.sendall(PING)
    link.recv(1)
    return (time.monotonic() - start) * 1000


def send_mb_per_s(link: socket.socket) -> float:
    start, sent = time.monotonic(), 0
    while time.monotonic() < start + SEND_SECONDS:
        link.sendall(CHUNK)
        sent += len(CHUNK)
    round_trip_ms(link)  # Everything before the ping has arrived.
    return sent / 1e6 / (time.monotonic() - start)


def measure(hosts: list[str], port: int) -> None:
    links = [socket.create_connection((host, port)) for host in hosts]
    for host, link in zip(hosts, links, strict=True):
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        cuts = statistics.quantiles((round_trip_ms(link) for _ in range(ROUND_TRIPS)), n=100)
        print(f"round trip to {host}: p50 {cuts[49]:.2f} ms, p99 {cuts[98]:.2f} ms")
    print(f"sending to {hosts[0]}: {send_mb_per_s(links[0]):.0f} MB/s")
    with ThreadPoolExecutor(len(links)) as pool:
        print(f"sending to all at once: {sum(pool.map(send_mb_per_s, links)):.0f} MB/s in all")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=7399)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("listen").add_argument("host", help="this host's address")
    commands.add_parser("measure").add_argument("hosts", nargs="+")
    options = parser.parse_args()
    if options.command == "listen":
        socketserver.ThreadingTCPServer((options.host, options.port), Sink).serve_forever()
    else:
        measure(options.hosts, options.port)


if __name__ == "__main__":
    main()
