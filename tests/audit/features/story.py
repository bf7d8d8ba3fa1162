"""A small made-up record that keeps every promise, for the checker's tests to spoil."""

from typing import Any

from audit.record import Event, Record, Request, Settings

DEADLINE = "MAXTS 900000"
INDEXES = [["lasting", "f/doc/", ["n"], "ready"]]


def error(word: str) -> dict[str, str]:
    return {"error": f"{word} and its reason"}


class Story:
    """Its entries have names. Each takes a second, and begins when the one before has ended."""

    def __init__(self) -> None:
        self.entries: dict[str, Any] = {}
        self._tell_of_writes()
        self._tell_of_reads()
        self._tell_of_tools()

    def record(self) -> Record:
        entries = self.entries.values()
        requests = [entry for entry in entries if isinstance(entry, Request)]
        events = [entry for entry in entries if isinstance(entry, Event)]
        return Record(Settings("varve", None, 5, 0, 0, [], features=True), requests, events)

    def _ask(self, name: str, command: str, reply: Any, client: str = "client") -> None:
        sent = len(self.entries)
        times = (sent, sent, sent + 0.9)
        self.entries[name] = Request(f"main.{client}.1", "n0", *times, command.split(), reply)

    def _commit(self, name: str, ops: str, reply: Any, client: str = "client") -> None:
        self._ask(name, f"COMMIT TOKEN {name.split()[0]} {DEADLINE} {ops}", reply, client)

    def _note(self, name: str, kind: str, /, **details: Any) -> None:
        since = len(self.entries)
        self.entries[name] = Event(kind=kind, since=since, at=since + 0.9, **details)

    def _tell_of_writes(self) -> None:
        self._note("wall", "wall", offset=0)
        self._note("start", "start", node="n0")
        documents = 'PUT f/doc/1 {"n":1.0} PUT f/doc/2 {"n":"1"} PUT f/doc/3 {"n":"01"}'
        self._commit("load", f"{documents} PUT f/undo/1 old PUT f/undo/2 old", 10_000)
        self._commit("word", "PUT f/count/2 word PX 100", 15_000)
        self._commit("add", "INCRBY f/count/1 5", error("UNKNOWN"))
        self._commit("add again", "INCRBY f/count/1 5", 20_000)
        self._commit("add once more", "INCRBY f/count/1 5", 20_000)
        self._commit("refused", "INCRBY f/count/1 7 INCRBY f/count/2 1", error("ERR"))
        self._ask("now", "NOW", 25_000)
        self._commit("spoil", "PUT f/undo/1 bad PUT f/undo/2 bad", 30_000)
        self._commit("meddle", "PUT f/undo/2 new", 40_000)
        self._note("revert", "revert", to=25_000, until=35_000, done=60_000, codes=[None, 0])
        self._commit("trespass", "PUT f/doc/1 mine", error("NOPERM"), "tenant")
        self._note("pin", "foreign-pin", listed=[], renewed="OK")

    def _tell_of_reads(self) -> None:
        found = [["f/doc/1", '{"n":1.0}', 10_000], ["f/doc/2", '{"n":"1"}', 10_000]]
        self._ask("search", "RANGE LATEST PREFIX f/doc/ WHERE n = 1", [60_000, None, found])
        self._ask("info", "INFO", [["index_pages", 1]])
        counters = [["f/count/1", "5", 20_000, 0], ["f/count/2", "word", 15_000, 115_000]]
        self._ask("counters", "RANGE 60000 PREFIX f/count/ WITHEXPIRES", [60_000, None, counters])
        changes = [
            ["f/doc/1", '{"n":1.0}', 10_000, None, 0, 0],
            ["f/doc/2", '{"n":"1"}', 10_000, None, 0, 0],
            ["f/doc/3", '{"n":"01"}', 10_000, None, 0, 0],
            ["f/undo/1", "old", 10_000, None, 0, 0],
            ["f/undo/2", "old", 10_000, None, 0, 0],
            ["f/count/2", "word", 15_000, None, 115_000, 0],
            ["f/count/1", "5", 20_000, None, 0, 0],
            ["f/undo/1", "bad", 30_000, "old", 0, 0],
            ["f/undo/2", "bad", 30_000, "old", 0, 0],
            ["f/undo/2", "new", 40_000, "bad", 0, 0],
            ["f/undo/1", "old", 50_000, "bad", 0, 0],
            ["f/count/2", None, 120_000, "word", 0, 115_000],
        ]
        self._ask("feed", "CHANGES 0 PREFIX f/ WITHOLD WITHEXPIRES", [130_000, changes])
        self._ask("end of feed", "CHANGES 130000 PREFIX f/ WITHOLD WITHEXPIRES", [140_000, []])

    def _tell_of_tools(self) -> None:
        self._note("spans", "spans", spans=[[10_000, 60_000]])
        self._note("follower", "follower-exit", signal="SIGTERM", code=0, said="")
        for tool in ("clone", "restore"):
            details = {"when": "LATEST", "before": error("TOOOLD"), "indexes": INDEXES}
            self._note(tool, "copy", tool=tool, name=tool, instant=45_000, **details)
            rows = [["f/undo/1", "bad", 30_000], ["f/undo/2", "new", 40_000]]
            self._ask(f"rows of {tool}", "RANGE LATEST PREFIX f/undo/", [200_000, None, rows], tool)
        self._note("verified", "verified", code=0)
        self._note("purge", "purge", before={"store": {"tables/1": 1}}, after={})
        self._note("purged", "purged", left={})
        self._note("exit", "exit", node="n0", signal="SIGKILL", code=-9)
        self._note("final", "final", indexes=INDEXES)
        self._note("finished", "finished")
