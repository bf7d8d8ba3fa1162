"""Counts forks, and has a child set right what it inherits before it runs anything else."""

import os
import weakref
from collections.abc import Callable
from typing import Any, TypeVar

_Owner = TypeVar("_Owner")

_actions: weakref.WeakKeyDictionary[Any, Callable[[Any], object]] = weakref.WeakKeyDictionary()
_forks = 0


def in_child(owner: _Owner, action: Callable[[_Owner], object]) -> None:
    """Each child that is forked while `owner` lives calls `action(owner)`."""
    _actions[owner] = action


def count_forks() -> int:
    """A number that changes whenever this process forks."""
    return _forks


def _note_fork() -> None:
    global _forks
    _forks += 1


def _act() -> None:
    for owner, action in list(_actions.items()):
        action(owner)


if os.name == "posix":
    os.register_at_fork(before=_note_fork, after_in_child=_act)
