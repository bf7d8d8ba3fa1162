"""Each system's settings. All of them answer a write only once it is synced."""

import os
import shutil
import socket
import urllib.request
from typing import Any

import pymongo
import redis
from rig.blob_server import STORE, blob_server
from rig.ports import PEER_OFFSET

from cluster import BUILD, CORES_PER_NODE, HOST, NODES, Cluster, on_cores, wait_until

CACHE_GIB = 4


def flags(settings: dict[str, object]) -> list[str]:
    """Keeps the names as they are, since some peers want underscores."""
    return [f"--{name}={value}" for name, value in settings.items()]


def ask(port: int, *words: str) -> Any:
    with redis.Redis(HOST, port) as connection:
        return connection.execute_command(*words)


class Varve(Cluster):
    """Every setting is the default, and the store is a directory."""

    name = protocol = "varve"
    reads_the_past = writes_anywhere = True

    def start(self) -> None:
        self.start_on(self.directory / "store", [self.setup.varve])

    def start_on(self, store: object, program: list[object], durability: str = "store") -> None:
        self.run(*program, "init", *flags({"store": store, "durability": durability}))
        for node in NODES:
            settings: dict[str, object] = {
                "store": store,
                "name": f"node{node}",
                "listen": f"{HOST}:{self.ports[node]}",
                "cache-dir": self.home(node) / "cache",
            }
            if durability == "deputies":
                settings["log-dir"] = self.home(node) / "log"
            self.spawn(node, *program, "serve", *flags(settings))
        wait_until("the nodes", lambda: all(ask(port, "NOW") for port in self.ports))
        self.find_leader(lambda port: ask(port, "INFO")["varve_role"] == "leader")

    def settle(self) -> None:
        checkpoint = ask(self.ports[0], "CHECKPOINT")
        wait_until(
            "the pickup",
            lambda: all(ask(p, "INFO")["varve_checkpoint_id"] >= checkpoint for p in self.ports),
        )


class VarveFar(Varve):
    """The defaults on a stand-in for S3, which runs on the generator's cores."""

    name = "varve-far"
    durability = "store"

    def start(self) -> None:
        pinned = on_cores(self.setup.generator_cores())
        self.store = self.helpers.enter_context(blob_server(prefix=pinned))
        variables = [f"{name}={value}" for name, value in self.store.client_environment().items()]
        self.start_on(STORE, ["env", *variables, self.setup.varve], self.durability)

    def settle(self) -> None:
        """The load is not timed, so the store has no delay until it ends."""
        super().settle()
        self.store.set(delay_ms=25, tail=4)


class VarveDeputies(VarveFar):
    """Like the peers, it answers a write once the nodes' own disks have synced it."""

    name = "varve-deputies"
    durability = "deputies"

    def settle(self) -> None:
        super().settle()
        leader = self.ports[0]
        wait_until("the deputies", lambda: ask(leader, "INFO")["varve_commit_proof"] == "deputies")


class Ceiling(Cluster):
    name = "ceiling"
    protocol = "valkey"
    stores_rows = False

    def start(self) -> None:
        setup = self.setup
        for node, port in enumerate(self.ports):
            arguments = (port, CORES_PER_NODE, setup.rows, setup.seed, setup.value_bytes)
            self.spawn(node, BUILD / "bench/peers/peers_ceiling", *arguments)
        wait_until("the nodes", lambda: [socket.create_connection((HOST, p)) for p in self.ports])


class RedisLike(Cluster):
    def start_with(self, command: list[object], follow: str) -> None:
        for node, port in enumerate(self.ports):
            own = {"bind": HOST, "port": port, "dir": self.home(node), **self.settings(node)}
            if node > 0:
                own[follow] = f"{HOST} {self.ports[0]}"
            path = self.home(node) / "settings.conf"
            path.write_text("".join(f"{name} {value}\n" for name, value in own.items()))
            self.spawn(node, *command, path)
            wait_until("the leader", lambda: ask(self.ports[0], "PING"))
        wait_until(
            "the followers",
            lambda: all(ask(p, "INFO")["master_link_status"] == "up" for p in self.ports[1:]),
        )

    def settings(self, node: int) -> dict[str, object]:
        raise NotImplementedError


