"""What a forked child must do to the objects that it inherits, before it runs anything else."""

import os
import weakref
from collections.abc import Callable
from typing import Any, TypeVar

_Owner = TypeVar("_Owner")

_actions: weakref.WeakKeyDictionary[Any, Callable[[Any], object]] = weakref.WeakKeyDictionary()


def in_child(owner: _Owner, action: Callable[[_Owner], object]) -> None:
    """Each child that is forked while `owner` lives calls `action(owner)`."""
    _actions[owner] = action


def _act() -> None:
    for owner, action in list(_actions.items()):
        action(owner)


if os.name == "posix":
    os.register_at_fork(after_in_child=_act)
