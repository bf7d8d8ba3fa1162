"""Broken promises about a full store."""

from audit.checker.writes import Outcome
from audit.tampers.forgery import Forgery, breaks, middle


@breaks("full-not-applied")
def write_that_got_full_applied(f: Forgery) -> None:
    f.fail(f.write("COMMIT", Outcome.ACKNOWLEDGED)[1], "FULL")


@breaks("error-words")
def full_from_a_store_with_room(f: Forgery) -> None:
    f.drop_events("store-limited")
    f.fail(f.write("PUT", Outcome.ACKNOWLEDGED)[1], "FULL")


@breaks("full-keeps-leader")
def leader_of_a_full_store_is_replaced(f: Forgery) -> None:
    f.drop_events("stall")
    f.drop_events("full-leader-lost")


@breaks("full-goes-on")
def full_store_fails_a_read(f: Forgery) -> None:
    f.fail(middle(f.during("store-full", 0, "GETAT")), "UNAVAILABLE")


@breaks("full-goes-on")
def full_store_refuses_pins(f: Forgery) -> None:
    f.change_events("example", got="FULL")


@breaks("full-frees-itself")
def store_stays_full(f: Forgery) -> None:
    f.change_events("freed", freed=False)