class Valkey(RedisLike):
    name = protocol = "valkey"
    conda_package = "valkey-server"

    def start(self) -> None:
        self.start_with([self.programs / "valkey-server"], "replicaof")

    def settings(self, node: int) -> dict[str, object]:
        return {
            "io-threads": CORES_PER_NODE,
            "appendonly": "yes",
            "appendfsync": "always",
            "auto-aof-rewrite-percentage": 0,
            "save": '""',
            "repl-diskless-sync-delay": 0,
            "client-output-buffer-limit": "replica 0 0 0",
        }


class Kvrocks(RedisLike):
    name = protocol = conda_package = "kvrocks"
    strands_writes = True  # 2.14 now and then never answers a WAIT.

    def start(self) -> None:
        self.start_with([self.programs / "kvrocks", "-c"], "slaveof")

    def settings(self, node: int) -> dict[str, object]:
        return {
            # A worker blocks while it syncs, so the leader needs many to fill a group commit.
            "workers": CORES_PER_NODE if node else 64,
            "rocksdb.write_options.sync": "yes",
            "replication-group-sync": "yes",
            "rocksdb.block_cache_size": CACHE_GIB * 1024,
            "rocksdb.block_cache_type": "hcc",
            "rocksdb.block_size": 4096,
            "rocksdb.compression": "no",
            "rocksdb.write_buffer_size": 256,
        }

    def settle(self) -> None:
        for port in self.ports:
            ask(port, "COMPACT")
        wait_until(
            "compaction", lambda: all(ask(p, "INFO")["is_compacting"] == "no" for p in self.ports)
        )


class PostgreSql(Cluster):
    name = protocol = conda_package = "postgresql"
    user = "nobody" if os.geteuid() == 0 else None  # It refuses to run as root.

    def start(self) -> None:
        if self.user:
            shutil.chown(self.directory, self.user)
        initdb = ["--username=bench", "--auth=trust", "--locale=C", "--no-data-checksums"]
        self.run(self.programs / "initdb", *initdb, "--no-sync", "--wal-segsize=64", "node0")
        self.serve(0)
        for node in NODES[1:]:
            copy = [f"--pgdata=node{node}", "--write-recovery-conf", "--checkpoint=fast"]
            self.run(self.programs / "pg_basebackup", *self.login(0), *copy, "--no-sync")
            self.serve(node)
        columns = "key text PRIMARY KEY, value bytea NOT NULL"
        self.sql(0, f"CREATE TABLE shipments ({columns}) WITH (fillfactor = 90)")

    def serve(self, node: int) -> None:
        settings: dict[str, object] = {
            "listen_addresses": HOST,
            "port": self.ports[node],
            "unix_socket_directories": "",
            "max_connections": 1200,
            "shared_buffers": f"{CACHE_GIB}GB",
            "wal_buffers": "64MB",
            "wal_keep_size": "4GB",
            "max_wal_size": "16GB",
            "checkpoint_timeout": "30min",
            "synchronous_commit": "on",
            "synchronous_standby_names": "ANY 1 (*)",
            "hot_standby_feedback": "on",
            "random_page_cost": 1,
            "plan_cache_mode": "force_generic_plan",
            "jit": "off",
        }
        self.spawn(node, self.programs / "postgres", "-D", f"node{node}", *flags(settings))
        wait_until("a node", lambda: self.run(self.programs / "pg_isready", *self.login(node)))

    def login(self, node: int) -> list[str]:
        return flags({"host": HOST, "port": self.ports[node], "username": "bench"})

    def sql(self, node: int, statement: str) -> None:
        self.run(self.programs / "psql", *self.login(node), "--command", statement, "postgres")

    def settle(self) -> None:
        self.sql(0, "VACUUM (FREEZE, ANALYZE) shipments")

    def stop(self) -> None:
        # Its backends leave the process group, and its shared memory outlives SIGKILL.
        for pid_file in self.directory.glob("node?/postmaster.pid"):
            self.run(self.programs / "pg_ctl", "stop", "--mode=immediate", "-D", pid_file.parent)
        super().stop()


