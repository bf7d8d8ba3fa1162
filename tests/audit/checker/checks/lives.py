"""Promises about a node as it starts, takes the lead and stops."""

from audit.checker.checks.nodes import DRAIN_SECONDS
from audit.checker.checks.tools import expect_examples
from audit.checker.evidence import Evidence
from audit.checker.promise import Verdict, promise
from audit.checker.timeline import CLOCK_RATE
from audit.record import CLOSED, DIRECTOR, LATECOMER

CLOSES_AFTER = 3.5
CAUGHT_UP = 1
HEARS_WITHIN = 2
STUCK_FOR = 5
PROBE_PATIENCE = 2


@promise()
def starts_without_a_store(e: Evidence, v: Verdict) -> None:
    """`recovers` judges that it serves once the store is back."""
    for start in e.timeline.events("storeless"):
        if not e.settings.minio:
            v.expect(start.code == 1, start)
            continue
        in_time = e.timeline.stalls.within(
            CLOSES_AFTER, start.since, start.since + start.waited, [LATECOMER, DIRECTOR]
        )
        waits = start.code is None and start.probes == [200, 503]
        v.expect(waits and start.ping == CLOSED and in_time, start)
    if e.settings.minio:
        for ended in e.timeline.events("exit"):
            v.expect(ended.signal, "did not wait", ended, tested=False)


@promise()
def starts_caught_up(e: Evidence, v: Verdict) -> None:
    """Later than 1 s after its start it may have applied nothing for 1 s, which cannot be seen."""
    firsts = {e.timeline.life(r): (r, info) for r, info in reversed(e.timeline.infos)}
    for (_, started), (request, info) in firsts.items():
        due = e.order.acknowledged.before(started - CAUGHT_UP)
        kept = info["applied_ts"] >= due or request.received > started + CAUGHT_UP * CLOCK_RATE
        v.expect(kept, "misses", due, request, tested=due and request.sent < started + CAUGHT_UP)


@promise(nodes=3)
def follower_readiness(e: Evidence, v: Verdict) -> None:
    """Judges a probe between two INFOs that agree, and too soon after them for the node to lag."""
    for probe in e.timeline.events("role"):
        before, after = probe.infos
        same = before and all(before[field] == after.get(field) for field in ("role", "epoch"))
        if same and probe.at - probe.since + before["leader_lag_ms"] / 1000 < 2:
            v.expect(probe.status == (503 if before["role"] == "leader" else 200), probe)


@promise(nodes=3)
def new_leader_steps_down(e: Evidence, v: Verdict) -> None:
    for steps in e.timeline.events("stepdowns"):
        accepted = all(reply == "OK" for reply in steps.replies)
        kept = accepted or e.timeline.log_excuses(HEARS_WITHIN / 2, steps.since, steps.at)
        v.expect(kept, steps, tested=accepted)


@promise()
def false_heirs(e: Evidence, v: Verdict) -> None:
    """A stall could cost the leader its lease meanwhile."""
    expect_examples(e, v, "heirs")
    lease = e.settings.lease
    for asked in e.timeline.events("false-heirs"):
        same = asked.epochs[0] == asked.epochs[1]
        kept = same or e.timeline.log_excuses(lease / 2, asked.since - 2 * lease, asked.at)
        v.expect(kept, asked, tested=same)


@promise()
def liveness(e: Evidence, v: Verdict) -> None:
    """Judges nodes that have been without the leader or the store for over 5 s."""
    for probe in e.timeline.events("livez"):
        needed = STUCK_FOR if probe.status else PROBE_PATIENCE
        kept = probe.status == 200 or e.timeline.stalls.excuse(
            needed / 2, probe.at - needed, probe.at, [probe.node, DIRECTOR]
        )
        v.expect(kept, probe, tested=probe.status)


@promise()
def drain_ends(e: Evidence, v: Verdict) -> None:
    for ended in e.timeline.events("exit"):
        if ended.signal == "SIGTERM":
            waited_for = [ended.node, DIRECTOR]
            v.expect(
                e.timeline.stalls.within(DRAIN_SECONDS, ended.signalled, ended.at, waited_for),
                ended,
            )
