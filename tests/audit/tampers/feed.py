"""Broken promises about the change feed and its cursors."""

from collections.abc import Callable
from typing import Any

from audit.checker.checks.feed import pages, sent_by_consumers
from audit.tampers.forgery import Forgery, breaks, middle


def _edit_page(f: Forgery, edit: Callable[[list[Any]], list[Any]]) -> None:
    page = middle(page for page in pages(f.real) if page.reply[1])
    f.change(page, reply=[page.reply[0], edit(page.reply[1])])


@breaks("exact-changes")
def skipped_change(f: Forgery) -> None:
    _edit_page(f, lambda changes: changes[:-1])


@breaks("exact-changes")
def repeated_change(f: Forgery) -> None:
    _edit_page(f, lambda changes: [changes[0], *changes])


@breaks("pages-of-changes")
def empty_page_from_a_node_that_is_behind(f: Forgery) -> None:
    page = middle(pages(f.real))
    f.change(page, reply=[f.real.ledger.timestamps[0], []])


@breaks("cursors-hold")
def forgotten_cursor(f: Forgery) -> None:
    for request in sent_by_consumers(f.real, "CURSOR", "GET"):
        f.change(request, reply=None)
