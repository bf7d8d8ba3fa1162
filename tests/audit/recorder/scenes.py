"""The order of the faults. Each scene starts from a healthy cluster, and undoes what it did."""

import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from itertools import cycle
from signal import SIGINT, SIGKILL, SIGTERM

from rig.processes import wait_for

from audit.record import next_milestone
from audit.recorder.client import World
from audit.recorder.cluster import Cluster
from audit.recorder.faults import WAYS, Fault, Faults
from audit.recorder.filler import Filler
from audit.recorder.flood import Flood
from audit.recorder.latecomer import Latecomer
from audit.recorder.node import CACHE_FATES, Node
from audit.recorder.operator import Operator
from audit.recorder.stores import Directory

Scene = Callable[[], None]
# More roots than one scene usually adds, and few enough to add on request in a few seconds.
NEAR_A_MILESTONE = 60


class Director:
    def __init__(self, world: World, cluster: Cluster, operator: Operator, flood: Flood) -> None:
        self._world = world
        self._cluster = cluster
        self._operator = operator
        self._flood = flood
        self._latecomer = Latecomer(world, cluster)
        self._rng = operator.rng
        self._faults = Faults(cluster, self._rng)
        self._names = list(cluster.nodes)
        self._clock_error = 0
        self._outlived_roots = False
        self._overloaded_for = 0.0  # This comes on top of the seconds for the other faults.

    def play(self) -> None:
        """Plays every scene once, and then more rounds, with more storms, while time is left."""
        deadline = time.monotonic() + self._world.settings.seconds
        for node in self._cluster.nodes.values():
            node.save_cache()
        for scene in self._round(storms=1):
            self._play(scene)
        if not self._outlived_roots:
            self._play(self.outlive_roots)
        while time.monotonic() < deadline + self._overloaded_for:
            for scene in self._round(storms=6):
                if time.monotonic() < deadline + self._overloaded_for:
                    self._play(scene)

    def _round(self, storms: int) -> list[Scene]:
        scenes = [self.stop_the_store, self.kill_all, self.restart_in_turn, self.spoil_caches]
        scenes += [self.wrong_clock, self.start_cold, *[self.storm] * storms]
        if len(self._names) >= 3:
            scenes += [self.kill_leader, self.pause_leader, self.take_store_from_leader]
            scenes += [self.isolate_leader, self.strand_followers, self.step_down, self.overload]
            scenes += [self.freeze, *[self.fill_the_store] * self._world.settings.fill]
        return self._rng.sample(scenes, len(scenes))

    def _play(self, scene: Scene) -> None:
        time.sleep(0.5)
        print(f"{time.monotonic():.1f} {scene.__name__.replace('_', ' ')}", flush=True)
        scene()
        self._operator.await_recovery()
        self._operator.finish_transactions()
        self._cluster.nodes[self._rng.choice(self._names)].save_cache()
        newest = self._note_roots()
        if scene != self.outlive_roots and next_milestone(newest) - newest <= NEAR_A_MILESTONE:
            self._play(self.outlive_roots)

    def _note_roots(self) -> int:
        """Gives the newest. A listing is not of one instant, so two others bracket it."""
        before, listed, after = (self._cluster.store.roots() for _ in range(3))
        self._world.journal.event("roots", before=before[-1], listed=listed, after=after[-1])
        return after[-1]

    def outlive_roots(self) -> None:
        """Keeps nodes away until the roots that they knew are deleted, and then lets one lead."""
        self._outlived_roots = True
        store, operator = self._cluster.store, self._operator
        leader = operator.leader()[0]
        names = [leader, *self._others(leader)]
        away = names[: (len(names) - 1) // 2]
        others = names[len(away) :]
        faults: list[Callable[[str], Fault]] = [
            self._faults.pause,
            lambda name: self._faults.down([name], SIGKILL, self._rng.choice(["old", "empty"])),
        ]
        with ExitStack() as stack:
            for gone, (name, fault) in enumerate(zip(away, cycle(faults))):
                # Nobody may take over while the whole panel is away, so one is replaced first.
                if 0 < self._world.settings.deputies <= gone:
                    operator.leader(names[gone:])
                stack.enter_context(fault(name))
            known = store.roots()[-1]
            # The root that the paused leader would write next, unless that is a milestone.
            doomed = known + 1 + (next_milestone(known) == known + 1)
            for root in range(known, next_milestone(doomed)):
                self._pass_root(root, others)
            operator.checkpoint_until(others, lambda: doomed not in store.roots())
            self._note_roots()
        since = time.monotonic()
        operator.await_recovery()
        for name in away:
            operator.read_fresh(name, 0.05)
        leader, epoch = operator.leader()
        if heirs := sorted(({*away} - {leader}) & {*self._cluster.electable}):
            operator.step_down(epoch, self._rng.choice(heirs))
        self._pass_root(store.roots()[-1], names)
        self._world.journal.event("roots-outlived", nodes=away, since=since)

    def _pass_root(self, root: int, nodes: list[str]) -> None:
        self._operator.checkpoint_until(nodes, lambda: self._cluster.store.roots()[-1] > root)

    def kill_leader(self) -> None:
        number = self._rng.choice([SIGKILL, SIGKILL, SIGINT])
        self._depose("leader-lost", lambda leader: self._faults.down([leader], number))

    def pause_leader(self) -> None:
        self._depose("leader-lost", self._faults.pause)

    def take_store_from_leader(self) -> None:
        self._depose("leader-lost", self._faults.lose_store)

    def isolate_leader(self) -> None:
        def cut_from_most(leader: str) -> Fault:
            others = self._others(leader)
            count = self._rng.choice([len(self._names) // 2 + 1, len(others)])
            return self._faults.cut(leader, others[:count], self._rng.choice(WAYS))

        self._depose("leader-unreachable", cut_from_most)

    def _depose(self, situation: str, fault: Callable[[str], Fault]) -> None:
        leader, epoch = self._operator.leader()
        with self._faults.staged(situation, leader, fault(leader), epoch=epoch):
            others = self._others(leader)
            wait_for(lambda: self._operator.leads_after(epoch, others), 30)
            time.sleep(0.6)

    def strand_followers(self) -> None:
        """Strands as many at once as leaves most nodes with the leader."""
        strandings = [self._cut_follower, self._pause_follower, self._pause_follower_alone]
        if self._world.settings.minio:
            strandings.append(self._maroon_follower)
        at_once = (len(self._names) - 1) // 2
        for first in range(0, len(strandings), at_once):
            self._operator.await_recovery()
            # Nodes that were cut off just before may still, and rightly, replace the leader.
            time.sleep(1.5)
            followers = self._others(self._operator.leader()[0])
            batch = zip(strandings[first : first + at_once], followers, strict=False)
            _together([partial(strand, follower) for strand, follower in batch])

    def _cut_follower(self, node: str) -> None:
        # One that is cut only on the way in still reaches the leader. Storms cover that.
        fault = self._faults.isolate(node, ("both", "out", "reset"))
        with self._faults.staged("follower-cut", node, fault):
            self._outlast_lag_limit(node)

    def _maroon_follower(self, node: str) -> None:
        fault = self._faults.staged("follower-marooned", node, self._faults.lose_store(node))
        with self._faults.isolate(node), fault:
            self._outlast_lag_limit(node)

    def _outlast_lag_limit(self, node: str) -> None:
        self._operator.leave_writes(self._operator.connect(node))
        self._operator.leave_reads(node)
        time.sleep(6.5)
        self._operator.await_refusal(node)
        self._operator.fail_watches(node)
        self._operator.probe_liveness(node)

    def _pause_follower(self, node: str) -> None:
        """It wakes with live links, so only its own check keeps the writes from the leader."""
        with self._paused_with_writes(node):
            pass

    def _pause_follower_alone(self, node: str) -> None:
        """Also leaves reads of the past.

        The node wakes with no cache and no peers, so it must ask the store for the tables of a
        checkpoint that the cluster has long replaced.
        """
        readers = [self._operator.greet(node) for _ in range(8)]
        applied = self._operator.info_of(node).get("applied_ts", 0)
        with self._faults.isolate(node, ("both", "reset")):
            with self._paused_with_writes(node):
                # Damage spoils the files that it holds open.
                for fate in ("damaged", "empty"):
                    self._cluster.nodes[node].change_cache(fate, self._rng)
                for reader in readers:
                    self._operator.leave_scan(reader, applied)
            time.sleep(0.5)

    @contextmanager
    def _paused_with_writes(self, node: str) -> Iterator[None]:
        """Leaves writes waiting on a connection that the node has accepted, and on a new one."""
        accepted = self._operator.greet(node)
        with self._faults.pause(node):
            yield
            self._operator.leave_writes(accepted)
            self._operator.leave_writes(self._operator.connect(node))
            time.sleep(6.5)

    def freeze(self) -> None:
        """Freezes the leader with its clock, and then a follower of its successor."""
        leader = self._operator.leader()[0]
        others = self._others(leader)
        # Only one wall clock may be wrong at a time.
        right = not any(node.clock_error for node in self._cluster.nodes.values())
        slow = self._rng.choice(["leader", "follower"]) if right else None

        def freeze_follower(heir: str) -> None:
            follower = next(name for name in others if name != heir)
            self._operator.await_write(follower)
            with self._frozen(follower, [heir], slow == "follower"):
                pass

        with ThreadPoolExecutor(1) as pool:
            with self._frozen(leader, others, slow == "leader"):
                second = pool.submit(freeze_follower, self._operator.leader(others)[0])
            second.result()

    @contextmanager
    def _frozen(self, node: str, elsewhere: list[str], wall_too: bool) -> Iterator[None]:
        """Leaves writes in it that commit `elsewhere`, and reads from it after the thaw."""
        accepted = self._operator.greet(node)
        with self._faults.freeze(node, wall_too):
            thaw = time.monotonic() + self._world.settings.freeze
            waiting = list(filter(None, [accepted, self._operator.connect(node)]))
            for connection in waiting:
                self._operator.write_twice(connection, elsewhere)
            yield
            time.sleep(max(0, thaw - time.monotonic()))
        self._operator.read_fresh(node, self._world.settings.lease + 0.2)
        for connection in waiting:
            connection.collect()
        self._operator.await_write(node)
        self._operator.read_fresh(node, 0.2)
        self._cluster.nodes[node].correct_clock()

    def fill_the_store(self) -> None:
        """Fills it under a pin, kills its leader, and then leaves it garbage to free."""
        store, filler = self._cluster.store, Filler(self._world)
        assert isinstance(store, Directory)
        with self._faults.staged("store-limited", None, store.limited(200 << 20)):
            filler.fill()
            with self._faults.staged("store-full", None, nullcontext()):
                filler.use(5)
                self._depose("full-leader-lost", lambda name: self._faults.down([name], SIGKILL))
                filler.use(5)
            filler.free()

    def stop_the_store(self) -> None:
        with self._faults.staged("store-stopped", None, self._faults.outage()):
            time.sleep(self._world.settings.storeless_lead)
            _together([partial(self._outlast_lag_limit, self._names[0]), self._latecomer.arrive])
        self._latecomer.join()

    def kill_all(self) -> None:
        with self._faults.down(self._names, SIGKILL, *self._rng.sample(CACHE_FATES, 4)):
            time.sleep(self._rng.choice([0, 1]))

    def restart_in_turn(self) -> None:
        for name in self._names:
            self._operator.leave_writes(self._operator.greet(name))
            with self._faults.down([name], SIGTERM):
                pass
            self._operator.await_ready(name)

    def spoil_caches(self) -> None:
        for fate in ("old", "damaged", "empty"):
            name = self._rng.choice(self._names)
            with self._faults.down([name], SIGKILL, fate):
                pass
            self._operator.await_ready(name)
        for name in self._rng.sample(self._names, (len(self._names) + 1) // 2):
            fate = self._rng.choice(["damaged", "damaged", "empty"])
            self._cluster.nodes[name].change_cache(fate, self._rng)

    def step_down(self) -> None:
        for named in (False, True, True):
            leader, epoch = self._operator.leader()
            heirs = [name for name in self._others(leader) if name in self._cluster.electable]
            self._operator.step_down(epoch, heirs[0] if named else None)
            time.sleep(0.2)
        self._operator.probe_roles()
        self._operator.step_down_again()

    def overload(self) -> None:
        """Floods a leader with a narrow link, moves the lead to another such, and kills that."""
        began = time.monotonic()
        with self._faults.staged("flood", None, self._flood.rising()):
            while not (heir := self._overload_one_leader(began)):
                pass
            with self._faults.narrow(heir, "both"):
                time.sleep(1)
                with self._faults.staged("narrow-heir", None, nullcontext()):
                    time.sleep(7)
            with self._faults.narrow(self._operator.leader()[0], "in"):
                time.sleep(1)
                self.kill_leader()
            self._operator.await_recovery()
            with self._faults.staged("relief", None, nullcontext()):
                time.sleep(2)
        self._operator.count_shed_writes()
        self._overloaded_for += time.monotonic() - began

    def _overload_one_leader(self, began: float) -> str | None:
        """Gives the heir that it then asked for, or None if the leader lost the lead before."""
        leader, epoch = self._operator.leader()
        heir = next(name for name in self._others(leader) if name in self._cluster.electable)

        def seen() -> bool:
            """On a busy machine this keeps the flood up until writes have been shed."""
            return time.monotonic() - began > (6 if self._flood.shed.is_set() else 30)

        with self._faults.narrow(leader, "in"):
            with self._faults.staged("overload", None, nullcontext()):
                wait_for(lambda: seen() or not self._operator.leads_after(epoch - 1, [leader]))
            if not seen():
                return None
            self._operator.count_shed_writes()
            self._operator.step_down(epoch, heir)
        return heir

    def wrong_clock(self) -> None:
        """Lets a node lead whose clock is an hour ahead of the cluster's, or far behind it."""
        self._clock_error += 3600
        node = self._cluster.nodes[self._rng.choice(self._cluster.electable)]
        for error in (self._clock_error, self._rng.choice([0, -3600])):
            node.stop(SIGTERM)
            node.start(error)
            self._operator.await_ready(node.name)
            self._operator.ask("STEPDOWN", node.name)
            time.sleep(1)

    def start_cold(self) -> None:
        """After every node was down, the first one up has a clock that is an hour out."""
        node = self._cluster.nodes[self._rng.choice(self._cluster.electable)]
        # No member of a durable panel can lead alone, since its disk may be an old one.
        durable = self._world.settings.durability == "deputies"
        if durable:
            self._operator.ask("CONFIG", "SET", "durability", "store")
            time.sleep(1)
        for error in self._rng.sample([3600, -3600], 2):
            if self._world.settings.deputies:
                # Only a member of the last panel can lead alone.
                node = self._cluster.nodes[self._operator.leader()[0]]
            since = time.monotonic() - 1
            with self._faults.staged("clock-unsure", None, nullcontext()):
                self._start_alone(node, error, since)
                self._operator.await_recovery()
                self._operator.await_dates(node.name)
            self._operator.read_dates(self._rng.choice(self._names), since)
        if durable:
            self._operator.ask("CONFIG", "SET", "durability", "deputies")
        with self._faults.down([node.name], SIGTERM):
            pass

    def _start_alone(self, node: Node, clock_error: int, since: float) -> None:
        """Every node is down for longer than a date may be out."""
        others = self._others(node.name)
        down = self._faults.down(others, SIGKILL) if others else nullcontext()
        with self._faults.staged("cold-start", node.name, down):
            node.stop(SIGKILL)
            time.sleep(1.5)
            node.start(clock_error)
            self._operator.await_ready(node.name)
            time.sleep(0.5)
            self._operator.read_dates(node.name, since)

    def storm(self) -> None:
        """Overlapping faults at up to half of the nodes, with the leader often among them."""
        victims = self._rng.sample(self._names, self._rng.randint(1, (len(self._names) + 1) // 2))
        if self._rng.random() < 0.4:
            victims = sorted({*victims, self._operator.leader()[0]})
        # Drawn here, so that the seed and not the threads decides them.
        plans = [
            partial(_hold, self._rng.uniform(0, 2), self._random_faults(name), seconds)
            for name, seconds in ((name, self._rng.choice([0.2, 1, 3, 6])) for name in victims)
        ]
        if self._rng.random() < 0.25:
            plans.append(partial(_hold, self._rng.uniform(0, 3), [self._faults.outage], 1.5))
        _together(plans)

    def _random_faults(self, name: str) -> list[Callable[[], Fault]]:
        faults = self._faults
        process: list[Callable[[], Fault]] = [
            partial(faults.pause, name),
            partial(faults.down, [name], SIGKILL, self._rng.choice(CACHE_FATES)),
        ]
        links: list[Callable[[], Fault]] = [partial(faults.lose_store, name)]
        if others := self._others(name):
            some = others[: self._rng.randint(1, len(others))]
            links += [partial(faults.isolate, name)]
            links += [partial(faults.cut, name, some, self._rng.choice(WAYS))]
        chosen = [*self._rng.sample(links, min(2, len(links))), self._rng.choice(process)]
        return [fault for fault in chosen if self._rng.random() < 0.45] or chosen[-1:]

    def _others(self, name: str) -> list[str]:
        others = [other for other in self._names if other != name]
        return self._rng.sample(others, len(others))


def _hold(delay: float, faults: list[Callable[[], Fault]], seconds: float) -> None:
    time.sleep(delay)
    with ExitStack() as stack:
        for fault in faults:
            stack.enter_context(fault())
            time.sleep(seconds / len(faults))


def _together(tasks: Sequence[Scene]) -> None:
    with ThreadPoolExecutor(len(tasks)) as pool:
        for future in [pool.submit(task) for task in tasks]:
            future.result()
