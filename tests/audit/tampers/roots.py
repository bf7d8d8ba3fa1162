"""Broken promises about old roots."""

from audit.checker.checks.roots import after_returning
from audit.tampers.forgery import Forgery, breaks, middle


@breaks("roots-kept")
def milestone_deleted(f: Forgery) -> None:
    f.change_events("roots", before=258, listed=[257, 258], after=258)


@breaks("roots-kept")
def root_deleted_before_the_next_milestone(f: Forgery) -> None:
    f.change_events("roots", before=259, listed=[1, 257, 259], after=259)


@breaks("roots-outlived")
def node_stops_at_a_deleted_root(f: Forgery) -> None:
    spell = f.real.timeline.events("roots-outlived")[0]
    read, _ = middle(after_returning(f.real, spell, spell.nodes[0]))
    f.rewind(read, f.real.order.acknowledged.before(spell.since - 1) - 1)
