"""Gives a fault its arguments, and chooses its victims."""

import functools
from collections.abc import Callable
from typing import Any

from ..network import site
from ..operating import Operator

Fault = Callable[[Operator], None]


def given(fault: Callable[..., None], **values: Any) -> Fault:
    """The fault with its arguments, which also go into its line."""
    bound = functools.partial(fault, **values)
    bound.__doc__ = f"{fault.__doc__} ({', '.join(f'{name}: {value}' for name, value in values.items())})"
    return bound


def victim(o: Operator, role: str) -> str:
    """The node of that role whose loss matters most."""
    choose: dict[str, Callable[[], str]] = {
        "coordinator": o.leader,
        "controller": o.holder,
        "gateway": lambda: o.pair()[1],
    }
    return choose.get(role, lambda: o.pick(role))()


def whole_site(o: Operator) -> list[str]:
    lost = site(o.holder())
    return [node for node in o.c.nodes() if site(node) == lost]