class MongoDb(Cluster):
    name = protocol = "mongodb"
    conda_package = "mongodb=7.0.34"
    reads_the_past = True

    def start(self) -> None:
        for node, port in enumerate(self.ports):
            settings: dict[str, object] = {
                "bind_ip": HOST,
                "port": port,
                "dbpath": self.home(node),
                "replSet": "bench",
                "oplogSize": 4096,
                "wiredTigerCacheSizeGB": 2 * CACHE_GIB,  # It holds the oplog too.
                "wiredTigerCollectionBlockCompressor": "none",
                "wiredTigerJournalCompressor": "none",
                "slowms": 60_000,
            }
            program = self.programs / "mongod"
            self.spawn(node, program, "--quiet", "--nounixsocket", *flags(settings))
        wait_until("the nodes", lambda: all(self.command(port, "ping") for port in self.ports))
        members = [
            {"_id": node, "host": f"{HOST}:{port}", "priority": int(node == 0)}
            for node, port in enumerate(self.ports)
        ]
        replica_set = {"_id": "bench", "members": members, "settings": {"chainingAllowed": False}}
        self.command(self.ports[0], "replSetInitiate", replica_set)
        wait_until("a leader", self.elect)

    def elect(self) -> bool:
        """Spares the wait for the first election timeout."""
        self.command(self.ports[0], "replSetStepUp")
        return bool(self.command(self.ports[0], "isMaster")["ismaster"])

    def settle(self) -> None:
        for port in self.ports:
            self.command(port, "fsync")

    @staticmethod
    def command(port: int, *command: object) -> Any:
        with pymongo.MongoClient(HOST, port, directConnection=True) as client:
            return client.admin.command(*command)


class Etcd(Cluster):
    name = protocol = "etcd"
    reads_the_past = True

    def start(self) -> None:
        self.members = [(port, f"http://{HOST}:{port + PEER_OFFSET}") for port in self.ports]
        self.serve()

    def settle(self) -> None:
        """In 3.4 each read copies a buffer that the load has enlarged. A restart shrinks it."""
        self.stop()
        self.serve()

    def serve(self) -> None:
        peers = [url for _, url in self.members]
        for node, (port, _) in enumerate(self.members):
            settings: dict[str, object] = {
                "name": f"node{node}",
                "data-dir": self.home(node),
                "listen-client-urls": f"http://{HOST}:{port}",
                "advertise-client-urls": f"http://{HOST}:{port}",
                "listen-peer-urls": peers[node],
                "initial-advertise-peer-urls": peers[node],
                "initial-cluster": ",".join(f"node{n}={peers[n]}" for n in NODES),
                "quota-backend-bytes": 8 << 30,
                "max-txn-ops": 1000,
                "logger": "zap",
                "log-level": "error",
            }
            self.spawn(node, "env", "GOGC=400", "etcd", *flags(settings))
        self.find_leader(self.leads)

    @staticmethod
    def leads(port: int) -> bool:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://{HOST}:{port}/metrics", timeout=5) as metrics:
            return b"\netcd_server_is_leader 1" in metrics.read()


OURS = (Varve, VarveDeputies, VarveFar)
PEERS = (Valkey, Kvrocks, PostgreSql, MongoDb, Etcd)
SYSTEMS: dict[str, type[Cluster]] = {system.name: system for system in (*OURS, *PEERS, Ceiling)}
