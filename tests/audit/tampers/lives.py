"""Broken promises about a node as it starts, takes the lead and stops."""

from audit.tampers.forgery import Forgery, breaks


@breaks("starts-without-a-store")
def gives_up_as_if_misconfigured(f: Forgery) -> None:
    f.change_events("storeless", code=2)


@breaks("starts-without-a-store")
def ready_with_no_store(f: Forgery) -> None:
    f.change_events("storeless", code=None, probes=[200, 200])


@breaks("starts-caught-up")
def takes_clients_before_replaying(f: Forgery) -> None:
    f.drop_events("stall")
    for request, _ in f.real.timeline.infos:
        if request.sent < f.real.timeline.life(request)[1] + 1:
            f.change_info(request, applied_ts=f.real.ledger.timestamps[0])


@breaks("follower-readiness")
def leader_passes_as_a_follower(f: Forgery) -> None:
    f.change_events("role", status=200)


@breaks("follower-readiness")
def followers_fail_too(f: Forgery) -> None:
    f.change_events("role", status=503)


@breaks("new-leader-steps-down")
def new_leader_knows_no_successor(f: Forgery) -> None:
    f.drop_events("stall")
    f.change_events("stepdowns", replies=["OK", {"error": "ERR"}])


@breaks("false-heirs")
def unknown_heir_accepted(f: Forgery) -> None:
    f.change_events("example", got="accepted")


@breaks("false-heirs")
def naming_the_leader_deposes_it(f: Forgery) -> None:
    f.drop_events("stall")
    f.change_events("false-heirs", epochs=[1, 2])


@breaks("liveness")
def lagging_node_asks_for_a_restart(f: Forgery) -> None:
    f.drop_events("stall")
    f.change_events("livez", status=503)


@breaks("drain-ends")
def drain_goes_on(f: Forgery) -> None:
    f.add_event(kind="exit", at=6, node="n0", code=0, signal="SIGTERM", signalled=0)
